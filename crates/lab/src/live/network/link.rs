//! The path from one process to another.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep_until};

use crate::cast::Draws;
use crate::scenario::Route;

const CHUNK_BYTES: usize = 16 << 10;
/// Eight megabytes in flight each way, like a wide TCP window. Beyond it the sender has to wait.
const CHUNKS_IN_FLIGHT: usize = 512;

/// Carries the connections that one process dials to another. Clones are the same link.
///
/// A cut link is silent. It neither delivers nor closes anything, so each end has to notice by
/// itself, and what was on its way arrives after the heal, as TCP's retransmissions would.
#[derive(Clone, Debug)]
pub(crate) struct Link(Arc<Shared>);

#[derive(Debug)]
struct Shared {
    route: Route,
    /// Divides every delay, and the wait for a retransmission too.
    speedup: u32,
    draws: Mutex<Draws>,
    open: watch::Sender<bool>,
}

impl Link {
    pub(crate) fn new(route: Route, speedup: u32, draws: Draws) -> Self {
        Self(Arc::new(Shared {
            route,
            speedup,
            draws: draws.into(),
            open: watch::Sender::new(true),
        }))
    }

    pub(crate) fn set_open(&self, open: bool) {
        self.0.open.send_replace(open);
    }

    /// Takes as long as TCP's handshake, which does not end while the link is cut.
    pub(super) async fn handshake(&self) {
        self.arrival(self.due()).await;
        self.arrival(self.due()).await;
    }

    /// Relays in both directions until both ends have closed, or one can no longer be written to.
    pub(super) async fn relay(
        &self,
        near: impl AsyncRead + AsyncWrite,
        far: impl AsyncRead + AsyncWrite,
    ) {
        let (from_near, to_near) = tokio::io::split(near);
        let (from_far, to_far) = tokio::io::split(far);
        // A broken connection is its ends' business: they see it close.
        let _ = tokio::try_join!(self.carry(from_near, to_far), self.carry(from_far, to_near));
    }

    async fn carry(
        &self,
        mut from: impl AsyncRead + Unpin,
        mut to: impl AsyncWrite + Unpin,
    ) -> io::Result<()> {
        let (departures, mut in_flight) = mpsc::channel(CHUNKS_IN_FLIGHT);
        let send = async move {
            let mut buffer = Vec::with_capacity(CHUNK_BYTES);
            // A reset travels as the end of the stream, behind what was sent before it.
            while from.read_buf(&mut buffer).await.is_ok_and(|length| length > 0) {
                let chunk = (self.due(), Bytes::copy_from_slice(&buffer));
                departures.send(chunk).await.map_err(io::Error::other)?;
                buffer.clear();
            }
            Ok(())
        };
        let deliver = async {
            // Chunks leave in order, so one that was lost holds up those behind it.
            while let Some((due, chunk)) = in_flight.recv().await {
                self.arrival(due).await;
                to.write_all(&chunk).await?;
            }
            self.arrival(self.due()).await;
            to.shutdown().await
        };
        tokio::try_join!(send, deliver).map(drop)
    }

    /// When something sent now should arrive.
    fn due(&self) -> Instant {
        Instant::now() + self.0.route.one_way(&mut *self.0.draws.lock()) / self.0.speedup
    }

    async fn arrival(&self, due: Instant) {
        // Even a sleep that is already over would wait for the timer's next millisecond.
        if due > Instant::now() {
            sleep_until(due).await;
        }
        self.opened().await;
    }

    pub(super) async fn opened(&self) {
        let mut open = self.0.open.subscribe();
        open.wait_for(|open| *open).await.expect("the link holds the sender");
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::io::{DuplexStream, duplex};
    use tokio::time::timeout;

    use super::*;
    use crate::cast::Seed;

    fn connect(network: Route) -> (Link, DuplexStream, DuplexStream) {
        let link = Link::new(network, 1, Seed(1).draws("link", 0));
        let ((client, near), (far, server)) = (duplex(1024), duplex(1024));
        let relay = link.clone();
        tokio::spawn(async move { relay.relay(near, far).await });
        (link, client, server)
    }

    #[tokio::test(start_paused = true)]
    async fn a_round_trip_takes_the_rtt() {
        let rtt = Duration::from_millis(30);
        let (_link, mut client, mut server) = connect(Route { rtt, ..Route::default() });
        let start = Instant::now();

        client.write_u8(7).await.unwrap();
        let heard = server.read_u8().await.unwrap();
        server.write_u8(heard).await.unwrap();

        assert_eq!(client.read_u8().await.unwrap(), 7);
        assert_eq!(start.elapsed(), rtt);
    }

    #[tokio::test(start_paused = true)]
    async fn the_speedup_divides_the_wait_for_a_retransmission() {
        let network = Route { loss: 0.5, ..Route::default() };
        let [real, sped_up] = [1, 4].map(|speedup| {
            let link = Link::new(network, speedup, Seed(1).draws("link", 0));
            (0..20).map(|_| link.due() - Instant::now()).sum::<Duration>()
        });
        assert!(!real.is_zero());
        assert_eq!(sped_up, real / 4);
    }

    #[tokio::test(start_paused = true)]
    async fn jitter_and_loss_never_reorder_or_drop_bytes() {
        let jitter = Duration::from_millis(50);
        let (_link, mut client, mut server) = connect(Route { rtt: jitter, jitter, loss: 0.2 });
        let sent: Vec<u8> = (0..100_000u32).flat_map(u32::to_le_bytes).collect();

        client.write_all(&sent).await.unwrap();
        drop(client);

        let mut received = Vec::new();
        server.read_to_end(&mut received).await.unwrap();
        assert_eq!(received, sent);
    }

    #[tokio::test(start_paused = true)]
    async fn a_cut_hides_even_a_close_until_it_heals() {
        let (link, mut client, mut server) = connect(Route::default());
        link.set_open(false);
        client.write_u8(7).await.unwrap();
        drop(client);

        assert!(timeout(Duration::from_hours(1), server.read_u8()).await.is_err());

        link.set_open(true);
        let mut received = Vec::new();
        server.read_to_end(&mut received).await.unwrap();
        assert_eq!(received, [7]);
    }
}

//! Dialling a name that may have several addresses, of which some may be silent, and making a connection
//! fit for long messages across an ocean.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tokio::net::{TcpStream, lookup_host};
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout};

/// How long one address has before the next is tried beside it. RFC 8305 recommends this.
const ATTEMPT_DELAY: Duration = Duration::from_millis(250);
/// The first round of [`warm`], and the most that one message of ballast has.
pub const BALLAST_BYTES: usize = 32 << 10;
/// At a shorter round trip, all of slow start is over before a proof has been checked.
const NEAR: Duration = Duration::from_millis(10);
/// A round that takes so many times the quickest has filled the line.
const FULL_LINE: u32 = 3;

static LACKS_BBR: AtomicBool = AtomicBool::new(false);

/// Connects to `host:port`, at whichever of its addresses answers first. The socket is [tuned](tune).
pub async fn connect(place: &str) -> io::Result<TcpStream> {
    let addresses = alternate_families(lookup_host(place).await?.collect());
    let stream = first_to_answer(addresses, TcpStream::connect).await?;
    tune(&stream)?;
    Ok(stream)
}

/// Has small writes leave at once, and asks for BBR, which keeps its window through the pause between two
/// batches. Any user may, once the kernel has that module. Without it the socket keeps the host's default.
pub fn tune(socket: &TcpStream) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    LACKS_BBR.store(
        socket2::SockRef::from(socket).set_tcp_congestion(b"bbr").is_err(),
        Ordering::Relaxed,
    );
    socket.set_nodelay(true)
}

/// Whether the kernel refused BBR to the last socket that was [tuned](tune).
pub fn lacks_bbr() -> bool {
    LACKS_BBR.load(Ordering::Relaxed)
}

/// Takes a connection through slow start, so that its window and both ends' buffers hold `most` bytes.
///
/// A `round` sends so many bytes, and waits for the answer. Each doubles the last, so all are under twice `most`.
/// They end early on a line that is thin, busy or short, and so hold up nothing for more than a few round trips.
/// It gives nothing if a round does.
pub async fn warm<Round>(most: usize, round: impl Fn(usize) -> Round) -> Option<()>
where
    Round: Future<Output = Option<()>>,
{
    let (mut bytes, mut quickest) = (BALLAST_BYTES, Duration::MAX);
    while bytes <= most {
        let began = Instant::now();
        round(bytes).await?;
        let took = began.elapsed();
        quickest = quickest.min(took);
        if took < NEAR || took > FULL_LINE * quickest {
            break;
        }
        bytes *= 2;
    }
    Some(())
}

/// Keeps the resolver's order within IPv6 and within IPv4. Often a whole family is out of reach.
fn alternate_families(addresses: Vec<SocketAddr>) -> Vec<SocketAddr> {
    let mut counts = [0, 0];
    let mut ranked = Vec::from_iter(addresses.into_iter().map(|address| {
        let count = &mut counts[usize::from(address.is_ipv6())];
        *count += 1;
        (*count, address)
    }));
    ranked.sort_by_key(|(rank, _)| *rank);
    ranked.into_iter().map(|(_, address)| address).collect()
}

/// Dials `addresses` in order, each as soon as the last has failed or is slow, and gives the first success.
pub async fn first_to_answer<Address, T: Send + 'static, Attempt>(
    addresses: Vec<Address>,
    dial: impl Fn(Address) -> Attempt,
) -> io::Result<T>
where
    Attempt: Future<Output = io::Result<T>> + Send + 'static,
{
    let (mut untried, mut attempts) = (addresses.into_iter(), JoinSet::new());
    let mut failure = io::Error::new(io::ErrorKind::NotFound, "the name has no address");
    loop {
        if let Some(address) = untried.next() {
            attempts.spawn(dial(address));
        }
        match timeout(ATTEMPT_DELAY, attempts.join_next()).await {
            Ok(None) => return Err(failure),
            Ok(Some(outcome)) => match outcome? {
                Ok(stream) => return Ok(stream),
                Err(error) => failure = error,
            },
            Err(_) => {}
        }
    }
}

/// Where to listen in order to be reached at `place`, which is `host:port`.
///
/// A loopback address stays private. Any other address may lie behind NAT, so it is served on every
/// interface of its family. A name may lead to either family, now or later, so it is served on both.
pub fn bind_address(place: &str) -> SocketAddr {
    let (host, port) = place.rsplit_once(':').expect("the caller has checked the place");
    let port = port.parse().expect("the caller has checked the port");
    let ip = match place.parse().map(|address: SocketAddr| address.ip()) {
        Ok(ip) if ip.is_loopback() => ip,
        Ok(IpAddr::V4(_)) => Ipv4Addr::UNSPECIFIED.into(),
        Err(_) if host == "localhost" => Ipv4Addr::LOCALHOST.into(),
        Ok(IpAddr::V6(_)) | Err(_) => Ipv6Addr::UNSPECIFIED.into(),
    };
    SocketAddr::new(ip, port)
}

#[cfg(test)]
mod tests {
    use tokio::time::{Instant, sleep};

    use super::*;

    #[test]
    fn loopback_stays_private_and_a_name_is_served_on_both_families() {
        for (place, bound) in [
            ("localhost:7400", "127.0.0.1:7400"),
            ("127.0.0.2:7500", "127.0.0.2:7500"),
            ("[::1]:7500", "[::1]:7500"),
            ("192.0.2.7:7400", "0.0.0.0:7400"),
            ("[2001:db8::7]:7400", "[::]:7400"),
            ("one.example.org:7400", "[::]:7400"),
        ] {
            assert_eq!(bind_address(place).to_string(), bound);
        }
    }

    /// The bytes of the last round that warms a line with this `round_trip`, and this many bytes a second.
    async fn last_round(round_trip: u64, rate: f64) -> usize {
        let last = &std::cell::Cell::new(0);
        let round = |bytes| async move {
            last.set(bytes);
            sleep(Duration::from_millis(round_trip) + Duration::from_secs_f64(bytes as f64 / rate))
                .await;
            Some(())
        };
        warm(4 << 20, round).await;
        last.get()
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_long_and_wide_line_gets_all_its_ballast() {
        assert_eq!(last_round(150, 1e8).await, 4 << 20);
        assert_eq!(last_round(150, 1e6).await, 512 << 10);
        assert_eq!(last_round(150, 1e4).await, 128 << 10);
        assert_eq!(last_round(1, 1e8).await, BALLAST_BYTES);
    }

    /// A port's number is the milliseconds until it answers. Port 0 refuses.
    async fn race(addresses: &[&str]) -> (io::Result<u16>, u128) {
        let addresses =
            alternate_families(addresses.iter().map(|it| it.parse().unwrap()).collect());
        let dial = |address: SocketAddr| async move {
            sleep(Duration::from_millis(address.port().into())).await;
            Some(address.port()).filter(|port| *port > 0).ok_or(io::Error::other("refused"))
        };
        let began = Instant::now();
        (first_to_answer(addresses, dial).await, began.elapsed().as_millis())
    }

    #[tokio::test(start_paused = true)]
    async fn a_silent_address_hides_no_other_and_a_slow_one_is_not_given_up() {
        assert!(matches!(race(&["[::1]:60000", "[::2]:60000", "127.0.0.1:5"]).await, (Ok(5), 255)));
        assert!(matches!(race(&["[::1]:0", "127.0.0.1:5"]).await, (Ok(5), 5)));
        assert!(matches!(race(&["[::1]:900", "127.0.0.1:0"]).await, (Ok(900), 900)));
        assert!(matches!(race(&["[::1]:0", "127.0.0.1:0"]).await, (Err(_), 0)));
    }
}

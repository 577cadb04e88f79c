//! Takes each coordinator's segments only in order, and each at most once.
//!
//! Segments that are in flight together may enter the log in any order. One that is early waits for
//! those before it, as in TCP's receive window, so reordering costs no resend. All of this is
//! replicated state, and a function of the log alone.

use std::collections::BTreeMap;

use bytes::Bytes;
use coppice_consensus::bundler::MAX_IN_FLIGHT;
use coppice_proof::Address;
use coppice_protocol::log::Head;
use serde::{Deserialize, Serialize};

use super::recovery::{RecoveredSegment, Recovery};

/// How many serials, from the next one on, are kept. An honest sender has no more in flight.
const WINDOW: u64 = MAX_IN_FLIGHT as u64;

/// The stream of everyone who has ever had a segment in the log, so that none can be replayed.
#[derive(Default)]
pub(super) struct Streams(BTreeMap<Address, Stream>);

#[derive(Default)]
struct Stream {
    head: Head,
    /// By serial. The latest in the log has the place, so a resend displaces an old boot's segment.
    early: BTreeMap<u64, RecoveredSegment>,
}

/// The streams, as a snapshot holds them.
#[derive(Serialize, Deserialize)]
pub(super) struct SavedStreams {
    heads: BTreeMap<Address, Head>,
    early: Vec<Bytes>,
}

impl Streams {
    pub(super) fn head(&self, coordinator: Address) -> Head {
        self.0.get(&coordinator).map(|stream| stream.head).unwrap_or_default()
    }

    /// Takes in a segment from the log, and gives those whose turn has now come, in order.
    pub(super) fn receive(&mut self, segment: RecoveredSegment) -> Vec<RecoveredSegment> {
        let Stream { head, early } = self.0.entry(segment.coordinator).or_default();
        if (head.serial..head.serial + WINDOW).contains(&segment.follows.serial) {
            early.insert(segment.follows.serial, segment);
        }
        let mut due = Vec::new();
        while let Some(next) = early.remove(&head.serial).filter(|next| next.follows == *head) {
            *head = next.head;
            due.push(next);
        }
        due
    }

    pub(super) fn save(&self) -> SavedStreams {
        let early = self.0.values().flat_map(|stream| stream.early.values());
        SavedStreams {
            heads: self.0.iter().map(|(coordinator, stream)| (*coordinator, stream.head)).collect(),
            early: early.map(|segment| segment.encoded.clone()).collect(),
        }
    }

    pub(super) async fn restore(saved: SavedStreams, recovery: &Recovery) -> Streams {
        let stream = |(coordinator, head)| (coordinator, Stream { head, ..Stream::default() });
        let mut streams = Streams(saved.heads.into_iter().map(stream).collect());
        for segment in recovery.start(saved.early).await {
            let stream = streams.0.entry(segment.coordinator).or_default();
            stream.early.insert(segment.follows.serial, segment);
        }
        streams
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use coppice_market::BootId;
    use coppice_proof::Digest;
    use coppice_protocol::log::Segment;
    use coppice_protocol::{Key, NetworkId, Opener, codec};

    use super::*;
    use crate::machine::Pool;

    const NETWORK: NetworkId = NetworkId(Digest::ZERO);

    fn recovery() -> Recovery {
        Recovery::new(Arc::new(Opener::new(NETWORK)), Pool::inline())
    }

    /// The first segments that one boot signs for an empty stream.
    fn chain(boot: u64) -> Vec<Bytes> {
        let (key, mut head) = (Key::from_seed(b"oak"), Head::default());
        let sign = |_| {
            let (encoded, after) = Segment::sign(&key, NETWORK, BootId(boot), head, &[]);
            head = after;
            encoded
        };
        (0..=WINDOW).map(sign).collect()
    }

    /// The serials of the segments that are taken when this one is logged.
    async fn log(streams: &mut Streams, segment: &Bytes) -> Vec<u64> {
        let segment = recovery().start(vec![segment.clone()]).await.remove(0);
        streams.receive(segment).iter().map(|it| it.follows.serial).collect()
    }

    #[tokio::test]
    async fn segments_are_taken_in_order_and_once_also_across_a_snapshot() {
        let (mut streams, chain) = (Streams::default(), chain(1));
        assert!(log(&mut streams, &chain[2]).await.is_empty());
        assert_eq!(log(&mut streams, &chain[0]).await, [0]);
        let saved = codec::decode(&codec::encode(&streams.save())).unwrap();
        let mut streams = Streams::restore(saved, &recovery()).await;
        assert!(log(&mut streams, &chain[0]).await.is_empty());
        assert_eq!(log(&mut streams, &chain[1]).await, [1, 2]);
        assert!(log(&mut streams, &chain[2]).await.is_empty());
    }

    #[tokio::test]
    async fn only_a_window_of_early_segments_is_kept() {
        let mut streams = Streams::default();
        let mut taken = Vec::new();
        for segment in chain(1).iter().rev() {
            taken.extend(log(&mut streams, segment).await);
        }
        assert_eq!(taken, Vec::from_iter(0..WINDOW));
    }

    #[tokio::test]
    async fn an_old_boot_s_segments_cannot_be_spliced_into_a_new_boot_s_stream() {
        let (mut streams, old, new) = (Streams::default(), chain(1), chain(2));
        assert!(log(&mut streams, &old[1]).await.is_empty());
        assert_eq!(log(&mut streams, &new[0]).await, [0]);
        for segment in &old {
            assert!(log(&mut streams, segment).await.is_empty());
        }
        assert_eq!(log(&mut streams, &new[1]).await, [1]);
        assert_eq!(log(&mut streams, &new[2]).await, [2]);
    }
}

//! One piece of a coordinator's stream: any number of records under one signature.
//!
//! Segments form a hash chain. Each names the [`Head`] that it follows, so none can be left out,
//! repeated or moved, and one that an earlier boot signed cannot follow one of a later boot.

use bytes::Bytes;
use coppice_market::BootId;
use coppice_proof::{Address, Digest};
use serde::{Deserialize, Serialize};

use crate::{Key, NetworkId, Purpose, Signature, codec};

const PURPOSE: Purpose = Purpose("Coppice segment v1\n");

/// Who signs a segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Author {
    /// Whose stream it is.
    pub coordinator: Address,
    /// Its boot when it signed.
    pub boot: BootId,
}

/// How far a stream has come. The default is an empty stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    /// How many segments it has, over all boots. That is the serial of the next one.
    pub serial: u64,
    /// The digest of the last one's body.
    pub digest: Digest,
}

impl Default for Head {
    fn default() -> Head {
        Head { serial: 0, digest: Digest::ZERO }
    }
}

/// What is signed. In the log the signature follows it.
#[derive(Serialize, Deserialize)]
struct SegmentBody<'a> {
    author: Author,
    follows: Head,
    #[serde(borrow)]
    records: Vec<&'a serde_bytes::Bytes>,
}

/// A segment that has been decoded. It means nothing until [`Segment::verify`] accepts it.
#[derive(Clone, Debug)]
pub struct Segment {
    /// All of it, as the log holds it.
    pub encoded: Bytes,
    /// Who is said to have signed it.
    pub author: Author,
    /// The head of the stream just before it.
    pub follows: Head,
    /// Each is an encoded [`super::Record`], or garbage that spoils no other.
    pub records: Vec<Bytes>,
    body: Bytes,
    signature: Signature,
}

impl Segment {
    /// The most bytes that a segment has besides its records, and their lengths of up to 3 bytes.
    pub const MAX_OVERHEAD_BYTES: usize = 160;

    /// Encodes and signs a segment. Also gives the stream's head after it.
    pub fn sign(
        key: &Key,
        network: NetworkId,
        boot: BootId,
        follows: Head,
        records: &[Bytes],
    ) -> (Bytes, Head) {
        let author = Author { coordinator: key.address(), boot };
        let records = records.iter().map(|record| serde_bytes::Bytes::new(record)).collect();
        let body = codec::encode(&SegmentBody { author, follows, records });
        let head = Head { serial: follows.serial + 1, digest: Digest::of(&body) };
        let signature = key.sign(PURPOSE, network, head.digest.as_bytes());
        (codec::encode_after(&body, &signature), head)
    }

    /// Splits a segment into its parts, and copies none of them.
    pub fn decode(encoded: Bytes) -> Option<Segment> {
        let (SegmentBody { author, follows, records }, rest) =
            postcard::take_from_bytes(&encoded).ok()?;
        let records = records.into_iter().map(|record| encoded.slice_ref(record)).collect();
        let (body, signature) = (encoded.slice(..encoded.len() - rest.len()), codec::decode(rest)?);
        Some(Segment { encoded, author, follows, records, body, signature })
    }

    /// The stream's head after this segment, if its author signed it for this `network`. Whether
    /// that is a coordinator at all is for the membership to say.
    pub fn verify(&self, network: NetworkId) -> Option<Head> {
        let head =
            Head { serial: self.follows.serial.checked_add(1)?, digest: Digest::of(&self.body) };
        let signer = self.signature.recover(PURPOSE, network, head.digest.as_bytes()).ok()?;
        (signer == self.author.coordinator).then_some(head)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NETWORK: NetworkId = NetworkId(Digest::ZERO);

    #[test]
    fn any_damage_to_a_segment_makes_it_garbage() {
        let (key, records) = (Key::from_seed(b"oak"), ["first".into(), "second".into()]);
        let follows = Head { serial: u64::MAX - 1, digest: Digest::of(b"earlier") };
        let (encoded, head) = Segment::sign(&key, NETWORK, BootId(u64::MAX), follows, &records);
        let verify = |bytes: &[u8]| Segment::decode(bytes.to_vec().into())?.verify(NETWORK);
        let segment = Segment::decode(encoded.clone()).unwrap();
        assert_eq!((segment.follows, &segment.records[..]), (follows, &records[..]));
        assert!(encoded.len() <= Segment::MAX_OVERHEAD_BYTES + "firstsecond".len());

        assert_eq!(verify(&encoded), Some(head));
        assert_eq!(segment.verify(NetworkId(Digest::of(b"other"))), None);
        assert_eq!(verify(&[&encoded[..], &[0]].concat()), None);
        for place in 0..encoded.len() {
            let mut flipped = encoded.to_vec();
            flipped[place] ^= 1;
            assert_eq!(verify(&flipped), None, "byte {place} is not covered");
            assert_eq!(verify(&encoded[..place]), None);
        }
    }
}

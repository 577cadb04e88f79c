//! The canonical encoding, which is postcard's.

use postcard::ser_flavors::Flavor;
use serde::Serialize;

use crate::Digest;

/// A long encoding is hashed in pieces of about this many bytes, which stay in the CPU's cache.
const PIECE_BYTES: usize = 64 << 10;

/// Appends the canonical encoding of `value` to `bytes`.
pub fn encode_onto(bytes: Vec<u8>, value: &impl Serialize) -> Vec<u8> {
    postcard::serialize_with_flavor(value, Append(bytes)).expect("our types have an encoding")
}

/// Postcard's own outputs make a call for each byte. This one is inlined.
struct Append(Vec<u8>);

impl Flavor for Append {
    type Output = Vec<u8>;

    #[inline(always)]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match *bytes {
            [byte] => self.0.push(byte),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<Vec<u8>> {
        Ok(self.0)
    }
}

impl Digest {
    /// Hashes a value's canonical encoding. The `domain` keeps values of different meaning apart,
    /// even when they encode alike.
    pub fn of_value(domain: &str, value: &impl Serialize) -> Self {
        Self::of(&encode_onto(Vec::with_capacity(512), &(domain, value)))
    }

    /// The digest of the canonical encoding of `value`, which is never in memory all at once.
    pub fn of_encoding(value: &impl Serialize) -> Digest {
        let stream = Stream { piece: Append(Vec::new()), hasher: blake3::Hasher::new() };
        postcard::serialize_with_flavor(value, stream).expect("our types have an encoding")
    }
}

struct Stream {
    piece: Append,
    hasher: blake3::Hasher,
}

impl Stream {
    #[cold]
    fn hash_piece(&mut self) {
        // BLAKE3 is fastest on pieces whose length is a power of two.
        self.hasher.update(self.piece.0.drain(..PIECE_BYTES).as_slice());
    }
}

impl Flavor for Stream {
    type Output = Digest;

    #[inline(always)]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.piece.try_push(byte)
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        if self.piece.0.len() >= PIECE_BYTES {
            self.hash_piece();
        }
        self.piece.try_extend(bytes)
    }

    fn finalize(mut self) -> postcard::Result<Digest> {
        Ok(Digest(self.hasher.update(&self.piece.0).finalize().into()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_bytes_are_postcard_s_however_long_the_value_is() {
        for count in [0, 3, 10_000_u64] {
            let value =
                Vec::from_iter((0..count).map(|it| (it, Digest::of_value("", &it), "text")));
            let expected = postcard::to_stdvec(&value).unwrap();
            assert_eq!(encode_onto(Vec::new(), &value), expected);
            assert_eq!(Digest::of_encoding(&value), Digest::of(&expected));
        }
    }
}

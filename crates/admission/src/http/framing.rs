//! Where gRPC's messages begin and end, in a body that comes in pieces.

/// gRPC puts a flag and a length before each message.
pub const PREFIX_BYTES: usize = 5;

/// Follows a body's messages. A decoder keeps its buffer at the size of the longest.
#[derive(Default)]
pub(super) struct Framing {
    /// The prefix of the message in progress, and how much of that has come.
    prefix: [u8; PREFIX_BYTES],
    filled: usize,
    /// How much has come after it.
    received: usize,
    longest: usize,
}

impl Framing {
    /// Takes the next `bytes`, and says by how much they make the longest message longer.
    pub(super) fn follow(&mut self, mut bytes: &[u8]) -> usize {
        let before = self.longest;
        while !bytes.is_empty() {
            if self.filled < PREFIX_BYTES {
                self.prefix[self.filled] = bytes[0];
                (self.filled, bytes) = (self.filled + 1, &bytes[1..]);
                continue;
            }
            let [_, length @ ..] = self.prefix;
            let missing = u32::from_be_bytes(length) as usize - self.received;
            let taken = missing.min(bytes.len());
            (self.received, bytes) = (self.received + taken, &bytes[taken..]);
            self.longest = self.longest.max(self.received);
            if taken == missing {
                (self.filled, self.received) = (0, 0);
            }
        }
        self.longest - before
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_longest_message_counts_however_the_body_is_cut() {
        let message = |length: u8| [vec![0, 0, 0, 0, length], vec![9; length.into()]].concat();
        let body = [3, 0, 40, 7, 0].map(message).concat();
        for size in 1..=body.len() {
            let mut framing = Framing::default();
            assert_eq!(body.chunks(size).map(|bytes| framing.follow(bytes)).sum::<usize>(), 40);
        }
    }
}

//! Many keyed BLAKE3 hashes of very short messages at once, one in each lane of the CPU's vectors.
//!
//! The `blake3` crate does that only for whole blocks. The names and constants are those of the
//! BLAKE3 specification, and a test compares the results with that crate's.

use fearless_simd::{Level, dispatch};

/// The length of each message. It lies in the low bytes of a little-endian `u64`.
pub(super) const MESSAGE_BYTES: usize = 6;
/// How many messages are hashed together.
const LANES: usize = 64;

const IV: [u32; 4] = [0x6a09_e667, 0xbb67_ae85, 0x3c6e_f372, 0xa54f_f53a];
const PERMUTATION: [usize; 16] = [2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8];
/// `CHUNK_START`, `CHUNK_END`, `ROOT` and `KEYED_HASH`.
const FLAGS: u32 = 1 | 2 | 8 | 16;

/// The first eight bytes of each message's keyed hash, as a little-endian number.
pub(super) fn keyed_hashes(key: &[u8; 32], messages: &[u64; LANES]) -> [u64; LANES] {
    dispatch!(Level::new(), _ => hash_each(key, messages))
}

/// It is compiled once for each width of vector.
#[inline(always)]
fn hash_each(key: &[u8; 32], messages: &[u64; LANES]) -> [u64; LANES] {
    let mut start = [0; 16];
    for (word, bytes) in start.iter_mut().zip(key.as_chunks().0) {
        *word = u32::from_le_bytes(*bytes);
    }
    start[8..12].copy_from_slice(&IV);
    (start[14], start[15]) = (MESSAGE_BYTES as u32, FLAGS);
    let [mut lows, mut highs] = [0, 32].map(|shift| messages.map(|it| (it >> shift) as u32));
    // The compiler vectorizes this loop, as long as `compress` has no loop of its own. A `u64` in it
    // would leave half of the lanes empty.
    for (low, high) in lows.iter_mut().zip(&mut highs) {
        [*low, *high] = compress(start, [*low, *high]);
    }
    std::array::from_fn(|lane| u64::from(lows[lane]) | u64::from(highs[lane]) << 32)
}

#[inline(always)]
fn compress(mut state: [u32; 16], message: [u32; 2]) -> [u32; 2] {
    let mut block = [0; 16];
    [block[0], block[1]] = message;
    round(&mut state, &mut block);
    round(&mut state, &mut block);
    round(&mut state, &mut block);
    round(&mut state, &mut block);
    round(&mut state, &mut block);
    round(&mut state, &mut block);
    round(&mut state, &mut block);
    [state[0] ^ state[8], state[1] ^ state[9]]
}

#[inline(always)]
fn round(state: &mut [u32; 16], block: &mut [u32; 16]) {
    mix(state, [0, 4, 8, 12], block[0], block[1]);
    mix(state, [1, 5, 9, 13], block[2], block[3]);
    mix(state, [2, 6, 10, 14], block[4], block[5]);
    mix(state, [3, 7, 11, 15], block[6], block[7]);
    mix(state, [0, 5, 10, 15], block[8], block[9]);
    mix(state, [1, 6, 11, 12], block[10], block[11]);
    mix(state, [2, 7, 8, 13], block[12], block[13]);
    mix(state, [3, 4, 9, 14], block[14], block[15]);
    let before = *block;
    for place in 0..16 {
        block[place] = before[PERMUTATION[place]];
    }
}

/// The specification's function G.
#[inline(always)]
fn mix(state: &mut [u32; 16], [a, b, c, d]: [usize; 4], x: u32, y: u32) {
    state[a] = state[a].wrapping_add(state[b]).wrapping_add(x);
    state[d] = (state[d] ^ state[a]).rotate_right(16);
    state[c] = state[c].wrapping_add(state[d]);
    state[b] = (state[b] ^ state[c]).rotate_right(12);
    state[a] = state[a].wrapping_add(state[b]).wrapping_add(y);
    state[d] = (state[d] ^ state[a]).rotate_right(8);
    state[c] = state[c].wrapping_add(state[d]);
    state[b] = (state[b] ^ state[c]).rotate_right(7);
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn every_lane_agrees_with_the_blake3_crate(key: [u8; 32], words: [u64; LANES]) {
            let messages = words.map(|word| word >> (64 - 8 * MESSAGE_BYTES));
            for (message, hash) in messages.iter().zip(keyed_hashes(&key, &messages)) {
                let expected = blake3::keyed_hash(&key, &message.to_le_bytes()[..MESSAGE_BYTES]);
                prop_assert_eq!(&hash.to_le_bytes(), &expected.as_bytes()[..8]);
            }
        }
    }
}

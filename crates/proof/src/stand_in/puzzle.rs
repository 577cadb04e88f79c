//! The hash puzzle behind a seal.
//!
//! One hit would take an exponentially distributed time. The sum of 64 varies by an eighth. Each
//! hit is a search of its own, so a nonce cannot be used twice and needs no order.

use std::{hint::black_box, time::Duration};

use super::lanes::{MESSAGE_BYTES, keyed_hashes};
use crate::{Address, Cancelled, Digest, ProofId, Task};

const HITS: u8 = 64;
const NONCE_BYTES: usize = 5;
const ADDRESS_BYTES: usize = size_of::<Address>();
const CHECKSUM_BYTES: usize = 8;
const BODY_BYTES: usize = ADDRESS_BYTES + HITS as usize * NONCE_BYTES;
pub(super) const SEAL_BYTES: usize = BODY_BYTES + CHECKSUM_BYTES;

/// With fewer than two tries a hit, any nonces would pass for any task. With two, a seal made for
/// another task passes once in 2^64.
const LEAST_TRIES: u64 = 2;

/// The hardest puzzle. A hit's nonces then run out without a hit once in e^32.
pub(super) const MOST_HASHES: u64 = HITS as u64 * (1 << (8 * NONCE_BYTES)) / 32;

/// About a quarter of a millisecond.
const HASHES_BETWEEN_POLLS: u64 = 4096;

/// The most bytes that the nonces of one puzzle take.
pub(super) const MOST_NONCES_BYTES: usize = HITS as usize * NONCE_BYTES;

/// The prover's address, the nonces, and a checksum of both.
pub(super) type Seal = [u8; SEAL_BYTES];

/// What is wrong with a seal.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub(super) enum Flaw {
    #[error("the seal names another prover")]
    Prover,
    #[error("the proof was not made for these transactions, states and terms")]
    Miss,
    #[error("the seal is damaged")]
    Checksum,
}

/// One task's puzzle.
pub(super) struct Puzzle {
    seed: Digest,
    prover: Address,
    target: u64,
}

impl Puzzle {
    /// The puzzle for `task` that takes `hashes` on average.
    pub(super) fn new(task: &Task, hashes: u64) -> Self {
        let seed = Digest::of_value("stand-in seed", &(task, target(hashes)));
        Self::seeded(seed, task.prover, hashes)
    }

    /// The same from a `seed` that commits to the task and to the difficulty.
    pub(super) fn seeded(seed: Digest, prover: Address, hashes: u64) -> Self {
        Self { seed, prover, target: target(hashes) }
    }

    /// Fills `nonces` with every hit, each in an equal share of the bytes, unless it is cancelled.
    pub(super) fn find_hits(&self, nonces: &mut [u8], cancelled: Cancelled<'_>) -> Option<()> {
        let width = nonces.len() / usize::from(HITS);
        for (hit, found) in (0..HITS).zip(nonces.chunks_exact_mut(width)) {
            found.copy_from_slice(&self.search(hit, cancelled)?[..width]);
        }
        Some(())
    }

    /// Checks what [`Puzzle::find_hits`] has found.
    pub(super) fn check_hits(&self, nonces: &[u8]) -> Result<(), Flaw> {
        let width = nonces.len() / usize::from(HITS);
        let mut messages = [0; HITS as usize];
        for byte in 0..width {
            for (hit, message) in messages.iter_mut().enumerate() {
                *message |= hit as u64 | u64::from(nonces[hit * width + byte]) << (8 + 8 * byte);
            }
        }
        let worst = keyed_hashes(self.seed.as_bytes(), &messages).into_iter().fold(0, u64::max);
        if worst < self.target { Ok(()) } else { Err(Flaw::Miss) }
    }

    /// Searches until it has every hit, or is cancelled.
    pub(super) fn solve(&self, cancelled: Cancelled<'_>) -> Option<Seal> {
        let mut seal = [0; SEAL_BYTES];
        seal[..ADDRESS_BYTES].copy_from_slice(self.prover.as_bytes());
        self.find_hits(&mut seal[ADDRESS_BYTES..BODY_BYTES], cancelled)?;
        let checksum = checksum(&seal);
        seal[BODY_BYTES..].copy_from_slice(&checksum);
        Some(seal)
    }

    pub(super) fn check(&self, seal: &Seal) -> Result<ProofId, Flaw> {
        if prover(seal) != self.prover {
            return Err(Flaw::Prover);
        }
        self.check_hits(&seal[ADDRESS_BYTES..BODY_BYTES])?;
        if !is_intact(seal) {
            return Err(Flaw::Checksum);
        }
        Ok(self.id(seal))
    }

    pub(super) fn id(&self, seal: &[u8]) -> ProofId {
        ProofId(Digest(blake3::keyed_hash(self.seed.as_bytes(), seal).into()))
    }

    fn search(&self, hit: u8, cancelled: Cancelled<'_>) -> Option<Nonce> {
        (0..)
            .take_while(|tries| tries % HASHES_BETWEEN_POLLS != 0 || !cancelled())
            .map(nonce)
            .find(|&nonce| self.is_hit(hit, nonce))
    }

    fn is_hit(&self, hit: u8, nonce: Nonce) -> bool {
        draw(self.seed, hit, nonce) < self.target
    }
}

type Nonce = [u8; NONCE_BYTES];
const _: () = assert!(1 + NONCE_BYTES == MESSAGE_BYTES);

fn target(hashes: u64) -> u64 {
    u64::MAX / hashes.max(LEAST_TRIES * u64::from(HITS)) * u64::from(HITS)
}

/// The fewest bytes for the nonces of a puzzle of so many `hashes`, by the margin of [`MOST_HASHES`].
pub(super) fn least_nonces_bytes(hashes: u64) -> usize {
    let is_enough = |width: &usize| hashes <= MOST_HASHES >> (8 * (NONCE_BYTES - width));
    usize::from(HITS) * (1..NONCE_BYTES).find(is_enough).unwrap_or(NONCE_BYTES)
}

fn nonce(tries: u64) -> Nonce {
    *tries.to_le_bytes().first_chunk().expect("a nonce is shorter than a u64")
}

/// The one hash in which all work is counted.
fn draw(seed: Digest, hit: u8, nonce: Nonce) -> u64 {
    let mut message = [hit; 1 + NONCE_BYTES];
    message[1..].copy_from_slice(&nonce);
    let hash = blake3::keyed_hash(seed.as_bytes(), &message);
    u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash is longer than a u64"))
}

/// In an easy puzzle a damaged nonce is often another hit, and the damage would go unseen.
fn checksum(seal: &Seal) -> [u8; CHECKSUM_BYTES] {
    *Digest::of(&seal[..BODY_BYTES]).0.first_chunk().expect("a hash is longer than a checksum")
}

pub(super) fn is_intact(seal: &Seal) -> bool {
    seal[BODY_BYTES..] == checksum(seal)
}

/// The prover that `seal` names.
pub(super) fn prover(seal: &Seal) -> Address {
    Address(*seal.first_chunk().expect("a seal begins with an address"))
}

/// Spends the time of `hashes` tries.
pub(super) fn burn(hashes: u64) {
    for tries in 0..hashes {
        black_box(draw(Digest::ZERO, 0, nonce(tries)));
    }
}

/// Measures the hashes a second that one core does, in about 30 ms. `clock` reads any monotonic
/// clock, since this crate has none.
///
/// The fastest of many short rounds counts, because other programs can only slow a round down.
pub fn calibrate(mut clock: impl FnMut() -> Duration) -> u64 {
    const ROUNDS: usize = 100;
    let rounds = (0..ROUNDS).map(|_| {
        let start = clock();
        burn(HASHES_BETWEEN_POLLS);
        clock().saturating_sub(start)
    });
    let fastest = rounds.min().unwrap_or_default().as_nanos().max(1);
    let rate = u128::from(HASHES_BETWEEN_POLLS) * Duration::from_secs(1).as_nanos() / fastest;
    u64::try_from(rate).expect("a round takes at least a nanosecond")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn puzzle(seed: &str, tries_per_hit: u64) -> Puzzle {
        let (seed, target) = (Digest::of(seed.as_bytes()), u64::MAX / tries_per_hit);
        Puzzle { seed, prover: Address::ZERO, target }
    }

    fn tries(seal: &Seal) -> u64 {
        let little_endian =
            |nonce: &[u8]| nonce.iter().rfold(0, |n, &byte| n << 8 | u64::from(byte));
        seal[ADDRESS_BYTES..BODY_BYTES]
            .chunks(NONCE_BYTES)
            .map(|nonce| little_endian(nonce) + 1)
            .sum()
    }

    #[test]
    fn half_the_work_on_the_right_seed_is_rejected() {
        let seal = puzzle("seed", 50).solve(&|| false).unwrap();
        assert_eq!(puzzle("seed", 100).check(&seal), Err(Flaw::Miss));
    }

    #[test]
    fn every_one_of_the_hits_is_checked() {
        let puzzle = puzzle("seed", 100);
        let honest = puzzle.solve(&|| false).unwrap();
        for hit in 0..HITS {
            let miss = (0..).map(nonce).find(|&nonce| !puzzle.is_hit(hit, nonce)).unwrap();
            let mut seal = honest;
            seal[ADDRESS_BYTES..].as_chunks_mut().0[usize::from(hit)] = miss;
            assert_eq!(puzzle.check(&seal), Err(Flaw::Miss));
        }
    }

    #[test]
    fn a_seal_takes_the_hashes_asked_for_give_or_take_an_eighth() {
        let solve = |seed: u64| puzzle(&seed.to_string(), 100).solve(&|| false).unwrap();
        let runs: Vec<u64> = (0..500).map(|seed| tries(&solve(seed))).collect();
        let mean = runs.iter().sum::<u64>() / 500;
        let deviation =
            (runs.iter().map(|run| run.abs_diff(mean).pow(2)).sum::<u64>() / 500).isqrt();
        assert!((6300..6500).contains(&mean), "{mean}");
        assert!((720..880).contains(&deviation), "{deviation}");
    }

    #[test]
    fn calibration_goes_by_the_fastest_round() {
        let mut steps = [0, 4, 0, 1, 0, 9].into_iter().cycle().map(Duration::from_millis);
        let mut now = Duration::ZERO;
        let rate = calibrate(|| {
            now += steps.next().unwrap();
            now
        });
        assert_eq!(rate, HASHES_BETWEEN_POLLS * 1000);
    }
}

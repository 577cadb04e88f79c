//! The program that a rollup brings to a zkVM.

use std::collections::VecDeque;
use std::fmt;

use bytes::Bytes;

use crate::Blob;

/// The longest guest program. An EVM for RISC-V takes under 3 MiB.
pub const MAX_PROGRAM_BYTES: u32 = 64 << 20;

/// A guest program's bytes, with their name. Cheap to clone.
#[derive(Clone, PartialEq, Eq)]
pub struct GuestProgram {
    blob: Blob,
    bytes: Bytes,
}

impl GuestProgram {
    /// Hashes `bytes`, once.
    pub fn new(bytes: Bytes) -> Self {
        Self { blob: Blob::of(&bytes), bytes }
    }

    /// The program's name, as [`Settings::program`](crate::Settings::program) gives it.
    pub fn blob(&self) -> Blob {
        self.blob
    }

    /// The program, in a format that only its proof system knows.
    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }
}

impl fmt::Debug for GuestProgram {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.blob.fmt(formatter)
    }
}

/// A least-recently-used cache of programs. The front was used last.
#[derive(Debug, Default)]
pub struct ProgramCache(VecDeque<GuestProgram>);

impl ProgramCache {
    /// The most that it keeps: about a hundred EVMs.
    pub const CAPACITY_BYTES: u64 = 4 * MAX_PROGRAM_BYTES as u64;

    /// The program with this `name`, if it is cached.
    pub fn get(&mut self, name: Blob) -> Option<GuestProgram> {
        let program = self.0.remove(self.0.iter().position(|program| program.blob == name)?)?;
        self.0.push_front(program.clone());
        Some(program)
    }

    /// Keeps `program`, and drops others if there is no room.
    pub fn insert(&mut self, program: GuestProgram) {
        self.0.retain(|other| other.blob != program.blob);
        self.0.push_front(program);
        while self.0.iter().map(|program| program.blob.size).sum::<u64>() > Self::CAPACITY_BYTES {
            self.0.pop_back();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Digest;

    #[test]
    fn a_full_cache_drops_the_program_that_was_used_least_recently() {
        let name = |number| Blob { digest: Digest([number; 32]), size: MAX_PROGRAM_BYTES.into() };
        let mut cache = ProgramCache::default();
        for number in 0..5 {
            cache.insert(GuestProgram { blob: name(number), bytes: Bytes::new() });
            assert!(cache.get(name(0)).is_some());
        }
        let kept = [0, 1, 2, 3, 4].map(|number| cache.get(name(number)).is_some());
        assert_eq!(kept, [true, false, true, true, true]);
    }
}

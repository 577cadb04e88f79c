//! When pages are checked, and where a mismatch is reported. Both belong to the calling thread, so that
//! code which reads the state needs no extra argument.

use std::cell::{Cell, RefCell};
use std::fmt;
use std::marker::PhantomData;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use coppice_proof::Checksum;
use serde::Serialize;

/// Reads are numbered from 1, over all threads.
static NEXT_READ: AtomicU64 = AtomicU64::new(1);

thread_local! {
    /// The number of the latest [`CheckedRead`], or 0 while none lives.
    static READ: Cell<u64> = const { Cell::new(0) };
    static LIVE_READS: Cell<u32> = const { Cell::new(0) };
    static DAMAGE: Cell<Option<Damage>> = const { Cell::new(None) };
    static WORDS_HASHED: Cell<u64> = const { Cell::new(0) };
    static TAPE: RefCell<Option<Tape>> = const { RefCell::new(None) };
}

/// While it lives, every page that this thread reads is checked once.
#[must_use]
pub struct CheckedRead(PhantomData<*const ()>);

impl CheckedRead {
    /// No earlier check counts for this read.
    pub fn begin() -> CheckedRead {
        READ.set(NEXT_READ.fetch_add(1, Relaxed));
        LIVE_READS.set(LIVE_READS.get() + 1);
        CheckedRead(PhantomData)
    }
}

impl Drop for CheckedRead {
    fn drop(&mut self) {
        if LIVE_READS.replace(LIVE_READS.get() - 1) == 1 {
            READ.set(0);
        }
    }
}

/// A page has changed since it was sealed, and no write has changed it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Damage {
    type_name: &'static str,
}

impl fmt::Display for Damage {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "a page of `{}` does not match its checksum", self.type_name)
    }
}

impl std::error::Error for Damage {}

/// The first damage that this thread has met since the last call.
pub fn take_damage() -> Option<Damage> {
    DAMAGE.take()
}

/// Whether [`take_damage`] would give any.
pub fn has_met_damage() -> bool {
    DAMAGE.get().is_some()
}

/// How many words of eight bytes this thread has hashed, to check pages and to seal them.
pub fn words_hashed() -> u64 {
    WORDS_HASHED.get()
}

#[inline]
pub(crate) fn checksum(value: &impl Serialize) -> u64 {
    let (sum, words) = Checksum::of(value);
    WORDS_HASHED.set(WORDS_HASHED.get().wrapping_add(words));
    sum
}

/// Reports damage to a page of `T` unless it `is_sound`, and passes that on.
#[inline]
pub(crate) fn ensure<T>(is_sound: bool) -> bool {
    if !is_sound {
        DAMAGE.set(DAMAGE.get().or(Some(Damage { type_name: std::any::type_name::<T>() })));
    }
    is_sound
}

/// A number that sealing and checking change behind a shared reference.
#[derive(Default)]
pub(crate) struct Word(AtomicU64);

impl Word {
    #[inline]
    pub(crate) fn get(&self) -> u64 {
        self.0.load(Relaxed)
    }

    #[inline]
    pub(crate) fn set(&self, value: u64) {
        self.0.store(value, Relaxed);
    }
}

impl Clone for Word {
    #[inline]
    fn clone(&self) -> Word {
        Word(self.get().into())
    }
}

/// The number of the latest read that has found a page sound.
#[derive(Clone, Default)]
pub(crate) struct LastCheck(Word);

impl LastCheck {
    /// Checks a page of `T`, unless that has been done since this thread's read began.
    #[inline]
    pub(crate) fn renew<T>(&self, is_sound: impl FnOnce() -> bool) {
        let read = READ.get();
        if read != 0 && self.0.get() < read {
            self.check::<T>(read, is_sound);
        }
    }

    #[inline(never)]
    fn check<T>(&self, read: u64, is_sound: impl FnOnce() -> bool) {
        if ensure::<T>(is_sound()) {
            self.0.set(read);
        }
    }
}

/// The checksums of one state's pages, in the order of their sealing.
enum Tape {
    Recording(Vec<u64>),
    Playing(std::vec::IntoIter<u64>),
}

/// Gives the pages that `second` seals the checksums of those that `first` seals.
pub(crate) fn transplant_checksums(first: impl FnOnce(), second: impl FnOnce()) {
    TAPE.set(Some(Tape::Recording(Vec::new())));
    first();
    let Some(Tape::Recording(sums)) = TAPE.take() else { unreachable!("it was set above") };
    TAPE.set(Some(Tape::Playing(sums.into_iter())));
    second();
    TAPE.set(None);
}

/// What a page that is being sealed stores: its `sum`, except during [`transplant_checksums`].
#[inline]
pub(crate) fn sum_to_store(sum: u64) -> u64 {
    TAPE.with_borrow_mut(|tape| match tape {
        None => sum,
        Some(Tape::Recording(sums)) => *sums.push_mut(sum),
        Some(Tape::Playing(sums)) => sums.next().unwrap_or(sum),
    })
}

//! One value with a checksum of its own.

use std::fmt;
use std::ops::{Deref, DerefMut};

use coppice_proof::Checksum;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use triomphe::Arc;

use crate::Content;
use crate::check::{LastCheck, Word, checksum, ensure, sum_to_store, transplant_checksums};

/// In place of the checksum of a page that has been written since it was sealed.
const OPEN: u64 = 0;

/// A value that is hashed, checked and copied as one piece. So it should be small, apart from the
/// pages inside it. Its functions are associated ones, so that they hide no method of the value.
#[derive(Clone, Default)]
pub struct Page<T> {
    sum: Word,
    body: Arc<(LastCheck, T)>,
}

impl<T: Content> Page<T> {
    /// Hashes the pages that have been written, and gives the checksum of all the contents.
    /// No other thread may use a copy that was made since the first of those writes.
    #[inline]
    pub fn seal(page: &Self) -> u64 {
        if page.sum.get() == OPEN {
            page.sum.set(sum_to_store(page.hash_contents()));
        }
        page.sum.get()
    }

    /// For fault injection: the `damaged` contents under the checksums of the `sound` ones, as
    /// after a flipped bit. Both must have just been deserialized.
    pub fn with_damage(sound: T, damaged: T) -> Self {
        let (sound, damaged) = (Page::from(sound), Page::from(damaged));
        transplant_checksums(|| _ = Page::seal(&sound), || _ = Page::seal(&damaged));
        damaged
    }

    #[inline(never)]
    fn hash_contents(&self) -> u64 {
        checksum(&self.body.1)
    }

    fn matches_checksum(&self) -> bool {
        self.sum.get() == OPEN || self.sum.get() == self.hash_contents()
    }
}

impl<T> From<T> for Page<T> {
    fn from(value: T) -> Self {
        Page { sum: Word::default(), body: Arc::new((LastCheck::default(), value)) }
    }
}

impl<T: Content> Deref for Page<T> {
    type Target = T;

    #[inline]
    fn deref(&self) -> &T {
        self.body.0.renew::<T>(|| self.matches_checksum());
        &self.body.1
    }
}

impl<T: Content> DerefMut for Page<T> {
    #[inline]
    fn deref_mut(&mut self) -> &mut T {
        if self.sum.get() != OPEN {
            // The next seal would hide any damage that the page has now.
            ensure::<T>(self.matches_checksum());
            self.sum.set(OPEN);
        }
        &mut Arc::make_mut(&mut self.body).1
    }
}

impl<T: Content + PartialEq> PartialEq for Page<T> {
    fn eq(&self, other: &Self) -> bool {
        **self == **other
    }
}

impl<T: Content + Eq> Eq for Page<T> {}

impl<T: Content + fmt::Debug> fmt::Debug for Page<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        (**self).fmt(formatter)
    }
}

impl<T: Content> Serialize for Page<T> {
    #[inline]
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match Checksum::is::<S>() {
            true => Checksum::nest(Page::seal(self), 0, serializer),
            false => (**self).serialize(serializer),
        }
    }
}

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Page<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        T::deserialize(deserializer).map(Page::from)
    }
}

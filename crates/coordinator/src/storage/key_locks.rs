//! Lets one task at a time work on each key, so that a crowd wanting one thing fetches it once.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
};

use tokio::sync::{Mutex, OwnedMutexGuard};

pub(crate) struct KeyLocks<K>(parking_lot::Mutex<BTreeMap<K, Weak<Mutex<()>>>>);

impl<K: Ord> KeyLocks<K> {
    pub(crate) fn new() -> Self {
        Self(parking_lot::Mutex::default())
    }

    /// Waits for those who asked for `key` earlier, and keeps it until the guard is dropped.
    pub(crate) async fn lock(&self, key: K) -> OwnedMutexGuard<()> {
        let line = {
            let mut lines = self.0.lock();
            lines.retain(|_, line| line.strong_count() > 0);
            let line = lines.get(&key).and_then(Weak::upgrade).unwrap_or_default();
            lines.insert(key, Arc::downgrade(&line));
            line
        };
        line.lock_owned().await
    }
}

//! A cache for a digest that every request under a lease states again.

use std::sync::OnceLock;

use coppice_proof::Digest;

/// A digest of things that never change. It is no part of the state, and so has no checksum. It can only
/// confirm a stated digest, so damage to it costs time and refuses nothing.
#[derive(Clone, Debug, Default, Eq)]
pub(crate) struct KnownDigest(OnceLock<Digest>);

impl KnownDigest {
    pub(crate) fn remember(&self, digest: Digest) -> Digest {
        let _ = self.0.set(digest);
        digest
    }

    /// Whether `compute` would give the `stated` digest.
    pub(crate) fn is(&self, stated: Digest, compute: impl FnOnce() -> Digest) -> bool {
        if self.0.get() == Some(&stated) {
            debug_assert_eq!(compute(), stated, "a lease's terms have changed");
            return true;
        }
        self.remember(compute()) == stated
    }
}

impl PartialEq for KnownDigest {
    fn eq(&self, _: &KnownDigest) -> bool {
        true
    }
}

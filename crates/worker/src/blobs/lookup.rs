//! The three answers to "is this blob here?".

/// What a look-up found. Only `Held` may count as a copy, and only `Absent` may let a disk go.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[must_use]
pub enum Lookup<T = ()> {
    /// The blob is synced, and has been written or read back since the store was opened.
    Held(T),
    /// The store never had it, has pruned it, or has found it damaged.
    Absent,
    /// The store has a place for it, but has yet to read it, or failed to. The bytes may be sound.
    Unknown,
}

impl<T> Lookup<T> {
    /// What was found, for a caller that otherwise looks elsewhere and concludes nothing.
    pub fn held(self) -> Option<T> {
        match self {
            Lookup::Held(found) => Some(found),
            Lookup::Absent | Lookup::Unknown => None,
        }
    }

    /// Whether this counts as a copy. If not, the blob may still be here.
    pub fn is_held(&self) -> bool {
        matches!(self, Lookup::Held(_))
    }
}

//! The three answers to "is it here?".

use super::Stopped;

/// Held, absent or unknown. Only a read that worked gives `Ok(None)`, and only that may lead to a
/// denial or an overwriting. Only `Ok(Some(_))` may let another copy go.
pub(super) type Lookup<T> = Result<Option<T>, Unknown>;

/// The place where it would be could not be read. Whoever gives this has logged why.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Unknown;

impl From<Stopped> for Unknown {
    fn from(_: Stopped) -> Self {
        Unknown
    }
}

//! Ends a stream when the members change, which makes a client of any release ask who they are.

use coppice_protocol::ApiError;

use crate::replica::Replica;

/// The present and the agreed members when a stream was opened, by their serials.
pub(super) struct SameMembers([u64; 2]);

impl SameMembers {
    pub(super) fn as_now(replica: &Replica) -> Self {
        Self(replica.membership_serials())
    }

    /// Fails once a change has been agreed or completed.
    pub(super) fn check(&self, replica: &Replica) -> Result<(), ApiError> {
        match self.0 == replica.membership_serials() {
            true => Ok(()),
            false => Err(ApiError::unavailable("the members are changing; ask who they are")),
        }
    }
}

//! The two ways to fail: for now, or for good.

use std::io;

/// Any error of the application's.
pub type BoxError = Box<dyn std::error::Error + Send + Sync>;

/// This replica cannot answer now. Except for `TooLarge`, try again, here or on another node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unavailable {
    /// Nothing was proposed.
    #[error("this node is still catching up with the others")]
    Gated,
    /// Nothing was proposed.
    #[error("this node has too many requests waiting")]
    Overloaded,
    /// Nothing was proposed, and the same command never will be.
    #[error("the command is too large for the log")]
    TooLarge,
    /// A proposal may yet be applied.
    #[error("this node cannot reach a leader")]
    NoLeader,
    /// A proposal may yet be applied.
    #[error("the cluster did not answer in time")]
    TimedOut,
    /// Any part of a proposal may have been applied, or may yet be.
    #[error("the leader changed the request on its way to the log")]
    Altered,
    /// Only the leader changes the membership.
    #[error("this node is not the leader")]
    NotLeader,
    /// A proposal may yet be applied.
    #[error("this node has stopped")]
    Stopped,
}

/// Why a replica could not start, or had to stop.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Fatal {
    /// After a failed write nobody knows what is on the disk, so nothing more is acknowledged.
    #[error(
        "the disk failed or is full ({0}); free space or replace it, then start the node again"
    )]
    Disk(String),
    /// Another process has the directory open.
    #[error("{0} is in use; stop the node that has it open, or choose another directory")]
    InUse(String),
    /// The directory was written by another version.
    #[error("{0} is in a format that this version does not know; run the version that wrote it")]
    UnknownFormat(String),
    /// [`Disk::found`](crate::Disk::found) was called on a disk that has been used.
    #[error("this disk already belongs to a cluster; start the node, or found on an empty disk")]
    AlreadyFounded,
    /// Another process with this node's key has started since this one did.
    #[error(
        "this node's key has been started elsewhere; run it on one machine only. If that is this \
         one, start it again"
    )]
    Superseded,
    /// A peer has seen a later moment of this process than the present one.
    #[error(
        "this machine has been restored with its memory, and its disk is old; start the node \
         again, and it catches up"
    )]
    Restored,
    /// The application's state machine returned an error.
    #[error("the state machine failed: {0}")]
    StateMachine(String),
    /// Raft refused its settings or broke one of its own invariants.
    #[error("consensus failed: {0}")]
    Raft(String),
}

impl From<io::Error> for Fatal {
    fn from(error: io::Error) -> Self {
        Self::Disk(error.to_string())
    }
}

impl From<BoxError> for Fatal {
    fn from(error: BoxError) -> Self {
        Self::StateMachine(error.to_string())
    }
}

/// Keeps the first fatal error, whose type and wording would not survive the trip through Raft.
#[derive(Clone, Default)]
pub(crate) struct Alarm(tokio::sync::watch::Sender<Option<Fatal>>);

impl Alarm {
    /// Records the error, and returns it in the form that stops Raft.
    pub(crate) fn raise(&self, error: impl Into<Fatal>) -> io::Error {
        let fatal = error.into();
        self.0.send_modify(|first| _ = first.get_or_insert_with(|| fatal.clone()));
        io::Error::other(fatal)
    }

    pub(crate) async fn raised(&self) -> Fatal {
        let mut alarm = self.0.subscribe();
        let first = alarm.wait_for(Option::is_some).await.expect("we hold the sender");
        first.clone().expect("we waited for it")
    }
}

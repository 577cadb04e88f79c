//! Why a command did not succeed, in terms that both a person and a script can act on.

use std::fmt::Display;

use serde::Serialize;

/// What a command returns.
pub type Outcome<T = ()> = Result<T, Failure>;

/// The process's exit status. Scripts rely on these numbers, so they never change.
#[derive(Clone, Copy, Debug)]
pub enum Exit {
    /// A check did not hold, or this machine had an error.
    Failed = 1,
    /// A bad argument, file or password.
    BadInput = 2,
    /// The network refused the request, and nothing changed.
    Refused = 3,
    /// The batch became final after its deadline.
    Late = 4,
    /// No answer came, so the request may or may not have taken effect.
    Unreachable = 5,
}

/// An error with a stable code, and a message that ends with the next step.
#[derive(Debug, Serialize)]
pub struct Failure {
    #[serde(skip)]
    pub(crate) exit: Exit,
    pub(crate) code: String,
    pub(crate) message: String,
}

impl Failure {
    /// A failure whose `code` is in snake case, and whose `message` says what to do.
    pub fn new(exit: Exit, code: impl Into<String>, message: impl Display) -> Self {
        Self { exit, code: code.into(), message: format!("{message:#}") }
    }

    /// A fault in what the user gave us.
    pub fn bad_input(code: &str, message: impl Display) -> Self {
        Self::new(Exit::BadInput, code, message)
    }
}

impl From<anyhow::Error> for Failure {
    fn from(error: anyhow::Error) -> Self {
        Self::new(Exit::Failed, "failed", error)
    }
}

//! Why a command did not succeed, in terms that both a person and a script can act on.

use std::fmt::Display;
use std::io;

use coppice_coordinator::{BackupError, ConfigError, NodeError};
use coppice_market::{QuotedRefusal, RefusalCode, Span};
use coppice_proof::SystemName;
use coppice_protocol::durable::is_machine_fault;
use coppice_protocol::keystore::KeystoreError;
use coppice_protocol::{ErrorCode, GenesisFileError, UnlistedBackend};
use coppice_prover::DaemonError;
use coppice_worker::server::WorkerError;
use serde::Serialize;

/// What a command returns.
pub(crate) type Outcome<T = ()> = Result<T, Failure>;

/// The process's exit status. Scripts rely on these numbers, so they never change.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Exit {
    /// A check did not hold, or this machine had an error.
    Failed = 1,
    /// A bad argument, file or password.
    BadInput = 2,
    /// The network refused the request, and nothing changed.
    Refused = 3,
    /// The batch became final after its deadline.
    Late = 4,
    /// No final answer came, so the request may or may not have taken effect.
    Unreachable = 5,
    /// The batch was abandoned by its operator.
    Abandoned = 6,
}

/// An error with a stable code, and a message that ends with the next step.
#[derive(Debug, Serialize)]
pub(crate) struct Failure {
    #[serde(skip)]
    pub(crate) exit: Exit,
    pub(crate) code: String,
    pub(crate) message: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) retry_after_ms: Option<Span>,
}

impl Failure {
    /// A failure whose `code` is in snake case, and whose `message` says what to do.
    pub(crate) fn new(exit: Exit, code: impl Into<String>, message: impl Display) -> Self {
        Self { exit, code: code.into(), message: format!("{message:#}"), retry_after_ms: None }
    }

    /// A fault in what the user gave us.
    pub(crate) fn bad_input(code: &str, message: impl Display) -> Self {
        Self::new(Exit::BadInput, code, message)
    }

    /// A file that could not be read. Supervisors restart no daemon after [`Exit::BadInput`], so that
    /// status is only for a `cause` that will last.
    pub(crate) fn unreadable(code: &str, cause: &io::Error, message: impl Display) -> Self {
        Self::new(
            if is_machine_fault(cause) { Exit::Failed } else { Exit::BadInput },
            code,
            message,
        )
    }

    /// A backend could not give a verdict, which says nothing about any proof.
    pub(crate) fn bad_backend(system: SystemName, reason: impl Display) -> Self {
        let message = format!("cannot use the backend for {system}: {reason}");
        Self::bad_input("bad_backend", message)
    }

    /// For a command whose request has applied, so that it must not say that nothing changed.
    pub(crate) fn once_applied(self) -> Self {
        match self.exit {
            Exit::Refused if self.code == ErrorCode::Abandoned.as_str() => {
                Self { exit: Exit::Abandoned, ..self }
            }
            Exit::BadInput | Exit::Refused => Self { exit: Exit::Unreachable, ..self },
            _ => self,
        }
    }

    /// Adds what the user must know if a command got no final answer.
    pub(crate) fn if_unanswered(self, advice: &str) -> Self {
        if matches!(self.exit, Exit::Unreachable) { self.advising(advice) } else { self }
    }

    /// Adds a line of `advice` to a failure that has this `code`.
    pub(crate) fn if_code(self, code: &str, advice: &str) -> Self {
        if self.code == code { self.advising(advice) } else { self }
    }

    /// Adds a line of `advice`.
    pub(crate) fn advising(self, advice: &str) -> Self {
        Self { message: format!("{}\n{advice}", self.message), ..self }
    }
}

impl From<anyhow::Error> for Failure {
    fn from(error: anyhow::Error) -> Self {
        Self::new(Exit::Failed, "failed", error)
    }
}

impl From<coppice_client::Error> for Failure {
    fn from(error: coppice_client::Error) -> Self {
        use coppice_client::Error;
        let exit = match error {
            Error::Api(_) | Error::StartNeeded { .. } => Exit::Refused,
            Error::Unreachable { .. } | Error::Unsettled(_) => Exit::Unreachable,
            Error::BadUrl(..) | Error::BadBackend { .. } => Exit::BadInput,
            Error::BadProof { .. } | Error::ProfileChanged { .. } => Exit::Failed,
        };
        let failure =
            Self { retry_after_ms: error.retry_after(), ..Self::new(exit, error.code(), &error) };
        let remedy = REMEDIES.iter().find(|(code, _)| error.is(*code));
        remedy.into_iter().fold(failure, |failure, (_, remedy)| failure.advising(remedy))
    }
}

impl From<coppice_ethereum::Error> for Failure {
    fn from(error: coppice_ethereum::Error) -> Self {
        use coppice_ethereum::Error;
        let exit = match error {
            Error::Unreachable(_) | Error::Node(_) | Error::InDoubt(_) => Exit::Unreachable,
            Error::WrongChain { .. } | Error::NoContract(_) | Error::WrongContract(_) => {
                Exit::BadInput
            }
            Error::Reverted(_)
            | Error::Refused(_)
            | Error::NonceUsed(_)
            | Error::Twin { .. }
            | Error::NoEther { .. } => Exit::Refused,
            Error::FalseSheet(..) => Exit::Failed,
        };
        Self::new(exit, error.code(), error)
    }
}

impl From<coppice_relay::Error> for Failure {
    fn from(error: coppice_relay::Error) -> Self {
        match error {
            coppice_relay::Error::Ethereum(error) => error.into(),
            coppice_relay::Error::Network(error) => error.into(),
            coppice_relay::Error::Mismatch(why) => {
                Self::new(Exit::Refused, "contract_refuses", why)
            }
        }
    }
}

impl From<QuotedRefusal> for Failure {
    fn from(QuotedRefusal { code, message, retry_after }: QuotedRefusal) -> Self {
        let remedy = REMEDIES.iter().find(|&&(refusal, _)| <&str>::from(refusal) == code);
        let failure =
            Self { retry_after_ms: retry_after, ..Self::new(Exit::Refused, code, message) };
        remedy.into_iter().fold(failure, |failure, (_, remedy)| failure.advising(remedy))
    }
}

/// The network's advice suits a client in any language, so it names no command. These do.
const REMEDIES: [(RefusalCode, &str); 5] = [
    (RefusalCode::NoFaucet, "If its money is a token, `coppice wallet deposit` brings some in."),
    (
        RefusalCode::InsufficientFunds,
        "Try `coppice wallet faucet` or `deposit`, or have money sent to your `coppice wallet address`.",
    ),
    (RefusalCode::InsufficientStake, "`coppice stake deposit` adds some, out of your balance."),
    (RefusalCode::NotUnbonded, "Run `coppice stake unbond`, then `coppice stake withdraw --wait`."),
    (RefusalCode::UnknownRollup, "`coppice rollup list` shows those that there are."),
];

impl From<KeystoreError> for Failure {
    fn from(error: KeystoreError) -> Self {
        let code = match &error {
            KeystoreError::WrongPassword(_) => "wrong_password",
            KeystoreError::Exists(_) => "wallet_exists",
            KeystoreError::Invalid(..) => "bad_keystore",
            KeystoreError::Io(_, cause) => return Self::unreadable("bad_keystore", cause, &error),
        };
        Self::bad_input(code, error)
    }
}

impl From<GenesisFileError> for Failure {
    fn from(error: GenesisFileError) -> Self {
        match &error {
            GenesisFileError::Io(_, cause) => Self::unreadable("bad_genesis", cause, &error),
            GenesisFileError::Invalid(_) => Self::bad_input("bad_genesis", error),
        }
    }
}

impl From<UnlistedBackend> for Failure {
    fn from(error: UnlistedBackend) -> Self {
        Self::bad_input("bad_backend", error)
    }
}

impl From<DaemonError> for Failure {
    fn from(error: DaemonError) -> Self {
        match error {
            DaemonError::Refused(refusal) => refusal.into(),
            DaemonError::HotKeyCannotStake => Self::bad_input("owner_only", error),
            DaemonError::Interrupted { left_open, .. } => {
                let advice = if left_open > 0 { "; start again before those expire" } else { "" };
                Self::new(Exit::Failed, "interrupted", format!("{error}{advice}"))
            }
            DaemonError::Unanswered => Self::new(Exit::Failed, "interrupted", error),
            DaemonError::NameTaken => Self::bad_input(
                "machine_in_use",
                format!("{error}; give each its own with --machine"),
            ),
        }
    }
}

impl From<ConfigError> for Failure {
    fn from(error: ConfigError) -> Self {
        match &error {
            ConfigError::Unreadable { error: cause, .. } => {
                Self::unreadable("bad_config", cause, &error)
            }
            ConfigError::Invalid { .. } => Self::bad_input("bad_config", error),
        }
    }
}

impl From<NodeError> for Failure {
    fn from(error: NodeError) -> Self {
        match error {
            NodeError::Genesis(error) => error.into(),
            NodeError::NotCoordinator(_) => Self::bad_input("not_coordinator", error),
            _ if error.is_bad_input() => Self::bad_input("bad_config", error),
            _ => Self::new(Exit::Failed, "node_failed", error),
        }
    }
}

impl From<BackupError> for Failure {
    fn from(error: BackupError) -> Self {
        match error {
            BackupError::Node(error) => error.into(),
            BackupError::Config(error) => error.into(),
            BackupError::Keystore(error) => error.into(),
            BackupError::Io { ref cause, .. } => Self::unreadable("bad_file", cause, &error),
            BackupError::Unsound { .. } => Self::bad_input("bad_backup", error),
            BackupError::Misplaced { .. } | BackupError::Stream(_) => {
                Self::bad_input("wrong_place", error)
            }
            BackupError::NoRoom(_) => Self::new(Exit::Failed, "bad_file", error),
            BackupError::NoData(_) | BackupError::CatchingUp | BackupError::Incomplete(_) => {
                Self::new(Exit::Failed, "not_whole", error)
            }
        }
    }
}

impl From<WorkerError> for Failure {
    fn from(error: WorkerError) -> Self {
        match error {
            WorkerError::Genesis(error) => error.into(),
            WorkerError::Unreadable { ref cause, .. } => {
                Self::unreadable("bad_config", cause, &error)
            }
            WorkerError::Undrained => Self::new(Exit::Failed, "not_drained", error),
            _ if error.is_bad_input() => Self::bad_input("bad_config", error),
            _ => Self::new(Exit::Failed, "worker_failed", error),
        }
    }
}

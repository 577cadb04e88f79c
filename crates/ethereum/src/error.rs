//! Why a chain could not be read or written.

use coppice_market::SheetFlaw;
use coppice_proof::Address;

/// Each message names the cause, and none holds a URL's secret.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The node gave no answer. Asking again may help.
    #[error("the Ethereum node does not answer: {0}")]
    Unreachable(String),
    /// The node answered with an error, or with something that cannot be so. Asking again may help.
    #[error("the Ethereum node failed: {0}")]
    Node(String),
    /// The node follows another chain.
    #[error(
        "the Ethereum node is on chain {found}, and not on chain {expected}; name another node"
    )]
    WrongChain {
        /// The id that was asked for.
        expected: u64,
        /// The node's.
        found: u64,
    },
    /// The address has no code at that block.
    #[error("there is no contract at {0} on this chain")]
    NoContract(Address),
    /// The contract at an address is of another kind, or has other parameters.
    #[error("{0}")]
    WrongContract(String),
    /// A contract would refuse the call, so it was not sent.
    #[error("the contract refuses: {0}")]
    Reverted(String),
    /// What was asked for cannot be done, and was not sent.
    #[error("{0}")]
    Refused(String),
    /// A finalized block has used the only nonce under which the transaction was signed, and it did not succeed.
    #[error("the transaction under nonce {0} was another, or failed")]
    NonceUsed(u64),
    /// Another run has made an equal deposit under the nonce that this one was signed under.
    #[error(
        "another run from this wallet has just made an equal deposit, number {deposit}, under nonce {nonce}. \
         Repeat this one only if you want both"
    )]
    Twin {
        /// The nonce of both.
        nonce: u64,
        /// The number of the other.
        deposit: u64,
    },
    /// A transaction was sent, and what became of it is not known.
    #[error("{0}")]
    InDoubt(String),
    /// The sender cannot pay for the transaction.
    #[error("{sender} has {balance} ether, and needs {needed} for gas; send it some")]
    NoEther {
        /// Who would pay.
        sender: Address,
        /// What it has.
        balance: String,
        /// What the transaction may cost at today's fees.
        needed: String,
    },
    /// A posted sheet's holdings cannot be rebuilt.
    #[error("balance sheet {0}: {1}")]
    FalseSheet(u64, SheetFlaw),
}

impl Error {
    /// Whether it is the node's, and so may pass by itself.
    pub fn is_transient(&self) -> bool {
        matches!(self, Self::Unreachable(_) | Self::Node(_))
    }

    /// A stable name in snake case, for scripts.
    pub fn code(&self) -> &'static str {
        match self {
            Self::Unreachable(_) | Self::Node(_) | Self::InDoubt(_) => "ethereum_unreachable",
            Self::WrongChain { .. } => "wrong_chain",
            Self::NoContract(_) => "no_contract",
            Self::WrongContract(_) => "wrong_contract",
            Self::Reverted(_) | Self::Refused(_) => "contract_refuses",
            Self::NonceUsed(_) | Self::Twin { .. } => "nonce_used",
            Self::NoEther { .. } => "no_ether",
            Self::FalseSheet(..) => "false_sheet",
        }
    }
}

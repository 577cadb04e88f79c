//! Why a step did not get on.

/// Every one of these can end without a restart.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The chain's.
    #[error(transparent)]
    Ethereum(#[from] coppice_ethereum::Error),
    /// The network's.
    #[error(transparent)]
    Network(#[from] coppice_client::Error),
    /// The contract would not take what the network has signed.
    #[error("{0}")]
    Mismatch(String),
}

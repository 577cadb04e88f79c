//! Outlasting an outage.

use coppice_client::Error;

/// Repeats `call` until the network has answered it.
///
/// The lease clock stands still while the market is down, so a proof is worth delivering however
/// long that takes. The client paces the attempts.
pub async fn until_answered<T, Call>(mut call: impl FnMut() -> Call) -> Result<T, Error>
where
    Call: Future<Output = Result<T, Error>>,
{
    loop {
        match call().await {
            Err(error @ Error::Unreachable { .. }) => tracing::warn!(%error, "still trying"),
            answer => return answer,
        }
    }
}

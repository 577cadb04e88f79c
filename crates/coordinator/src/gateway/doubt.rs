//! A refusal stands only if the coordinators have made no copy of the request that could still apply.

use coppice_market::{Receipt, RefusalCode};
use coppice_protocol::{ApiError, ErrorCode};

/// A client knows of its own copies of a request, but not of those that the coordinators make. So if it `has_copies`,
/// a refusal becomes the answer of a call that has timed out. The next try is screened, and then has none.
pub(super) fn unless_in_doubt(
    answer: Result<Receipt, ApiError>,
    has_copies: bool,
) -> Result<Receipt, ApiError> {
    answer.map_err(|error| match error.code {
        // No copy has other bytes, and nothing but the log finds this out.
        ErrorCode::Refused(RefusalCode::EmptyBatch) => error,
        ErrorCode::Refused(_) if has_copies => ApiError::unavailable(format!(
            "one copy of the request was refused, and another may yet apply: {}",
            error.message
        )),
        _ => error,
    })
}

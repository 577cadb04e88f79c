//! Which releases work together: those whose minor numbers differ by at most one.
//!
//! A client states its release in the header `user-agent`, and each end of a worker's link in its
//! heartbeats. A client that states none, such as a browser or curl, is served.

use semver::Version;
use tonic::codegen::http::HeaderMap;
use tonic::codegen::http::header::USER_AGENT;

use crate::{ApiError, ErrorCode};

/// How this program states its release.
pub const STATEMENT: &str = concat!("coppice/", env!("CARGO_PKG_VERSION"));
const PRODUCT: &str = "coppice/";

/// Refuses a call whose `headers` state a release that does not work with this one.
pub fn check_caller(headers: &HeaderMap) -> Result<(), ApiError> {
    check(headers.get(USER_AGENT).map_or(&[], |it| it.as_bytes()))
}

/// The same as [`check_caller`] for a `statement`, in which other products may be named too.
pub fn check(statement: &[u8]) -> Result<(), ApiError> {
    check_beside(env!("CARGO_PKG_VERSION"), &String::from_utf8_lossy(statement))
}

fn check_beside(own: &str, statement: &str) -> Result<(), ApiError> {
    let stated = statement.split_whitespace().find_map(|it| it.strip_prefix(PRODUCT));
    let stated = stated.unwrap_or(own);
    let own = Version::parse(own).expect("cargo has checked the package's version");
    let refusal = match Version::parse(stated) {
        Ok(other) if other.major == own.major && other.minor.abs_diff(own.minor) <= 1 => {
            return Ok(());
        }
        Ok(other) => format!(
            "releases {other} and {own} do not work together, since they are more than one release \
             apart; upgrade the program that has {}",
            (&other).min(&own)
        ),
        Err(_) => format!("the stated release is no version; state it as in `{STATEMENT}`"),
    };
    Err(ApiError::new(ErrorCode::Unsupported, refusal))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neighbouring_releases_work_together() {
        for statement in ["coppice/0.3.0", "coppice/0.4.7+1a2b tonic/0.14.2", "x/9 coppice/0.5.1"] {
            assert_eq!(check_beside("0.4.0", statement), Ok(()));
        }
    }

    #[test]
    fn a_refusal_names_the_program_to_upgrade() {
        for (other, older) in [("0.2.1", "0.2.1"), ("0.6.0", "0.4.0"), ("1.4.0", "0.4.0")] {
            let refusal =
                check_beside("0.4.0", &format!("coppice/{other} tonic/0.14")).unwrap_err();
            assert!(refusal.is(ErrorCode::Unsupported) && !refusal.retryable);
            assert!(refusal.message.ends_with(&format!("upgrade the program that has {older}")));
        }
    }

    #[test]
    fn a_program_that_states_no_release_is_served() {
        for statement in ["", "tonic/0.14.2", "not-coppice/0.9.0"] {
            assert_eq!(check_beside("0.4.0", statement), Ok(()));
            assert_eq!(check_beside("0.5.0", statement), Ok(()));
        }
    }

    #[test]
    fn a_statement_that_is_no_version_is_refused() {
        for statement in ["coppice/", "coppice/4", "coppice/latest"] {
            assert!(check_beside("0.4.0", statement).unwrap_err().message.contains("no version"));
        }
    }
}

//! Where an Ethereum node answers.

use std::fmt;
use std::str::FromStr;

use reqwest::Url;
use serde::{Deserialize, Serialize};

/// The URL of a node's JSON-RPC. Providers put a key in its path, query or password, so `Display`
/// and `Debug` show only its scheme, host and port.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct NodeUrl(pub(crate) Url);

/// It leaves the text out, which may hold a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("an Ethereum node's URL looks like http://127.0.0.1:8545 or https://host/path")]
pub struct InvalidUrl;

impl NodeUrl {
    /// A `text` without the parts of the URL that may be a key. Shorter ones, such as `v2`, are none.
    pub(crate) fn redact(&self, text: &str) -> String {
        const SHORTEST_KEY: usize = 6;
        let Self(url) = self;
        let parts =
            [url.username(), url.password().unwrap_or(""), url.path(), url.query().unwrap_or("")];
        let words = parts.into_iter().flat_map(|it| it.split(['/', '&', '=']));
        let keys = words.filter(|it| it.len() >= SHORTEST_KEY);
        keys.fold(text.into(), |text, key| text.replace(key, "***"))
    }
}

impl FromStr for NodeUrl {
    type Err = InvalidUrl;

    fn from_str(text: &str) -> Result<Self, InvalidUrl> {
        let url = Url::parse(text).ok().filter(|it| matches!(it.scheme(), "http" | "https"));
        url.map(Self).ok_or(InvalidUrl)
    }
}

impl TryFrom<String> for NodeUrl {
    type Error = InvalidUrl;

    fn try_from(text: String) -> Result<Self, InvalidUrl> {
        text.parse()
    }
}

/// The whole URL, with its secret.
impl From<NodeUrl> for String {
    fn from(url: NodeUrl) -> String {
        url.0.into()
    }
}

impl fmt::Display for NodeUrl {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&self.0.origin().ascii_serialization())
    }
}

impl fmt::Debug for NodeUrl {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_origin_is_shown() {
        let url: NodeUrl = "https://me:secret@localhost:8545/v2/secret?key=secret".parse().unwrap();
        assert_eq!(format!("{url} {url:?}"), "https://localhost:8545 https://localhost:8545");
    }

    #[test]
    fn other_schemes_are_refused() {
        for text in ["ws://localhost:8546", "localhost:8545", ""] {
            assert_eq!(text.parse::<NodeUrl>(), Err(InvalidUrl));
        }
    }
}

//! Where a client reaches a coordinator, and how it will know that it has.

use std::fmt;
use std::net::IpAddr;
use std::str::FromStr;

use coppice_proof::{Address, BatchId, InvalidAddress};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use tonic::codegen::http::Uri;

use crate::Member;

const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'_');

/// A coordinator's URL. Without a scheme it is taken to be `https`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RpcUrl {
    /// What protects the connection.
    pub security: Security,
    /// `host:port`.
    pub place: String,
}

/// What a URL's scheme and user name ask for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Security {
    /// `https://ADDRESS@host:port`: TLS, with a certificate that this address's key vouches for.
    Holder(Address),
    /// `https://host:port`: TLS, with a certificate that an authority issued for the host.
    Authority,
    /// `http://host:port`: nothing. A coordinator serves this only to its own machine.
    Cleartext,
}

/// The text given is not a coordinator's URL.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum InvalidUrl {
    /// It has none of the forms of [`Security`].
    #[error("write it as https://host:port or https://ADDRESS@host:port")]
    Form,
    /// The part before its `@` is not an address.
    #[error("before the @, {0}")]
    Holder(InvalidAddress),
}

impl RpcUrl {
    /// The URL of a valid `member`, with its address in it, so that no authority is needed.
    pub fn of(member: &Member) -> RpcUrl {
        let mut url: RpcUrl = member.rpc_url.parse().expect("a member's URL has been checked");
        if url.security == Security::Authority {
            url.security = Security::Holder(member.address);
        }
        url
    }

    /// Whether this leads to `member`, though it may ask for other protection.
    pub fn reaches(&self, member: &RpcUrl) -> bool {
        let names_both =
            matches!((self.security, member.security), (Security::Holder(_), Security::Holder(_)));
        self.place == member.place && (!names_both || self.security == member.security)
    }

    /// The host's name or address, without the brackets of IPv6.
    pub fn host(&self) -> &str {
        let host = self.place.rsplit_once(':').map_or(&*self.place, |(host, _)| host);
        host.trim_matches(['[', ']'])
    }

    /// Where a browser finds this coordinator's explorer. It would refuse a coordinator's own
    /// certificate, so it is sent over TLS only where an authority's is expected.
    pub fn explorer(&self) -> String {
        let has_authority = self.security == Security::Authority && !self.is_loopback();
        format!("{}://{}/", if has_authority { "https" } else { "http" }, self.place)
    }

    /// The explorer's page for a batch.
    pub fn explorer_of(&self, BatchId { rollup, sequence, epoch }: BatchId) -> String {
        let rollup = utf8_percent_encode(rollup.as_str(), ESCAPED);
        let epoch = if epoch.is_first() { String::new() } else { format!("@{epoch}") };
        format!("{}#/batch/{rollup}/{sequence}{epoch}", self.explorer())
    }

    /// Whether the host is this machine, so that nobody can be in between.
    pub fn is_loopback(&self) -> bool {
        self.host() == "localhost" || self.host().parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
    }
}

impl FromStr for RpcUrl {
    type Err = InvalidUrl;

    fn from_str(text: &str) -> Result<RpcUrl, InvalidUrl> {
        let text = text.trim().trim_end_matches('/');
        let (scheme, rest) = text.split_once("://").unwrap_or(("https", text));
        let (security, place) = match (scheme, rest.split_once('@')) {
            ("https", Some((holder, place))) => {
                (Security::Holder(holder.parse().map_err(InvalidUrl::Holder)?), place)
            }
            ("https", None) => (Security::Authority, rest),
            ("http", None) => (Security::Cleartext, rest),
            _ => return Err(InvalidUrl::Form),
        };
        let uri: Uri = format!("http://{place}").parse().or(Err(InvalidUrl::Form))?;
        match (uri.host(), uri.port_u16()) {
            (Some(host), Some(port)) if !host.is_empty() && place == format!("{host}:{port}") => {
                Ok(RpcUrl { security, place: place.into() })
            }
            _ => Err(InvalidUrl::Form),
        }
    }
}

impl fmt::Display for RpcUrl {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.security {
            Security::Holder(holder) => write!(formatter, "https://{holder}@{}", self.place),
            Security::Authority => write!(formatter, "https://{}", self.place),
            Security::Cleartext => write!(formatter, "http://{}", self.place),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_url_is_written_as_it_was_read() {
        let pinned = format!("https://{}@oak:7400", Address::from([7; 20]));
        for text in [&pinned, "https://[::1]:443", "http://localhost:7400"] {
            assert_eq!(text.parse::<RpcUrl>().unwrap().to_string(), text);
        }
        assert_eq!("oak:1/".parse::<RpcUrl>().unwrap().to_string(), "https://oak:1");
        for text in ["", "oak", ":1", "ftp://oak:1", "https://oak:1/path"] {
            assert_eq!(text.parse::<RpcUrl>(), Err(InvalidUrl::Form), "{text}");
        }
        let refusal = |holder| format!("https://{holder}@oak:1").parse::<RpcUrl>().unwrap_err();
        assert_eq!(refusal("me"), InvalidUrl::Holder(InvalidAddress::Malformed));
        let mistyped = "0x5aAeb6053F3E94C9b9A09f33669435E7Ef1BeAe1";
        assert_eq!(refusal(mistyped), InvalidUrl::Holder(InvalidAddress::BadChecksum));
    }
}

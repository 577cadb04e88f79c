//! The gRPC header by which a client and a coordinator compare their histories.
//!
//! A network that was restored from backups has lost writes, and gives their positions to others. So
//! every answer names the [`Head`] of its coordinator's history, a request names the [`Heads`] that its
//! client has seen, and a coordinator whose history lacks those refuses the request unread.

use std::fmt;
use std::str::FromStr;

use coppice_proof::Digest;

use crate::{ApiError, Malformed, Wire};

/// In a request, up to [`MOST_DEMANDED`] sets of [`Heads`] with commas between. In an answer, a [`Report`].
pub const NAME: &str = "coppice-history";
/// It bounds what one request makes a coordinator look up.
pub const MOST_DEMANDED: usize = 4;
/// So many fit in the name of a file. They are a majority of the largest network.
const MOST_HEADS: usize = 7;

/// Stands for all of history up to one of its pages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Head {
    /// The page's number.
    pub position: u64,
    /// The start of its digest. Nobody gains by a collision, since a liar can claim to have any head.
    digest: u64,
}

impl Head {
    /// The head at the page with this `position` and `digest`.
    pub fn new(position: u64, digest: Digest) -> Self {
        let start = digest.0.first_chunk().expect("a digest is longer");
        Self { position, digest: u64::from_be_bytes(*start) }
    }
}

impl fmt::Display for Head {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:x}-{:016x}", self.position, self.digest)
    }
}

impl FromStr for Head {
    type Err = Malformed;

    fn from_str(text: &str) -> Result<Self, Malformed> {
        let (position, digest) = text.split_once('-').ok_or_else(malformed)?;
        Ok(Self { position: hexadecimal(position)?, digest: hexadecimal(digest)? })
    }
}

impl Wire<String> for Head {
    fn to_wire(self) -> String {
        self.to_string()
    }

    fn from_wire(wire: String) -> Result<Self, Malformed> {
        wire.parse()
    }
}

/// The heads that a majority named with one answer, the earliest first.
///
/// A busy network's heads differ, and a liar's may be false. But one is an honest member's, and covers
/// that answer. So a sound network has *at least one* of them, and one that has lost the answer has none.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Heads(Vec<Head>);

impl Heads {
    /// Nothing if there are no `heads`.
    pub fn new(mut heads: Vec<Head>) -> Option<Self> {
        heads.sort();
        heads.dedup();
        heads.truncate(MOST_HEADS);
        (!heads.is_empty()).then_some(Self(heads))
    }

    /// The earliest first.
    pub fn iter(&self) -> impl Iterator<Item = Head> {
        self.0.iter().copied()
    }

    /// The earliest's position.
    pub fn start(&self) -> u64 {
        self.0[0].position
    }

    /// The latest's position.
    pub fn end(&self) -> u64 {
        self.0[self.0.len() - 1].position
    }
}

impl fmt::Display for Heads {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&Vec::from_iter(self.iter().map(|it| it.to_string())).join("+"))
    }
}

impl FromStr for Heads {
    type Err = Malformed;

    fn from_str(text: &str) -> Result<Self, Malformed> {
        // A further head is left in the last piece, and spoils it.
        let heads = text.splitn(MOST_HEADS, '+').map(str::parse).collect::<Result<_, _>>()?;
        Self::new(heads).ok_or_else(malformed)
    }
}

/// The header of a request that demands one head of each set.
pub fn demanding<'a>(sets: impl IntoIterator<Item = &'a Heads>) -> String {
    Vec::from_iter(sets.into_iter().map(Heads::to_string)).join(",")
}

/// Reads the header of a request.
pub fn demanded(header: &str) -> Result<Vec<Heads>, Malformed> {
    header.splitn(MOST_DEMANDED, ',').map(str::parse).collect()
}

/// What an answer says of its coordinator's history.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Report {
    /// It covers all that the answer shows, unless the answer is a stream.
    pub head: Head,
    /// The latest [start](Heads::start) of a demanded set that the coordinator could not look up,
    /// because those pages are under repair or in a store that is out.
    pub unchecked: Option<u64>,
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.head.fmt(formatter)?;
        self.unchecked.map_or(Ok(()), |position| write!(formatter, ";{position:x}"))
    }
}

impl FromStr for Report {
    type Err = Malformed;

    fn from_str(text: &str) -> Result<Self, Malformed> {
        Ok(match text.split_once(';') {
            Some((head, start)) => {
                Self { head: head.parse()?, unchecked: Some(hexadecimal(start)?) }
            }
            None => Self { head: text.parse()?, unchecked: None },
        })
    }
}

/// What a coordinator answers whose history lacks a demanded set.
pub fn refusal() -> ApiError {
    ApiError::unavailable(
        "this coordinator lacks writes that a majority has shown to the client, so it was restored \
         from a backup. Only if the coordinators have announced a rollback, run \
         `coppice coordinator accept-rollback`",
    )
}

fn hexadecimal(text: &str) -> Result<u64, Malformed> {
    let is_plain = text.bytes().all(|byte| byte.is_ascii_hexdigit());
    u64::from_str_radix(text, 16).ok().filter(|_| is_plain).ok_or_else(malformed)
}

fn malformed() -> Malformed {
    Malformed::new(format!(
        "{NAME} takes up to {MOST_DEMANDED} sets of up to {MOST_HEADS} heads, each as POSITION-DIGEST"
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_longest_demand_is_read_as_it_was_written_and_a_longer_one_is_refused() {
        let head = |number: u8| Head::new(u64::MAX - u64::from(number), Digest::of(&[number]));
        let heads = Heads::new((0..9).map(head).collect()).unwrap();
        let sets = vec![heads.clone(); MOST_DEMANDED];
        assert_eq!(demanded(&demanding(&sets)), Ok(sets.clone()));
        for header in [format!("{},{heads}", demanding(&sets)), format!("{heads}+{}", head(9))] {
            assert_eq!(demanded(&header), Err(malformed()));
        }
    }
}

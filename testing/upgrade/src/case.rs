//! The names of the cases, and the releases that each goes through.

/// The release under test.
pub(crate) const LATEST: &str = env!("CARGO_PKG_VERSION");
/// The release whose state it migrates.
pub(crate) const PREVIOUS: &str = "0.4.1";

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub(crate) enum Case {
    /// Every feature is in use. The nodes are upgraded in turn, and one goes back. Afterwards some
    /// lose their disks
    Rolling,
    /// All are killed, and one stays down until long after the switch
    Killed,
    /// Two switch before two others have heard of it, and the fifth is down
    Split,
    /// All are killed in the middle of the hand-over
    Crashed,
    /// One node with no peers and no load crashes at each point of the hand-over
    Lone,
    /// Two of three move after the switch, and all get their disks from before it
    Moved,
    /// A lease is open, and another in doubt, while nodes are down or have lost their disks
    Doubts,
    /// A daemon, a worker, a relay and a watcher of the previous release serve a network with a bridge.
    /// A cash-out waits, and a span is being made good
    Bridged,
    /// An amendment turns spans on in a network that 0.3.0 founded. It needs --every-release
    Spans,
    /// As `rolling`, on a network that 0.1.0 founded. It needs --every-release
    FromFirst,
    /// As `rolling`, on a network that 0.2.0 founded. It needs --every-release
    FromSecond,
    /// As `rolling`, on a network that 0.3.0 founded. It needs --every-release
    FromThird,
    /// As `rolling`, on a network that 0.4.0 founded. It needs --every-release
    FromFourth,
    /// Under 0.1.0 a rewind is abandoned, and a hot key is revoked. It needs --every-release
    Inherited,
    #[value(skip)]
    Benchmark,
}

impl Case {
    /// The release that founds the network.
    pub(crate) fn founder(self) -> &'static str {
        match self {
            Self::FromFirst | Self::Inherited => "0.1.0",
            Self::FromSecond => "0.2.0",
            Self::FromThird | Self::Spans => "0.3.0",
            Self::FromFourth => "0.4.0",
            _ => PREVIOUS,
        }
    }

    /// The releases that the nodes run in turn, from the latest program's start until its own switch.
    pub(crate) fn earlier_releases(self) -> &'static [&'static str] {
        match self {
            Self::FromFirst | Self::Inherited => &["0.1.1", "0.2.1", "0.3.0", PREVIOUS],
            Self::FromSecond => &["0.2.1", "0.3.0", PREVIOUS],
            Self::FromThird | Self::Spans => &["0.3.0", PREVIOUS],
            _ => &[PREVIOUS],
        }
    }
}

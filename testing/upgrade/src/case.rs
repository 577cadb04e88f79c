//! The names of the cases, and the releases that each goes through.

/// The release under test.
pub(crate) const LATEST: &str = env!("CARGO_PKG_VERSION");

/// The releases around one switch.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Leg {
    /// It founds the network, and the users keep it.
    pub(crate) founder: &'static str,
    /// It runs the founder's directories, and hands them over.
    pub(crate) carrier: &'static str,
    /// It runs after the switch.
    pub(crate) next: &'static str,
}

pub(crate) const FIRST_LEG: Leg =
    Leg { founder: "0.1.0", carrier: "0.1.1", next: LAST_LEG.carrier };
pub(crate) const LAST_LEG: Leg = Leg { founder: "0.2.0", carrier: "0.2.1", next: LATEST };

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
    /// One node that an entry of its log has stopped for good comes back, and upgrades
    Stopped,
    /// Three nodes of the first release lack a proof, and can end no change of members
    Damaged,
    /// Two of three move after the switch, and all get their disks from before it
    Moved,
    /// Leases are open, and others in doubt, while a node of three is down or has lost its disk
    Doubts,
    /// Other accounts use later features, beside users of the first release
    Strangers,
    /// A rewind is abandoned, and a hot key is revoked, under the first release
    Inherited,
    /// As `rolling`, from the first release and through every switch
    RollingFromFirst,
    /// As `killed`, from the first release and through every switch
    KilledFromFirst,
    /// As `split`, at the first release's switch, and then through the others
    SplitFromFirst,
    /// As `crashed`, at the first release's switch, and then through the others
    CrashedFromFirst,
    /// As `doubts`, at the first release's switch
    DoubtsFromFirst,
    /// As `lone`, at the first release's switch
    LoneFromFirst,
    #[value(skip)]
    Benchmark,
}

impl Case {
    /// The one that it begins with.
    pub(crate) fn leg(self) -> Leg {
        match self {
            Self::Damaged
            | Self::Strangers
            | Self::RollingFromFirst
            | Self::KilledFromFirst
            | Self::SplitFromFirst
            | Self::CrashedFromFirst
            | Self::DoubtsFromFirst
            | Self::LoneFromFirst
            | Self::Inherited => FIRST_LEG,
            _ => LAST_LEG,
        }
    }
}

//! The names of the cases.

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub(crate) enum Case {
    /// The nodes are upgraded in turn, and one goes back. Afterwards some lose their disks
    Rolling,
    /// All are killed, and one stays down until long after the switch
    Killed,
    /// Two switch before two others have heard of it, and the fifth is down
    Split,
    /// All are killed in the middle of the hand-over
    Crashed,
    /// One node with no peers and no load crashes at each point of the hand-over
    Lone,
    #[value(skip)]
    Benchmark,
}

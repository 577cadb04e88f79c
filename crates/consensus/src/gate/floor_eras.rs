//! The eras under which a node learnt its floor.

use crate::Eras;

/// The eras for which a node's floor holds.
#[derive(Default)]
pub(crate) enum FloorEras {
    /// The node is not catching up.
    #[default]
    NoFloor,
    Learnt(Eras),
    /// The eras have changed. Even if they change back, the node has given up its incarnation.
    GivenUp,
}

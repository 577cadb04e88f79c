//! Which coordinators keep a blob of open work.

/// How many copies a blob has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Copies {
    /// The blob cannot be made again, so every coordinator keeps it.
    Everywhere,
    /// The copies of a majority are enough.
    Majority,
}

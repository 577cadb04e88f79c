//! Where a tree is cut, so that the fleet's usual server takes a piece whole.
//!
//! ```text
//!   levels 9 to 10     a crown over what is left
//!   levels 5 to 8      crowns with rows of 8 merges
//!   levels 0 to 4      subtrees of 16 leaves, for servers of 8 slots
//! ```
//!
//! No span ends in the middle of a *tier* that it did not start in. So whatever mix of spans and single jobs proves a
//! tier, the next one starts with whole rows.

/// The tiers of one tree.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Tiers {
    /// The top level of the lowest tier.
    pub first: u8,
    /// How many levels each other tier has.
    pub levels: u8,
    pub depth: u8,
    /// Whether a job can count on a span: most of the fleet's slots are servers', they have got spans of this batch, and its merges are short.
    pub is_usual: bool,
}

/// What the fleet's machines are like. A machine's *size* is the logarithm of the slots that a span may
/// have there, rounded down. A *server* has a size above 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Sizes {
    /// The size of the server that has the servers' middle slot.
    pub usual: u8,
    /// The slots of the machines that are smaller than that.
    pub small_slots: u64,
    /// The slots of the machines that are no servers.
    pub single_slots: u64,
    pub are_most_servers: bool,
}

impl Sizes {
    /// From the `slots` of each size, in rising order. There are none without a server.
    pub(crate) fn of(slots: impl Iterator<Item = (u8, u64)> + Clone) -> Option<Sizes> {
        let below = |size| slots.clone().take_while(|it| it.0 < size).map(|it| it.1).sum::<u64>();
        let (single, all) = (below(1), below(u8::MAX));
        let is_middle = |&(size, own): &_| size > 0 && 2 * (below(size) + own) > all + single;
        let usual = slots.clone().find(is_middle)?.0;
        Some(Sizes {
            usual,
            small_slots: below(usual),
            single_slots: single,
            are_most_servers: 2 * single <= all,
        })
    }
}

impl Tiers {
    /// A tight batch has a slot for each leaf. Any other has two leaves for a slot, which would otherwise idle during the merges.
    pub(crate) fn new(sizes: Sizes, depth: u8, max_height: u8, is_tight: bool) -> Tiers {
        let first = (sizes.usual + u8::from(!is_tight)).min(max_height);
        let levels = sizes.usual.min(max_height) + 1;
        Tiers { first, levels, depth, is_usual: sizes.are_most_servers }
    }

    /// How many tiers lie below the one that has this `level`.
    fn below(self, level: u8) -> u8 {
        level.saturating_sub(self.first).div_ceil(self.levels)
    }

    /// How many lie above it.
    pub(crate) fn above(self, level: u8) -> u8 {
        self.below(self.depth) - self.below(level)
    }

    /// The top level of the tier that has this `level`.
    pub(crate) fn top(self, level: u8) -> u8 {
        (self.first + self.below(level) * self.levels).min(self.depth)
    }

    /// The highest top of a span with its row at this `level`. A crown may take the next tier along, if two waves do its row.
    pub(crate) fn highest_top(self, level: u8) -> u8 {
        let (own, next) = (self.top(level), self.top(self.top(level) + 1));
        if level > 0 && next - level <= self.levels { next } else { own }
    }

    /// Whether a span may go from a `row` at one level to a `top` at another.
    pub(crate) fn allows(self, row: u8, top: u8) -> bool {
        top <= self.top(row) || top == self.highest_top(row)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sizes(slots: &[(u8, u64)]) -> Option<Sizes> {
        Sizes::of(slots.iter().copied())
    }

    #[test]
    fn the_usual_server_is_found_by_slots_and_among_servers_alone() {
        assert_eq!(sizes(&[(0, 600)]), None);
        let mixed = sizes(&[(0, 480), (1, 40), (3, 2_400), (4, 1_920)]);
        assert_eq!(
            mixed,
            Some(Sizes { usual: 3, small_slots: 520, single_slots: 480, are_most_servers: true })
        );
        let few = sizes(&[(0, 600), (3, 8)]);
        assert_eq!(
            few,
            Some(Sizes { usual: 3, small_slots: 600, single_slots: 600, are_most_servers: false })
        );
    }

    #[test]
    fn tiers_cover_every_level_once() {
        let tiers = |depth, max_height, is_tight| {
            let tiers = Tiers::new(sizes(&[(3, 8)]).unwrap(), depth, max_height, is_tight);
            (Vec::from_iter((0..=depth).map(|level| tiers.top(level))), tiers.above(0))
        };
        assert_eq!(tiers(10, 6, false), (vec![4, 4, 4, 4, 4, 8, 8, 8, 8, 10, 10], 2));
        assert_eq!(tiers(6, 6, true), (vec![3, 3, 3, 3, 6, 6, 6], 1));
        assert_eq!(tiers(4, 1, false), (vec![1, 1, 3, 3, 4], 2));
        assert_eq!(tiers(2, 6, false), (vec![2, 2, 2], 0));
    }
}

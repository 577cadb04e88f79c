//! Who reaches whom while faults are in force.

use std::collections::{BTreeMap, BTreeSet};

use super::FaultKind;

/// One end of a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Party {
    /// A coordinator, by its number.
    Node(usize),
    /// A prover, by its number.
    Prover(usize),
    /// Operators, readers and the probe, who are never on the far side of a cut.
    Operators,
}

/// Some parties, cut off from the rest.
#[derive(Clone, Debug)]
pub(crate) struct Cut {
    pub(crate) parties: BTreeSet<Party>,
    /// Whether they still reach each other.
    pub(crate) together: bool,
}

impl Cut {
    /// The cut that a fault of `kind` on these nodes and provers makes, if it makes one.
    pub(crate) fn of(kind: FaultKind, nodes: &[usize], provers: &[usize]) -> Option<Self> {
        let together = match kind {
            FaultKind::Partition => true,
            FaultKind::Isolate | FaultKind::CutProvers => false,
            _ => return None,
        };
        let nodes = nodes.iter().copied().map(Party::Node);
        let parties = nodes.chain(provers.iter().copied().map(Party::Prover)).collect();
        Some(Self { parties, together })
    }

    fn separates(&self, one: Party, other: Party) -> bool {
        match (self.parties.contains(&one), self.parties.contains(&other)) {
            (false, false) => false,
            (true, true) => !self.together,
            _ => true,
        }
    }
}

/// The cuts in force, by the index of the fault that made each.
#[derive(Clone, Debug, Default)]
pub(crate) struct Cuts(BTreeMap<usize, Cut>);

impl Cuts {
    /// Makes a fault's cut, or with `None` heals it, and says whether that changed anything.
    pub(crate) fn set(&mut self, fault: usize, cut: Option<Cut>) -> bool {
        match cut {
            Some(cut) => self.0.insert(fault, cut).is_none(),
            None => self.0.remove(&fault).is_some(),
        }
    }

    pub(crate) fn reaches(&self, one: Party, other: Party) -> bool {
        !self.0.values().any(|cut| cut.separates(one, other))
    }
}

#[cfg(test)]
mod tests {
    use super::Party::{Node, Operators, Prover};
    use super::*;

    #[test]
    fn healing_one_of_two_overlapping_cuts_leaves_the_other() {
        let mut cuts = Cuts::default();
        cuts.set(0, Some(Cut { parties: [Node(0), Node(1), Prover(7)].into(), together: true }));
        assert!(cuts.reaches(Prover(7), Node(0)) && cuts.reaches(Node(0), Node(1)));
        assert!(!cuts.reaches(Prover(7), Node(2)) && !cuts.reaches(Operators, Node(0)));

        cuts.set(1, Some(Cut { parties: [Node(1), Node(2)].into(), together: false }));
        cuts.set(0, None);
        assert!(cuts.reaches(Operators, Node(0)) && cuts.reaches(Prover(7), Node(3)));
        assert!(!cuts.reaches(Node(1), Node(2)) && !cuts.reaches(Prover(7), Node(1)));
    }
}

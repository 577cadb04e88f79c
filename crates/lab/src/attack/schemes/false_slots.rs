//! Nobody can see a machine's slots, or whether two machines are one. Servers get the spans, and a share
//! of the rows is dealt to small provers, so each kind may like to pass for the other.

use super::{Arena, Scheme};

const INFLATION: u16 = 2;

pub(super) enum FalseSlots {
    /// Servers announce twice their slots.
    Inflated,
    /// Provers of one slot announce eight.
    PosingAsServers,
    /// Each slot of a server is a machine of its own.
    PosingAsSmall,
}

impl FalseSlots {
    fn factor(&self) -> u16 {
        match self {
            Self::Inflated => INFLATION,
            Self::PosingAsServers => 8,
            Self::PosingAsSmall => 1,
        }
    }
}

impl Scheme for FalseSlots {
    fn enter(&self, arena: &mut Arena) {
        let mut gang = arena.servers();
        match self {
            Self::Inflated => gang.stake *= f64::from(INFLATION),
            Self::PosingAsServers => {
                (gang.count, gang.slots) = (gang.count * u32::from(gang.slots), 1)
            }
            Self::PosingAsSmall => {}
        }
        arena.add_provers(gang);
    }

    /// Until the attack begins the slots are real, so the gang starts it with a server's record.
    fn arm(&self, arena: &mut Arena) {
        arena.change_provers(|gang| match self {
            Self::PosingAsSmall => (gang.machines, gang.slots) = (gang.slots, 1),
            _ => gang.slots = gang.slots.saturating_mul(self.factor()),
        });
    }

    fn true_share_of_slots(&self) -> f64 {
        f64::from(self.factor()).recip()
    }
}

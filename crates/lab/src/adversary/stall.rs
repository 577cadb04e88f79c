//! The staller: one job hangs while the daemon lives on. Its heartbeats keep coming, but no
//! longer name the lease.

use rand::Rng;

use super::{Conduct, Plan};

pub(super) fn plan(honest: Plan, draws: &mut impl Rng) -> Plan {
    let partway = honest.proving.mul_f64(draws.random());
    Plan { conduct: Conduct::Stall, delivers_after: None, silent_after: Some(partway), ..honest }
}

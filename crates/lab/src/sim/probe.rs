//! The probe, which writes all the time to show how long a fault stops acknowledgements.

use std::time::Duration;

use coppice_market::{Amount, Instruction};
use coppice_proof::Address;

use super::hosts::{Client, Line};
use super::{Happening, World};
use crate::scenario::Fault;

pub(super) const ACCOUNT: Address = Address([1; 20]);
const INTERVAL: Duration = Duration::from_millis(20);
/// The probe sleeps between faults, and wakes this long before each to have writes in flight.
const RUN_UP: Duration = Duration::from_secs(5);

impl World<'_> {
    pub(super) fn probe(&mut self) {
        if let Some(line) = self.connections.line(Client::Probe) {
            let delay = self.hop(line) + self.ordering(line.gateway);
            self.after(delay, Happening::ProbeOrder(line));
        }
        let faults = self.scenario.faults.iter();
        let ahead = faults.filter(|fault| self.now < fault.end() + Fault::AFTERMATH);
        if let Some(wakes) = ahead.map(|fault| fault.at.saturating_sub(RUN_UP)).min() {
            self.agenda.add(wakes.max(self.now + INTERVAL), Happening::ProbeWrites);
        }
    }

    pub(super) fn commit_probe(&mut self, line: Line) {
        let payment = Instruction::Transfer { to: Address::ZERO, amount: Amount(1) };
        if let Some(nonce) = self.order(ACCOUNT, payment) {
            self.stream(line, Happening::ProbeAnswer(line, nonce));
        }
    }
}

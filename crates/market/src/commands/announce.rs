//! A prover says how many jobs one of its machines can hold, and of which proof systems.

use crate::provers::{MAX_MACHINES, Voice};
use crate::{
    Announcement, Conditions, Event, Market, Pot, Preview, Receipt, Refusal, Signed, Space,
};

/// How far a serial may leap past the last one, or past the time in milliseconds. Unbounded, a stolen
/// hot key could take the last serial there is, and stop its prover for good.
const MAX_SERIAL_LEAP: u64 = 1 << 20;

impl Market {
    /// What applying this announcement would do.
    pub fn preview_announcement(
        &self,
        signed: &Signed<Announcement>,
    ) -> Result<Preview<()>, Refusal> {
        self.may_work(signed.account, signed.signer)?;
        let Announcement { serial, slots, systems, machine, conditions, .. } = &signed.request;
        let latest = match self.provers.find(signed.account) {
            Some(prover) => {
                match prover.index_of(*machine).map(|it| prover.machine(it).announced) {
                    Some((_, digest)) if digest == signed.digest => {
                        return Ok(Preview::Answered(Receipt::Applied));
                    }
                    Some((latest, _)) => Some(latest),
                    None if prover.vacancy().is_some() => {
                        self.check_farm_is_paid_for(signed.account)?;
                        prover.replaced_serial()
                    }
                    None => return Err(Refusal::TooManyMachines { limit: MAX_MACHINES }),
                }
            }
            None => {
                let needed = self.rules.minimum_stake;
                let available = self.ledger.amount(Pot::Stake(signed.account));
                if available < needed {
                    return Err(Refusal::InsufficientStake { needed, available });
                }
                None
            }
        };
        if let Some(latest) = latest.filter(|latest| serial <= latest) {
            return Err(Refusal::StaleAnnouncement { latest });
        }
        signed.check_expiry(self.lease_time())?;
        let reached = latest.unwrap_or(0).max(self.clock.high_water().0);
        Refusal::check_range("the serial", *serial, 0, reached.saturating_add(MAX_SERIAL_LEAP))?;
        Refusal::check_range("slots", (*slots).into(), 0, self.rules.max_slots.into())?;
        let (refused, most) = (conditions.refused_rollups.len(), Conditions::MAX_REFUSED_ROLLUPS);
        Refusal::check_range("the number of refused rollups", refused as u64, 0, most as u64)?;
        // It leaves no history, but costs nothing, and a flood of them would lengthen the log.
        self.backpressure.check_space(Space::Short)?;
        match systems.iter().find(|system| !self.systems.contains(system)) {
            Some(&unknown) => Err(Refusal::UnknownSystem(unknown)),
            None => Ok(Preview::Vet(())),
        }
    }

    pub(crate) fn announce(&mut self, signed: Signed<Announcement>) -> Result<Receipt, Refusal> {
        if let Preview::Answered(receipt) = self.preview_announcement(&signed)? {
            return Ok(receipt);
        }
        let (prover, Announcement { machine, instance, .. }) = (signed.account, &signed.request);
        if let Some(known) = self.provers.find(prover)
            && let Some(index) = known.index_of(*machine)
            && known.machine(index).instance != *instance
        {
            self.scheduler.machine_restarted(known.id(index));
            self.events.push(Event::TakenOver { prover, machine: *machine, instance: *instance });
        }
        let voice =
            if signed.signer == prover { Voice::Owner } else { Voice::HotKey(signed.signer) };
        let (highest_price, now) = (self.highest_price, self.clock.lease_time());
        self.update_prover(signed.account, |prover, scheduler| {
            let machine = prover.announce(signed.request, signed.digest, voice, now, scheduler);
            prover.apply_conditions(machine, highest_price, scheduler);
            Some(machine)
        });
        Ok(Receipt::Applied)
    }
}

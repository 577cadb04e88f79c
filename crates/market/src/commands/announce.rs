//! A prover says how many jobs it can hold, and of which proof systems.

use crate::{Announcement, Market, Pot, Preview, Receipt, Refusal, Signed};

impl Market {
    /// What applying this announcement would do.
    pub fn preview_announcement(
        &self,
        signed: &Signed<Announcement>,
    ) -> Result<Preview<()>, Refusal> {
        self.may_work(signed.account, signed.signer)?;
        let Announcement { serial, slots, systems } = &signed.request;
        match self.fleet.find(signed.account).and_then(|prover| prover.announced) {
            Some((_, digest)) if digest == signed.digest => {
                return Ok(Preview::Answered(Receipt::Applied));
            }
            Some((latest, _)) if *serial <= latest => {
                return Err(Refusal::StaleAnnouncement { latest });
            }
            Some(_) => {}
            None => {
                let needed = self.rules.minimum_stake;
                let available = self.ledger.amount(Pot::Stake(signed.account));
                if available < needed {
                    return Err(Refusal::InsufficientStake { needed, available });
                }
            }
        }
        Refusal::check_range("slots", (*slots).into(), 0, self.rules.max_slots.into())?;
        match systems.iter().find(|system| !self.systems.contains(system)) {
            Some(&unknown) => Err(Refusal::UnknownSystem(unknown)),
            None => Ok(Preview::Vet(())),
        }
    }

    pub(crate) fn announce(&mut self, signed: Signed<Announcement>) -> Result<Receipt, Refusal> {
        if let Preview::Answered(receipt) = self.preview_announcement(&signed)? {
            return Ok(receipt);
        }
        let Announcement { serial, slots, mut systems } = signed.request;
        systems.sort_unstable();
        systems.dedup();
        let now = self.clock.lease_time();
        self.update_prover(signed.account, |prover| {
            if prover.announced.is_none() {
                prover.joined_at = now;
            }
            prover.announced = Some((serial, signed.digest));
            prover.slots = slots;
            prover.take_up(systems);
            prover.paused_by = None;
        });
        Ok(Receipt::Applied)
    }
}

//! An operator uploads its rollup's guest program, and a majority says that it has the bytes.
//!
//! The registration named the program and paid for it, so no unpaid byte reaches a disk. The rollup
//! takes no batch before then. From then on every coordinator keeps the program for good.

use coppice_proof::{Address, RollupName};

use super::Counted;
use crate::{BootId, Event, LeaseTime, Market, Preview, ProgramUpload, Receipt, Refusal, Signed};

impl Market {
    /// Whether this program's bytes are wanted. They need no check besides their digest.
    pub fn preview_program(&self, signed: &Signed<ProgramUpload>) -> Result<Preview<()>, Refusal> {
        let ProgramUpload { rollup: name, program } = signed.request;
        let rollup = self.find_own_rollup(signed, name)?;
        if rollup.declaration.program != Some(program) {
            return Err(Refusal::UnknownProgram(name));
        }
        Ok(match rollup.program_votes {
            Some(_) => Preview::Check(()),
            None => Preview::Answered(Receipt::Applied),
        })
    }

    pub(super) fn count_program_vote(
        &mut self,
        voter: (Address, BootId),
        name: RollupName,
        expires_at: LeaseTime,
    ) -> Result<Counted, Refusal> {
        let program = self.rollups.find(name)?.declaration.program;
        let (program, clock) = (program.ok_or(Refusal::UnknownProgram(name))?, &self.clock);
        let awaited = self.rollups.program_votes_mut(name);
        let Some(votes) = awaited else { return Ok(Counted::Only) };
        votes.add(voter, expires_at, clock, |_, _| true);
        let holds = |member| votes.has(member, clock, |&until| until > clock.lease_time());
        if !clock.quorum().is_met(holds) {
            return Ok(Counted::Only);
        }
        *awaited = None;
        self.events.push(Event::ProgramStored(program));
        Ok(Counted::Decisive(Receipt::Applied))
    }
}

//! An operator uploads a program or a witness that it has named, and paid for, before.

use coppice_proof::{BatchId, Position};

use crate::holders::HeldBlob;
use crate::{Carried, Market, Preview, Receipt, Refusal, Signed, Upload, UploadTarget, Vetted};

impl Market {
    /// Whether the market awaits these bytes. They need no check but of their digest.
    pub fn preview_upload(&self, signed: &Signed<Upload>) -> Result<Preview<()>, Refusal> {
        let Upload { target, blob } = signed.request;
        let is_stored = match target {
            UploadTarget::Program(name) => {
                self.find_own_rollup(signed, name)?.is_program_stored(blob)
            }
            UploadTarget::Witness(id) => {
                let batch = self.find_own_rollup(signed, id.rollup)?.find_batch(id);
                batch.filter(|it| it.record.is_open()).and_then(|it| it.plan.is_stored(blob))
            }
        };
        if is_stored == Some(true) {
            return Ok(Preview::Answered(Receipt::Applied));
        }
        signed.check_expiry(self.lease_time())?;
        is_stored.map(|_| Preview::Vet(())).ok_or(Refusal::NotAwaited)
    }

    /// Whether a batch of this name may yet be accepted. Once it may not, it never may again.
    pub fn is_to_come(&self, batch: BatchId) -> bool {
        self.rollups.find(batch.rollup).is_ok_and(|rollup| !rollup.has_passed(batch))
    }

    pub(crate) fn upload(&mut self, vetted: Vetted<Upload, ()>) -> Result<Receipt, Refusal> {
        match self.preview_upload(&vetted.signed)? {
            Preview::Answered(receipt) => return Ok(receipt),
            Preview::Vet(()) => self.clock.check_majority(&vetted.verdicts)?,
        }
        let Upload { target, blob } = vetted.signed.request;
        match target {
            UploadTarget::Program(name) => self.rollups.note_program_stored(name, blob),
            UploadTarget::Witness(id) => {
                let holders = self.membership.holders_among(&vetted.verdicts);
                let batch = self.rollups.batch_mut(id);
                for leaf in batch.plan.note_stored(blob) {
                    batch.note_holders(HeldBlob::Witness(leaf), blob, holders);
                    self.scheduler.release_leaf(id.job(Position::leaf(leaf)));
                }
                self.recount_space(id);
                let bytes = self.bytes_of_copies(blob.size);
                self.backpressure.note_carried(Carried { leased: 0, uploaded: bytes });
            }
        }
        Ok(Receipt::Applied)
    }
}

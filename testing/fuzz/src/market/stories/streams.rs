//! Each rollup's story, as its readers follow it.

use coppice_market::*;
use coppice_proof::{Epoch, Sequence};

use super::Stories;
use crate::market::spans::contains;

#[derive(Default)]
pub(super) struct Stream {
    cursor: u64,
    epoch: Epoch,
    /// The batches that are open or final, by number.
    chain: Vec<Admission>,
    finalized: u64,
    /// Whether a batch that rewound has been abandoned since the last admission.
    is_fork_in_doubt: bool,
}

impl Stories {
    /// Exactly the batches from that number on were abandoned, and none of them was final.
    pub(super) fn cut(&mut self, Abandon { rollup, from, epoch, .. }: Abandon) {
        let stream = self.rollups.get_mut(&rollup).expect("it had a batch");
        assert!(from.0 >= stream.finalized && epoch == stream.epoch);
        let is_abandoned = |it: &Admission| self.abandoned.contains_key(&it.batch);
        let cut = stream.chain.split_off(from.0 as usize);
        assert!(cut.iter().all(is_abandoned));
        stream.is_fork_in_doubt |= cut.iter().any(|it| it.rewind.is_some());
        assert!(!stream.chain.iter().any(is_abandoned));
        stream.epoch.0 += 1;
    }

    pub(super) fn told(&mut self, event: &RollupEvent, command: &Command, market: &Market) {
        let Admission { batch, deadline, start, .. } = event.batch.admission;
        let stream = self.rollups.entry(batch.rollup).or_default();
        assert_eq!(event.cursor, stream.cursor);
        stream.cursor += 1;
        match event.change {
            BatchChange::Admitted => {
                let next = Sequence(stream.chain.len() as u64);
                assert_eq!((batch.sequence, batch.epoch), (next, stream.epoch));
                let first = market.rollup(batch.rollup).map(|it| it.registration.start);
                // The verdicts vouch for a final batch's state, and these may lie.
                let Command::Submit(vetted) = command else { panic!("nobody submitted {batch}") };
                let rewind = vetted.signed.request.rewind;
                let is_sound = match (rewind.map(|it| it.after), stream.chain.last()) {
                    (Some(None), _) | (None, None) => Some(start) == first,
                    (Some(Some(after)), _) => after.0 < stream.finalized,
                    (None, Some(last)) => start == last.end,
                };
                assert!(is_sound, "{batch} starts from neither the last state nor a final one");
                assert!(vetted.signed.request.start.is_none_or(|expected| expected == start));
                let names_its_fork = rewind.is_some() || vetted.signed.request.start.is_some();
                assert!(!std::mem::take(&mut stream.is_fork_in_doubt) || names_its_fork);
                stream.chain.push(event.batch.admission);
                self.deadlines.insert(batch, deadline);
            }
            BatchChange::Abandoned => {
                assert_eq!(self.deadlines.remove(&batch).is_none(), event.batch.late);
            }
            BatchChange::Late => {
                assert!(self.deadlines.remove(&batch).is_some() && event.time > deadline);
            }
            BatchChange::Objected => assert!(event.objection.is_some(), "it gives no reason"),
            BatchChange::Failing => {
                let job = batch.job(event.batch.failing.expect("it names the job").position);
                assert!(!self.paid.contains(&job), "a job that is proved is failing");
                let mut over = self.offers.iter().filter(|offer| contains(offer, job));
                assert!(over.any(|offer| self.given_back.contains_key(&offer.lease)));
            }
            BatchChange::Final => {
                assert_eq!(event.batch.failing, None);
                assert_eq!(batch.sequence, Sequence(stream.finalized), "final out of order");
                assert_eq!(stream.chain[batch.sequence.0 as usize].batch, batch);
                stream.finalized += 1;
                assert_eq!(self.deadlines.remove(&batch).is_none(), event.batch.late);
            }
        }
    }
}

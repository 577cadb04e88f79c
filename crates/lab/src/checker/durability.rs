//! Whatever was acknowledged survives: a batch's terms, a lease's ending, an order, an entry.

use std::collections::BTreeMap;

use coppice_market::{Amount, Entry, LeaseOutcome};
use coppice_proof::{Address, Digest};

use super::{Findings, Promise};
use crate::history::story::{JobStory, Story};
use crate::history::{Fact, Observation};

#[derive(Default)]
pub(super) struct Durability {
    /// Four bytes of each ledger entry's digest, by serial, to compare with later readings.
    fingerprints: Vec<[u8; 4]>,
    /// The highest nonce acknowledged to each of the probe's accounts.
    nonces: BTreeMap<Address, u64>,
}

impl Promise for Durability {
    fn observe(&mut self, observation: &Observation, story: &Story, found: &mut Findings) {
        match &observation.fact {
            Fact::Entry(entry) => self.reread(entry, found),
            &Fact::LedgerEnded { entries } if entries < story.entries_read => {
                let read = story.entries_read;
                found.add(format!("the ledger ends after {entries} entries, but had {read}"));
            }
            &Fact::Probed { account, nonce } => {
                let previous = self.nonces.insert(account, nonce);
                if previous == Some(nonce) {
                    found.add(format!("{account}'s nonce {nonce} served for two orders"));
                }
            }
            Fact::Account { account, view } => {
                if let Some(nonce) = self.nonces.get(account).filter(|&&n| n >= view.next_nonce) {
                    found.add(format!("{account}'s acknowledged order {nonce} is gone"));
                }
            }
            _ => {}
        }
    }

    fn review(&mut self, job: &JobStory, story: &Story, found: &mut Findings) {
        for lease in &job.leases {
            let Some((at, outcome)) = lease.ended else { continue };
            if let Some(revised) = lease.revised {
                found.add(format!("{} ended as \"{outcome}\", then as \"{revised}\"", lease.id));
            }
            if outcome == LeaseOutcome::GivenBack
                && lease.give_back_sent.is_none()
                && story.provers.contains_key(&lease.prover)
            {
                found.add(format!("{} ended as given back, which its prover never did", lease.id));
            }
            let (told, entered) = match outcome {
                LeaseOutcome::Won { reward } => (reward, lease.rewarded()),
                LeaseOutcome::Expired { slashed } | LeaseOutcome::Forged { slashed } => {
                    (slashed, lease.slashed())
                }
                _ => (Amount::ZERO, Amount::ZERO),
            };
            if entered < told && !job.reopened && story.is_audited(at) {
                found.add(format!("{} {outcome}, but the ledger has {entered}", lease.id));
            }
        }
    }

    fn conclude(&mut self, story: &Story, found: &mut Findings) {
        for (id, batch) in &story.batches {
            let told = batch.accepted.as_ref().and_then(|(_, it)| it.answer.as_ref().ok());
            if let (Some(told), Some(record)) = (told, batch.record)
                && *told != record.admission
            {
                found.add(format!("{id} was accepted as {told:?}, but is {:?}", record.admission));
            }
        }
    }
}

impl Durability {
    fn reread(&mut self, entry: &Entry, found: &mut Findings) {
        let [a, b, c, d, ..] = *Digest::of_value("entry", entry).as_bytes();
        let serial = entry.serial as usize;
        if serial == self.fingerprints.len() {
            self.fingerprints.push([a, b, c, d]);
        } else if self.fingerprints.get(serial).is_some_and(|first| *first != [a, b, c, d]) {
            found.add(format!("ledger entry {serial} has changed, and is now {entry:?}"));
        }
    }
}

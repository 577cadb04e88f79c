//! One rollup: when it seals, and what.

use std::time::Duration;

use bytes::Bytes;
use coppice_market::{Amount, BatchFees, QuoteQuery, Registration, Rules, Timestamp};
use coppice_proof::{
    Blob, Digest, Plan, Position, Profile, RollupName, Sequence, Settings, StandInSettings, State,
    Transactions, Tree, Work,
};
use rand::{Rng, RngCore};
use rand_distr::LogNormal;
use serde::{Deserialize, Serialize};

use super::Seed;
use crate::scenario::{RollupGroup, Scenario, Site};

/// A transaction that starts with this poisons its leaf: the cast's provers fail it.
const POISON: &[u8] = b"no prover can prove this";

/// Whether a leaf with this `input` is poisoned.
pub(crate) fn is_poisoned(input: &[u8]) -> bool {
    input.windows(POISON.len()).any(|bytes| bytes[0] == POISON[0] && bytes == POISON)
}

/// A rollup of the cast.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Rollup {
    /// Its name on the network.
    pub name: RollupName,
    /// Its window, backlog limit and batch size.
    pub group: RollupGroup,
    /// A leaf's mean proving time at speed 1, with the rollup's weight.
    pub leaf: Duration,
    /// A merge's mean proving time at speed 1, with the rollup's weight.
    pub merge: Duration,
    /// Where its operator is.
    pub site: Site,
    leaf_spread: f64,
    proof_bytes: u32,
    first_seal: Duration,
    stop: Duration,
    witness_bytes: u32,
    /// It has one if some prover objects to it, since only a program's leaves take objections.
    has_program: bool,
    seed: Seed,
}

impl Rollup {
    pub(super) fn all_of(group: &RollupGroup, scenario: &Scenario) -> impl Iterator<Item = Self> {
        (0..).zip(group.names()).map(move |(index, name)| {
            let turn = if group.stagger { index } else { 0 };
            let name = name.parse().expect("the scenario's validation checks every name");
            Self {
                name,
                has_program: scenario.provers.iter().any(|it| it.object.contains(&name)),
                group: group.clone(),
                leaf: scenario.work.leaf.mul_f64(group.weight),
                merge: scenario.work.merge.mul_f64(group.weight),
                site: scenario.network.site_of_member(group.site.as_ref(), index as usize),
                leaf_spread: scenario.work.leaf_spread,
                proof_bytes: scenario.work.proof_bytes,
                first_seal: group.start + group.every * turn / group.count,
                stop: group.stop.map_or(scenario.duration, |stop| stop.min(scenario.duration)),
                witness_bytes: scenario.work.witness_bytes,
                seed: Seed(scenario.seed),
            }
        })
    }

    /// The seal time of each batch, in order. A burst repeats a time.
    pub(crate) fn seals(&self) -> impl Iterator<Item = Duration> + Send + use<> {
        self.seals_from(0)
    }

    /// The same without the first so many.
    pub(crate) fn seals_from(&self, used: u32) -> impl Iterator<Item = Duration> + Send + use<> {
        let (first, stop, RollupGroup { every, burst, .. }) =
            (self.first_seal, self.stop, &self.group);
        let (every, burst) = (*every, *burst);
        (used..).map(move |index| first + every * (index / burst)).take_while(move |&it| it < stop)
    }

    /// The transactions of one batch, about 150 fresh bytes each. They depend on nothing but the
    /// seed, the rollup and the number, so a checker can make them again.
    pub fn transactions(&self, sequence: Sequence) -> impl Iterator<Item = Vec<u8>> + use<> {
        let mut draws = self.seed.draws(&format!("transactions of {}", self.name), sequence.0);
        (0..self.group.transactions).map(move |_| {
            let mut transaction = vec![0; draws.random_range(100..=200)];
            draws.fill_bytes(&mut transaction);
            transaction
        })
    }

    /// The tree of one batch. It is drawn as the transactions are.
    pub fn tree(&self, sequence: Sequence) -> Tree {
        let [smallest, largest] = self.group.trees();
        if smallest == largest {
            return largest;
        }
        let mut draws = self.seed.draws(&format!("leaves of {}", self.name), sequence.0);
        Tree::new(draws.random_range(smallest.leaves()..=largest.leaves()))
            .expect("it lies between two trees")
    }

    /// That tree, unless the batch would get it without asking.
    pub(crate) fn chosen_tree(&self, sequence: Sequence) -> Option<Tree> {
        Some(self.tree(sequence)).filter(|&it| it != self.group.largest_tree().depth().tree())
    }

    /// The witness of one leaf. It is drawn as the transactions are, so no operator has to keep it.
    pub(crate) fn witness(&self, sequence: Sequence, leaf: u16) -> Bytes {
        let key = self.seed.bytes(&format!("witness {leaf} of {}", self.name), sequence.0);
        let mut witness = vec![0; self.witness_bytes as usize];
        blake3::Hasher::new_keyed(&key).finalize_xof().fill(&mut witness);
        witness.into()
    }

    /// A `batch` under the plan that names its witnesses, if the scenario has any.
    pub(crate) fn planned(
        &self,
        sequence: Sequence,
        batch: Transactions,
    ) -> anyhow::Result<Transactions> {
        if self.witness_bytes == 0 {
            return Ok(batch);
        }
        let name = |leaf| Some(Blob::of(&self.witness(sequence, leaf)));
        Ok(batch
            .with_plan(Plan::even(batch.count(), (0..self.tree(sequence).leaves()).map(name)))?)
    }

    /// The work of each leaf of one batch, from the left. It is drawn as the transactions are.
    pub(crate) fn leaf_work(&self, sequence: Sequence) -> Vec<Work> {
        let (mean, leaves) = (self.settings().leaf_work, self.tree(sequence).leaves().into());
        if let Some(huge) = self.group.huge_leaves {
            let huge = usize::from(huge).clamp(1, leaves);
            let mut work = vec![Work(1); leaves];
            let each = Work(mean.0 * leaves as u64 / huge as u64).min(StandInSettings::MOST_WORK);
            work[..huge].fill(each);
            return work;
        } else if self.leaf_spread == 0.0 {
            return vec![mean; leaves];
        }
        let factors = LogNormal::from_mean_cv(1.0, self.leaf_spread);
        let factors = factors.expect("the scenario's validation bounds the spread");
        let draws = self.seed.draws(&format!("leaf work of {}", self.name), sequence.0);
        let work = |factor: f64| Work((mean.0 as f64 * factor).round() as u64);
        let allowed = |work: Work| work.clamp(Work(1), StandInSettings::MOST_WORK);
        draws.sample_iter(factors).take(leaves).map(work).map(allowed).collect()
    }

    /// The balance that is enough for one batch of `data_bytes` and its witnesses: its fee and its handling fee, with
    /// no leaf counted below the registered work, at the highest price.
    pub(crate) fn funds_for(
        &self,
        rules: &Rules,
        profile: &Profile,
        sequence: Sequence,
        data_bytes: u64,
    ) -> Amount {
        let (leaves, settings) = (self.leaf_work(sequence), self.settings());
        let work = |job: Position| match job.level {
            0 => leaves[usize::from(job.index)].max(settings.leaf_work),
            _ => settings.merge_work,
        };
        let bytes = data_bytes + leaves.len() as u64 * u64::from(self.witness_bytes);
        let rules = rules.at_price(rules.highest_price());
        let BatchFees { fee, handling_fee } =
            rules.fees(profile, self.tree(sequence), None, work, bytes);
        fee + handling_fee
    }

    /// The index of the transaction that poisons the first batch under this number, if one does.
    pub(crate) fn poison_in(&self, sequence: Sequence) -> Option<u32> {
        let mut draws = self.seed.draws(&format!("poison of {}", self.name), sequence.0);
        draws.random_bool(self.group.poison).then(|| draws.random_range(0..self.group.transactions))
    }

    /// One batch as it is submitted: the declaration of its leaves' work if they differ, and then
    /// its [transactions](Self::transactions), with the one at the index `poison` poisoned.
    pub(crate) fn batch(
        &self,
        sequence: Sequence,
        poison: Option<u32>,
    ) -> anyhow::Result<Transactions> {
        let transactions =
            (0..).zip(self.transactions(sequence)).map(move |(index, mut transaction)| {
                if Some(index) == poison {
                    transaction[..POISON.len()].copy_from_slice(POISON);
                }
                transaction
            });
        let transactions = Transactions::new(transactions)?;
        // A backend finds the work for itself.
        if self.leaf_spread == 0.0 || !self.group.system.is_stand_in() {
            return Ok(transactions);
        }
        Ok(transactions.with_leaf_work(&self.leaf_work(sequence))?)
    }

    /// What its operator asks before it submits a batch.
    pub(crate) fn quote_query(
        &self,
        sequence: Sequence,
        bytes: u64,
        sealed_at: Timestamp,
    ) -> QuoteQuery {
        let is_stand_in = self.group.system.is_stand_in();
        let leaves = if is_stand_in { self.leaf_work(sequence) } else { Vec::new() };
        let tree = self.chosen_tree(sequence);
        QuoteQuery { tree, leaves, sealed_at: Some(sealed_at), ..QuoteQuery::new(self.name, bytes) }
    }

    /// Its jobs' work, in scenario time, and its proofs' size.
    pub fn settings(&self) -> StandInSettings {
        let work = |time: Duration| Work((time.as_millis() as u64).max(1));
        let unpadded = StandInSettings::new(work(self.leaf), work(self.merge));
        StandInSettings { proof_bytes: self.proof_bytes, ..unpadded }
    }

    /// The terms on which it registers. Its window is in real time, and its work in the
    /// scenario's, which the market's rules convert.
    pub(crate) fn registration(&self, speedup: u32, check_hashes: u64) -> Registration {
        let (system, depth) = (self.group.system, self.group.largest_tree().depth());
        let mut padded =
            StandInSettings { check_hashes, ..self.settings() }.profile_for(system, depth);
        if self.has_program {
            let program = Blob::of(self.name.as_str().as_bytes());
            padded.settings = Settings::with_program(program, padded.settings.own())
                .expect("the stand-in's settings leave room for a program");
        }
        let plain = Profile { system, depth, settings: Settings::default() };
        Registration {
            name: self.name,
            profile: if system.is_stand_in() { padded } else { plain },
            start: State(Digest::ZERO),
            window: (self.group.window / speedup).into(),
            backlog_limit: self.group.backlog_limit,
            thrifty: !self.group.hurry,
        }
    }

    /// One leaf and a merge for each level, in a row at speed 1, against which stretch is measured.
    pub(crate) fn critical_path(&self, sequence: Sequence) -> Duration {
        self.leaf + u32::from(self.tree(sequence).depth().get()) * self.merge
    }

    /// One attempt at every job of a batch, at speed 1.
    pub(crate) fn work_of_batch(&self, sequence: Sequence) -> Duration {
        self.work_of(self.tree(sequence))
    }

    /// The mean of that over its batches.
    pub(crate) fn work_per_batch(&self) -> Duration {
        self.group.trees().map(|tree| self.work_of(tree)).iter().sum::<Duration>() / 2
    }

    fn work_of(&self, tree: Tree) -> Duration {
        let leaves = u32::from(tree.leaves());
        leaves * self.leaf + (leaves - 1) * self.merge
    }
}

//! What each proof of a batch costs the coordinators. Fees, space and leases all go by this.

use coppice_proof::{Declaration, Depth, Position, Profile, StandIn, StandInSettings};

use crate::rules::LEAST_BILLED_BYTES;
use crate::{Amount, Rules};

/// How much longer than it should be a proof may come, and still be judged.
const SURPLUS_BYTES: u64 = 16 << 10;
/// [`Rules::check_price`] is for hashes of the stand-in. One core does about this many.
const HASHES_PER_MICROSECOND: u64 = 16;

/// The size and the check of one proof.
#[derive(Clone, Copy)]
pub(crate) struct ProofCosts {
    /// The size that the handling fee pays for.
    pub billed_bytes: u64,
    /// How much longer a valid proof may be. The operator leaves a deposit for that.
    pub unbilled_bytes: u64,
    /// The size by which deliveries are limited.
    max_bytes: u64,
    /// The disk space to reserve.
    pub reserved_bytes: u64,
    /// The check that the handling fee pays for.
    pub check_hashes: u64,
    /// The tree's depth, if each proof carries the seals of all jobs below it.
    carries_seals: Option<Depth>,
}

impl ProofCosts {
    /// A forgery is kept for good as evidence, and may cost no more than its bond once the rest of
    /// the stake is gone. So a delivery must not be far longer than a valid proof.
    pub(crate) fn longest_delivery(self, job: Position, rules: &Rules) -> u64 {
        let longest = self.max_bytes.max(self.carried_bytes(job.level));
        longest.saturating_add(SURPLUS_BYTES).min(rules.max_proof_bytes)
    }

    /// The most leaves whose seals fit a proof that can be delivered, if proofs carry them.
    pub(crate) fn most_leaves(self, rules: &Rules) -> Option<u16> {
        let fits = |&leaves: &u16| StandIn::most_carried_bytes(leaves) <= rules.max_proof_bytes;
        self.carries_seals.map(|_| (1..=Depth::MAX.tree().leaves()).rfind(fits).unwrap_or(0))
    }

    /// The space for carried seals in the proofs of so many `jobs`, and in the final proof, beyond
    /// what padding has room for. One level's proofs carry no more than the root's.
    pub(crate) fn space_for_seals(self, jobs: u64) -> u64 {
        let Some(depth) = self.carries_seals else { return 0 };
        let beyond = self.carried_bytes(depth.get()).saturating_sub(self.reserved_bytes);
        beyond * (jobs.min(u64::from(depth.get()) + 1) + 1)
    }

    /// The most that a proof at `level` carries.
    fn carried_bytes(self, level: u8) -> u64 {
        let leaves = |depth: Depth| 1 << level.min(depth.get());
        self.carries_seals.map(leaves).map_or(0, StandIn::most_carried_bytes)
    }

    /// How many of a delivery's `bytes` no rollup has paid for.
    pub(crate) fn unpaid_bytes(self, bytes: u64) -> u64 {
        bytes
            .saturating_sub(self.billed_bytes)
            .saturating_sub(SURPLUS_BYTES)
            .min(self.unbilled_bytes)
    }
}

/// Whether the proof system is a separate program.
pub(crate) fn is_backend(profile: &Profile) -> bool {
    !profile.system.is_stand_in()
}

impl Rules {
    /// The part of a handling fee that paid for the proofs and checks of so many `jobs`, which a span has
    /// covered. It leaves out the bytes that pay for the records of their attempts.
    pub(crate) fn unused_handling_fee(&self, costs: ProofCosts, jobs: u64) -> Amount {
        let bytes = costs.billed_bytes.saturating_sub(LEAST_BILLED_BYTES).saturating_mul(jobs);
        self.price_of_space(bytes).saturating_add(self.price_of_checks(costs, jobs))
    }

    pub(crate) fn price_of_checks(&self, costs: ProofCosts, jobs: u64) -> Amount {
        self.check_price.scaled(costs.check_hashes.saturating_mul(jobs), 1_000_000)
    }

    /// The stand-in's costs follow from its settings, and a backend's from its `declaration`.
    pub(crate) fn proof_costs(
        &self,
        profile: &Profile,
        declaration: Option<Declaration>,
    ) -> ProofCosts {
        if let Ok(settings) = StandInSettings::of(profile) {
            return ProofCosts {
                billed_bytes: settings.proof_bytes.into(),
                unbilled_bytes: 0,
                max_bytes: settings.proof_bytes.into(),
                reserved_bytes: settings.proof_length() as u64,
                check_hashes: settings.check_hashes,
                carries_seals: (profile.system.as_str() == StandIn::RECURSIVE_NAME)
                    .then_some(profile.depth),
            };
        }
        let undeclared = Declaration { proof_bytes: 0, max_proof_bytes: u64::MAX, check_micros: 0 };
        let declaration = declaration.unwrap_or(undeclared);
        let reserved_bytes = declaration.max_proof_bytes.min(self.max_proof_bytes);
        let billed_bytes = declaration.proof_bytes.min(reserved_bytes);
        ProofCosts {
            billed_bytes,
            unbilled_bytes: if is_backend(profile) { reserved_bytes - billed_bytes } else { 0 },
            max_bytes: reserved_bytes,
            reserved_bytes,
            check_hashes: declaration.check_micros.saturating_mul(HASHES_PER_MICROSECOND),
            carries_seals: None,
        }
    }
}

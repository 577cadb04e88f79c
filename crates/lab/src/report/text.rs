//! The report as people read it.

use std::fmt::{self, Display, Formatter};

use super::table::{Table, percent};
use super::{
    Costs, CriticalPath, Earnings, FaultReport, Latency, ProofCost, QuoteAccuracy, Report, Service,
    Unmet, Violation,
};

/// With more rollups than this, only the worst served are listed. `--json` has them all.
const MOST_ROLLUPS_LISTED: usize = 12;

impl Display for Report {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        writeln!(out, "{}\n", self.conditions())?;
        writeln!(out, "{}\n{}", self.rollup_table(), self.prover_table())?;
        if !self.final_proofs.is_empty() {
            writeln!(out, "{}", self.proof_table())?;
        }
        self.faults.iter().try_for_each(|fault| writeln!(out, "{fault}"))?;
        if !self.faults.is_empty() {
            writeln!(out)?;
        }
        writeln!(out, "on time, worst rollup  {}", percent(self.on_time_worst))?;
        writeln!(out, "stretch, p99           {:.3}", self.stretch_p99)?;
        writeln!(out, "seal to proof, p99     {:.1} s", self.service.seal_to_proof_s.p99)?;
        if let Some(path) = self.service.critical_path_s {
            writeln!(out, "critical path, mean    {path}")?;
        }
        writeln!(out, "delivery to offer, p99 {:.1} ms", self.delivery_to_offer_ms.p99)?;
        writeln!(out, "extra work             {}", percent(self.extra_work))?;
        self.costs.figures().try_for_each(|(name, value)| writeln!(out, "{name:22} {value}"))?;
        let QuoteAccuracy { batches, kept, quoted_over_true } = self.service.quotes;
        if batches > 0 {
            writeln!(out, "within 1.2 x quote     {}", percent(kept))?;
            writeln!(out, "quoted over true, p50  {quoted_over_true:.2}")?;
        }
        writeln!(out, "jobs redone            {}\n", self.redone_jobs)?;
        self.failures().try_for_each(|failure| writeln!(out, "{failure}"))?;
        writeln!(out, "{}", self.verdict())
    }
}

impl Costs {
    /// Those that are known, with their names.
    pub(crate) fn figures(&self) -> impl Iterator<Item = (&'static str, String)> {
        let bytes = self.bytes_per_leaf.map(|bytes| format!("{:.2} MB", bytes as f64 / 1e6));
        let cpu = self.network_cpu_s_per_leaf.map(|cpu| format!("{:.1} ms", cpu * 1e3));
        let figures = [
            ("proofs stored, a batch", Some(format!("{:.1}", self.proofs_stored))),
            ("slot time, a batch", Some(format!("{:.1} s", self.slot_seconds))),
            ("bytes moved, a leaf", bytes),
            ("network's CPU, a leaf", cpu),
        ];
        figures.into_iter().filter_map(|(name, value)| Some((name, value?)))
    }
}

impl Display for CriticalPath {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        let Self { proving, transfer, checks, consensus, waiting } = self;
        write!(out, "proving {proving:.2} s, transfer {transfer:.2} s, checks {checks:.2} s, ")?;
        write!(out, "consensus {consensus:.2} s, waiting {waiting:.2} s")
    }
}

impl Display for FaultReport {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        let Self { kind, at_s, longest_gap_s, .. } = self;
        write!(out, "{kind} at {at_s} s: writes paused for at most {longest_gap_s:.2} s")
    }
}

impl Report {
    pub(crate) fn conditions(&self) -> String {
        let Self { seed, policy, speedup, .. } = self;
        let proving = if self.burn { "burnt in full" } else { "mostly waited out" };
        format!("seed {seed}, {policy} policy, speedup {speedup}, proving time {proving}")
    }

    pub(crate) fn failures(&self) -> impl Iterator<Item = String> {
        let broken = |Violation { promise, evidence }: &_| format!("BROKEN {promise}: {evidence}");
        let missed =
            |Unmet { key, limit, got }: &_| format!("MISSED {key} = {limit}: got {got:.4}");
        self.violations.iter().map(broken).chain(self.unmet.iter().map(missed))
    }

    pub(crate) fn verdict(&self) -> &'static str {
        match (self.violations.is_empty(), self.unmet.is_empty()) {
            (true, true) if self.has_limits => "Passed: no promise was broken, and [expect] holds.",
            (true, true) => "Passed: no promise was broken.",
            (true, false) => "Failed: no promise was broken, but [expect] is missed.",
            (false, _) => "Failed: a promise was broken.",
        }
    }

    pub(crate) fn rollup_table(&self) -> Table {
        let mut rollups: Vec<_> =
            self.rollups.iter().map(|(name, it)| (name.as_str(), it)).collect();
        let mut heading = "rollup";
        if rollups.len() > MOST_ROLLUPS_LISTED {
            rollups.sort_by(|(_, first), (_, second)| {
                let by_time = second.seal_to_final_s.p99.total_cmp(&first.seal_to_final_s.p99);
                first.on_time_of_sealed().total_cmp(&second.on_time_of_sealed()).then(by_time)
            });
            rollups.truncate(MOST_ROLLUPS_LISTED);
            heading = "worst rollups";
        }
        let rows = rollups.into_iter().chain([("all", &self.service)]).map(|(name, service)| {
            let Service { accepted, finalized, abandoned, late, refused, on_time, .. } = *service;
            let Latency { p50, p99, max } = service.seal_to_final_s;
            let counts =
                [accepted, finalized, abandoned, late, refused].map(|count| count.to_string());
            let times = [p50, p99, max].map(|seconds| format!("{seconds:.1} s"));
            [&[name.to_owned()][..], &counts, &[percent(on_time)], &times].concat()
        });
        let headings = [
            heading,
            "accepted",
            "final",
            "abandoned",
            "late",
            "refused",
            "on time",
            "p50",
            "p99",
            "max",
        ];
        Table::new(headings, rows)
    }

    fn proof_table(&self) -> Table {
        let rows = self.final_proofs.iter().map(|(system, ProofCost { bytes, check_ms })| {
            vec![system.clone(), bytes.to_string(), format!("{check_ms:.1} ms")]
        });
        Table::new(["final proofs", "bytes", "check"], rows)
    }

    pub(crate) fn prover_table(&self) -> Table {
        let rows = self.provers.iter().map(|(name, earnings)| {
            let Earnings { jobs_won, rewards, share_of_pay, slashed, provers_never_paid } =
                *earnings;
            let counts = [jobs_won, rewards.0, slashed.0, provers_never_paid];
            [&[name.clone()][..], &counts.map(|count| count.to_string()), &[percent(share_of_pay)]]
                .concat()
        });
        Table::new(
            ["provers", "jobs won", "rewards", "slashed", "never paid", "share of pay"],
            rows,
        )
    }
}

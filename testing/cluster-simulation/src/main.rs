//! Runs many seeds at once, and sums them up. `cargo xtask simulate` builds and calls this.

use std::collections::BTreeMap;
use std::process::ExitCode;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use clap::Parser;
use coppice_cluster_simulation::{Outcome, simulate};
use coppice_proof::Digest;
use parking_lot::Mutex;
use rayon::prelude::*;

/// Runs whole coordinators and their clients under seeded faults. Exits with 1 if a promise broke.
///
/// It uses every core, unless RAYON_NUM_THREADS says otherwise.
#[derive(Parser)]
struct Arguments {
    /// How many consecutive seeds to run
    #[arg(long, default_value_t = 1)]
    seeds: u64,
    /// The first of them. From 9000000 members also fail for good and keys move. From 20000000
    /// leaders also censor, and operators misdeclare their work. From 30000000 whole machines are
    /// restored from backups. From 40000000 disks fail reads and syncs. From 50000000 coordinators
    /// have remote workers, which fail too, and from 55000000 also as they drain.
    /// From 60000000 gateways are cut off as they pass proofs
    /// on. From 70000000 rollups have programs and witnesses. From
    /// 80000000 each batch draws its number of leaves. From 90000000 every batch is tight. From
    /// 100000000 the rules are amended. From 130000000 old history moves to stores, which fail too.
    /// From 150000000 hosts take up to 1.5 s for each sync. From 160000000 every disk is lost, and the
    /// members roll back. From 170000000 paths drop long packets. From 180000000 lines fill.
    /// From 200000000 jobs are leased in
    /// spans, and each seed draws any of those kinds. From 300000000 it also has a bridge, and may have spans
    #[arg(long, default_value_t = 0)]
    first: u64,
    /// Start no more seeds once one has failed
    #[arg(long)]
    fail_fast: bool,
    /// Print one seed's logs and observations. RUST_LOG chooses other logs, such as openraft=debug
    #[arg(long, conflicts_with = "seeds")]
    trace: bool,
}

#[derive(Default)]
struct Summary {
    /// What each seed's run came to.
    digests: BTreeMap<u64, Option<Digest>>,
    failures: Vec<u64>,
    lengths: Vec<Duration>,
    faults: Vec<usize>,
    /// How often each path was taken, and by how many seeds.
    paths: BTreeMap<String, (u64, u64)>,
}

impl Summary {
    fn add(&mut self, seed: u64, outcome: Outcome) {
        for violation in &outcome.violations {
            println!("seed {seed} broke {}: {}", violation.promise, violation.evidence);
        }
        self.failures.extend((!outcome.violations.is_empty()).then_some(seed));
        self.digests.insert(seed, outcome.digest);
        self.lengths.push(outcome.length);
        self.faults.push(outcome.faults);
        for (path, count) in outcome.paths {
            let (times, seeds) = self.paths.entry(path).or_default();
            (*times, *seeds) = (*times + count, *seeds + 1);
        }
    }

    fn print(&self, took: Duration) {
        println!("{:>10} {:>7}  what happened", "times", "seeds");
        for (path, (times, seeds)) in &self.paths {
            println!("{times:>10} {seeds:>7}  {path}");
        }
        println!(
            "{} seeds in {took:.1?}: {:.0?} simulated (each at least {:.0?}), {} faults (each at least {})",
            self.digests.len(),
            self.lengths.iter().sum::<Duration>(),
            self.lengths.iter().min().copied().unwrap_or_default(),
            self.faults.iter().sum::<usize>(),
            self.faults.iter().min().unwrap_or(&0),
        );
        println!("digest {}", Digest::of_value("runs", &self.digests));
        match self.failures.iter().min() {
            None => println!("no violation"),
            Some(seed) => println!(
                "{} seeds failed; replay one with `cargo xtask simulate --first {seed} --trace`",
                self.failures.len()
            ),
        }
    }
}

fn main() -> ExitCode {
    let Arguments { seeds, first, fail_fast, trace } = Arguments::parse();
    let (started, summary) = (Instant::now(), Mutex::new(Summary::default()));
    let has_failed = AtomicBool::new(false);
    let wanted = |_: &u64| !(fail_fast && has_failed.load(Ordering::Relaxed));
    (first..first.saturating_add(seeds)).take_while(wanted).par_bridge().for_each(|seed| {
        let outcome = simulate(seed, trace);
        has_failed.fetch_or(!outcome.violations.is_empty(), Ordering::Relaxed);
        summary.lock().add(seed, outcome);
    });
    summary.lock().print(started.elapsed());
    if has_failed.into_inner() { ExitCode::FAILURE } else { ExitCode::SUCCESS }
}

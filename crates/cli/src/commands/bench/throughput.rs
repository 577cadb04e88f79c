//! `coppice bench` without a subcommand

use std::time::Duration;

use coppice_lab::bench::throughput::{self, DiskFigures, Figures, Options};
use coppice_worker::link::MAX_WORKERS;

use crate::failure::Outcome;
use crate::output::Output;
use crate::runtime::{this_program, unless_stopped};

#[derive(clap::Args)]
#[group(skip)]
pub(super) struct Arguments {
    /// How long to measure for, after five seconds of warm-up
    #[arg(long, value_name = "N", default_value_t = 20, value_parser = clap::value_parser!(u32).range(1..))]
    seconds: u32,
    /// Pad each proof to this size, and also measure what the disk alone allows
    #[arg(long, value_name = "B", default_value_t = 0, value_parser = proof_bytes())]
    proof_bytes: u32,
    /// Give each leaf a witness of this size
    #[arg(long, value_name = "B", default_value_t = 0, conflicts_with = "backlog", value_parser = proof_bytes())]
    witness_bytes: u32,
    /// Leave out the measure of the disk alone, which takes longer than the benchmark
    #[arg(long)]
    no_disk: bool,
    /// Each prover's slots, of 1,200 in all. A prover with one gets single jobs only
    #[arg(long, value_name = "N", default_value_t = 2, value_parser = clap::value_parser!(u16).range(1..=64))]
    slots: u16,
    /// Have the provers take single jobs only, whatever their slots
    #[arg(long)]
    no_spans: bool,
    /// Pad each check to this much CPU time
    #[arg(long, value_name = "TIME", default_value = "0s", value_parser = humantime::parse_duration)]
    check: Duration,
    /// Give each coordinator so many worker processes
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(..=MAX_WORKERS as i64))]
    workers: Option<u32>,
    /// Pin each worker to so many cores of its own, and all else to the other cores. Needs `taskset`
    #[arg(long, value_name = "N", requires = "workers", value_parser = clap::value_parser!(u16).range(1..))]
    worker_cores: Option<u16>,
    /// Start with so many batches open, rounded up to tens, and keep them so. Those at the end are left unproved
    #[arg(long, value_name = "N", conflicts_with = "proof_bytes", value_parser = clap::value_parser!(u32).range(1..=10_000))]
    backlog: Option<u32>,
    /// Give the network a bridge on a local anvil, with a block each second and a balance sheet every 20
    #[arg(long)]
    chain: bool,
}

fn proof_bytes() -> impl clap::builder::TypedValueParser<Value = u32> {
    let most = coppice_market::Rules::default().max_proof_bytes.cast_signed();
    clap::value_parser!(u32).range(..=most)
}

pub(super) async fn run(arguments: Arguments, output: Output) -> Outcome {
    let options = Options {
        program: this_program()?,
        duration: Duration::from_secs(arguments.seconds.into()),
        proof_bytes: arguments.proof_bytes,
        check: arguments.check,
        workers: arguments.workers.unwrap_or(0),
        worker_cores: arguments.worker_cores,
        backlog: arguments.backlog,
        witness_bytes: arguments.witness_bytes,
        measures_disk: !arguments.no_disk,
        has_chain: arguments.chain,
        slots: arguments.slots,
        takes_spans: !arguments.no_spans,
    };
    let figures = unless_stopped(throughput::run(&options)).await??;
    output.print(&figures, describe(&figures));
    Ok(())
}

fn describe(figures: &Figures) -> String {
    let Figures { leaves_per_s, jobs_per_s, proofs_per_s, ack_ms, seconds, proofs_checked, .. } =
        figures;
    let disk = figures.disk.map(describe_disk);
    format!(
        "throughput      {leaves_per_s} leaves/s over {seconds} s: {jobs_per_s} jobs/s in {proofs_per_s} proofs/s\n\
         acknowledgement {} ms at the median, {} ms at p99\n\
         coordinators    {} us of CPU a job together, {} MiB resident in the largest\n\
         workers         {} us of CPU a job together\n\
         load generator  {} us of CPU a job\n\
         final proofs    {proofs_checked}, all valid{}",
        ack_ms.p50,
        ack_ms.p99,
        figures.coordinator_cpu_us_per_job,
        figures.coordinator_rss_mb,
        figures.worker_cpu_us_per_job,
        figures.load_cpu_us_per_job,
        disk.unwrap_or_default(),
    )
}

fn describe_disk(disk: DiskFigures) -> String {
    format!(
        "\ndisk alone      {} MB/s, or {} jobs/s, of which {:.0}% was reached\n\
         its first burst {} MB/s, of which {:.0}% was reached\n\
         written         {} MB/s",
        disk.disk_mb_per_s,
        disk.disk_jobs_per_s,
        disk.disk_share * 100.0,
        disk.disk_burst_mb_per_s,
        disk.disk_burst_share * 100.0,
        disk.written_mb_per_s,
    )
}

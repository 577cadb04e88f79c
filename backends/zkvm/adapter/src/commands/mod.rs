//! The command line, which is the same for every vendor.

mod prepare;

use std::fs;
use std::io::{self, Write};
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::process::{self, ExitCode};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use clap::{CommandFactory, FromArgMatches, Parser, Subcommand};
use coppice_backend::Purpose;
use coppice_proof::{GuestProgram, ProofSystem};

use crate::runner::{self, Limits};
use crate::{Gpu, Zkvm, ZkvmSystem, build_guest};

/// A Coppice backend that proves rollups' own Rust programs in a zkVM. It is unaudited.
///
/// Without a command it speaks the backend protocol on its standard input and output, so give its
/// path to `coppice`. The commands are for a rollup's operator.
#[derive(Parser)]
struct Arguments {
    /// The most jobs to prove at once. Give the prover as many --slots [default: 1, or all that fit the GPU]
    #[arg(long, env = "COPPICE_ZKVM_JOBS")]
    jobs: Option<NonZeroUsize>,
    /// Threads for each job [default: the cores divided by the jobs]
    #[arg(long, env = "COPPICE_ZKVM_THREADS")]
    threads: Option<NonZeroUsize>,
    /// A job that takes more of the host's memory is stopped [default: what the largest leaf needs]
    #[arg(long, env = "COPPICE_ZKVM_MEMORY_GIB", value_name = "GIB")]
    memory_gib: Option<u16>,
    #[command(subcommand)]
    command: Option<Command>,
}

#[derive(Subcommand)]
enum Command {
    /// Compile a guest. This needs rustup's `rust-src` component
    Build {
        /// The folder with the guest's Cargo.toml
        guest: PathBuf,
        /// Where to write the program
        #[arg(long, short, value_name = "FILE")]
        out: PathBuf,
    },
    /// Print the key with which a rollup registers a program
    Key {
        /// The ELF file
        program: PathBuf,
    },
    /// Execute a batch's leaves, and write the plan that states their end states and budgets
    Prepare(prepare::Arguments),
    /// List the GPUs that this program can see, as JSON, with the most jobs for each. It proves on the first
    Gpus,
    /// Build every circuit, and print the file of keys that this program must be built with
    DeriveKeys,
    #[command(hide = true)]
    Runner,
}

/// The whole of a backend's `main`.
pub fn main<Vendor: Zkvm>() -> ExitCode {
    let matches = Arguments::command().name(Vendor::NAME).version(Vendor::VERSION).get_matches();
    let arguments = Arguments::from_arg_matches(&matches).unwrap_or_else(|error| error.exit());
    run::<Vendor>(arguments).map_or_else(|error| fail(&error), |()| ExitCode::SUCCESS)
}

fn run<Vendor: Zkvm>(arguments: Arguments) -> Result<()> {
    let usual = Limits::new::<Vendor>()?;
    let jobs = match arguments.command {
        None => jobs_that_fit::<Vendor>(arguments.jobs)?,
        Some(_) => arguments.jobs.unwrap_or(NonZeroUsize::MIN),
    };
    let share = NonZeroUsize::new(usual.threads.get() / jobs);
    let limits = Limits {
        jobs,
        threads: arguments.threads.or(share).unwrap_or(NonZeroUsize::MIN),
        memory_bytes: arguments.memory_gib.map_or(usual.memory_bytes, |gib| u64::from(gib) << 30),
        shows_guest_output: arguments.command.is_some(),
        ..usual
    };
    match arguments.command {
        None => serve::<Vendor>(limits)?,
        Some(Command::Runner) => runner::serve::<Vendor::Prover>()?,
        Some(Command::Build { guest, out }) => write(&out, &build_guest(&guest)?)?,
        Some(Command::Key { program }) => {
            let program = GuestProgram::new(read(&program)?);
            let key = ZkvmSystem::<Vendor>::new(limits).program_key(&program, &|| false)?;
            println!("0x{}", hex::encode(key));
        }
        Some(Command::Prepare(arguments)) => {
            prepare::run(&arguments, &ZkvmSystem::<Vendor>::new(limits))?;
        }
        Some(Command::Gpus) => {
            let most = arguments.jobs.map_or(usize::MAX, NonZeroUsize::get);
            let gpus =
                gpus::<Vendor>()?.into_iter().map(|it| Gpu { jobs: it.jobs.min(most), ..it });
            println!("{}", serde_json::to_string_pretty(&Vec::from_iter(gpus))?);
        }
        Some(Command::DeriveKeys) => io::stdout().write_all(&Vendor::derive_keys()?)?,
    }
    Ok(())
}

fn gpus<Vendor: Zkvm>() -> Result<Vec<Gpu>> {
    Vendor::GPUS.map_or(Ok(Vec::new()), |list| list())
}

fn jobs_that_fit<Vendor: Zkvm>(wanted: Option<NonZeroUsize>) -> Result<NonZeroUsize> {
    let Some(Gpu { name, jobs, .. }) = gpus::<Vendor>()?.into_iter().next() else {
        return Ok(wanted.unwrap_or(NonZeroUsize::MIN));
    };
    let wanted = wanted.or(NonZeroUsize::new(jobs)).unwrap_or(NonZeroUsize::MIN);
    ensure!(wanted.get() <= jobs, "--jobs is {wanted}, and the {name} has memory for {jobs}");
    Ok(wanted)
}

fn serve<Vendor: Zkvm>(limits: Limits) -> Result<()> {
    Ok(coppice_backend::serve(Vendor::VERSION, |purpose| {
        let system = ZkvmSystem::<Vendor>::new(limits);
        if purpose == Purpose::Prove
            && let Err(error) = system.warm_up()
        {
            fail(&error.into());
            process::exit(1);
        }
        system
    })?)
}

fn fail(error: &anyhow::Error) -> ExitCode {
    eprintln!("error: {error:#}");
    ExitCode::FAILURE
}

fn read(path: &Path) -> Result<Bytes> {
    Ok(fs::read(path).with_context(|| format!("cannot read {}", path.display()))?.into())
}

fn write(path: &Path, bytes: &[u8]) -> Result<()> {
    fs::write(path, bytes).with_context(|| format!("cannot write {}", path.display()))
}

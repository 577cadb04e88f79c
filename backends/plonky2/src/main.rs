//! The program that coordinators, provers and `coppice batch verify` start.

use std::io::{self, Write};
use std::num::NonZeroUsize;
use std::process;

use clap::Parser;
use coppice_backend::Purpose;
use coppice_plonky2::{Plonky2, derive_keys};

/// A Coppice backend that makes real recursive proofs. It is unaudited.
///
/// It speaks the backend protocol on its standard input and output, so give its path to `coppice`.
#[derive(Parser)]
#[command(version)]
struct Arguments {
    /// Threads for each proof. Leave it at 1 for a prover that has a slot for each core
    #[arg(long, env = "COPPICE_PLONKY2_THREADS", default_value = "1")]
    threads: NonZeroUsize,
    /// Build every circuit, print what keys.bin must hold, and exit
    #[arg(long)]
    derive_keys: bool,
}

fn main() -> io::Result<()> {
    let arguments = Arguments::parse();
    if arguments.derive_keys {
        return io::stdout().write_all(&derive_keys());
    }
    coppice_backend::serve(env!("CARGO_PKG_VERSION"), |purpose| {
        let system = Plonky2::new(arguments.threads);
        if purpose == Purpose::Prove
            && let Err(error) = system.warm_up()
        {
            eprintln!("{error}");
            process::exit(1);
        }
        system
    })
}

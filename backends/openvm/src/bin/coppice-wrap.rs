//! Wraps final proofs for an EVM.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Instant;
use std::{fs, io};

use anyhow::{Context, Result};
use clap::Parser;
use coppice_openvm::wrap::{FinalProof, Parameters, Wrapper};
use serde_json::json;

/// Wraps final proofs of the OpenVM backend, so that a contract can verify them. It is unaudited.
#[derive(Parser)]
#[command(name = "coppice-wrap", version)]
enum Command {
    /// Derive the keys, which takes minutes, and write NAME.wrapped beside each NAME.proof
    Wrap {
        /// A ceremony's kzg_bn254_22.srs and kzg_bn254_23.srs
        #[arg(long, value_name = "DIR")]
        parameters: PathBuf,
        /// Also write the verifier's Solidity source. It depends only on the parameters and the VM
        #[arg(long, value_name = "FILE")]
        verifier: Option<PathBuf>,
        /// Then keep the keys, and wrap each file that a line of standard input names
        #[arg(long)]
        follow: bool,
        /// Final proofs
        #[arg(value_name = "FILE", required_unless_present_any = ["verifier", "follow"])]
        proofs: Vec<PathBuf>,
    },
    /// Write parameters with which anybody can forge. Their verifier deploys only on a local chain
    TestParameters {
        /// The folder for 1.6 GB of files
        #[arg(value_name = "DIR")]
        folder: PathBuf,
    },
}

fn main() -> ExitCode {
    let result = match Command::parse() {
        Command::Wrap { parameters, verifier, follow, proofs } => {
            wrap(&parameters, verifier.as_deref(), &proofs, follow)
        }
        Command::TestParameters { folder } => Parameters::write_for_tests(&folder),
    };
    result.inspect_err(complain).map_or(ExitCode::FAILURE, |()| ExitCode::SUCCESS)
}

fn wrap(folder: &Path, verifier: Option<&Path>, files: &[PathBuf], follow: bool) -> Result<()> {
    // Bad input is refused before the keys are derived.
    let parameters = Parameters::open(folder)?;
    let proofs = files.iter().map(|file| open(file)).collect::<Result<Vec<_>>>()?;
    let is_test = parameters.are_for_tests();
    if is_test {
        eprintln!("These are test parameters, so their proofs settle only on a local chain.");
    }
    let began = Instant::now();
    let wrapper = Wrapper::new(&parameters)?;
    eprintln!("derived the keys in {:.0?}", began.elapsed());
    if let Some(file) = verifier {
        write(file, &wrapper.verifier()?)?;
    }
    let wrap_one = |file: &Path, proof| {
        let (began, out) = (Instant::now(), file.with_extension("wrapped"));
        let proof = format!("0x{}", hex::encode(wrapper.wrap(proof)?));
        write(&out, &format!("{:#}\n", json!({ "proof": proof, "test_parameters": is_test })))?;
        eprintln!("wrapped {} in {:.1?}", file.display(), began.elapsed());
        println!("{}", out.display());
        anyhow::Ok(())
    };
    files.iter().zip(proofs).try_for_each(|(file, proof)| wrap_one(file, proof))?;
    for line in follow.then(|| io::stdin().lines()).into_iter().flatten() {
        let file = PathBuf::from(line?.trim());
        // A mistyped name must not cost the keys.
        match open(&file) {
            Ok(proof) => wrap_one(&file, proof)?,
            Err(error) => complain(&error),
        }
    }
    Ok(())
}

fn open(file: &Path) -> Result<FinalProof> {
    let open = || FinalProof::open(&fs::read(file)?);
    open().with_context(|| format!("cannot wrap {}", file.display()))
}

/// A reader never finds half a file.
fn write(file: &Path, text: &str) -> Result<()> {
    let partial = file.with_added_extension("partial");
    let written = fs::write(&partial, text).and_then(|()| fs::rename(&partial, file));
    written.with_context(|| format!("cannot write {}", file.display()))
}

fn complain(error: &anyhow::Error) {
    eprintln!("error: {error:#}");
}

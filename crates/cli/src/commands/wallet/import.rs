//! `coppice wallet import`

use std::io::{self, IsTerminal, Read};

use anyhow::Context;
use coppice_protocol::Key;
use zeroize::Zeroizing;

use crate::failure::{Failure, Outcome};
use crate::files::without_bom;
use crate::output::Output;

/// Far more than a key in hexadecimal needs.
const MOST_INPUT_BYTES: u64 = 1_024;

const EXAMPLES: &str = "\
The key is 64 hexadecimal digits, typed at a prompt or read from standard input. A keystore from
geth or Foundry needs no import: name it with --keystore.

Example:
  coppice wallet import treasury --password-file password.txt < private-key.hex";

#[derive(clap::Args)]
#[group(skip)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    #[command(flatten)]
    wallet: super::new::Arguments,
}

pub(crate) fn run(arguments: Arguments, output: Output) -> Outcome {
    let text = if io::stdin().is_terminal() {
        rpassword::prompt_password("Private key: ")
    } else {
        io::read_to_string(io::stdin().take(MOST_INPUT_BYTES))
    };
    let text = Zeroizing::new(text.context("cannot read the key")?);
    let key: Key =
        without_bom(&text).trim().parse().map_err(|error| Failure::bad_input("bad_key", error))?;
    arguments.wallet.keep(&key, output)
}

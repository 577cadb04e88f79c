//! `coppice wallet list`

use std::{fs, io};

use coppice_proof::Address;
use coppice_protocol::keystore;
use serde::Serialize;

use crate::failure::Outcome;
use crate::files;
use crate::options::Wallets;
use crate::output::Output;
use crate::table::Table;

const EXAMPLES: &str = "\
Example:
  coppice wallet list --json";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    #[command(flatten)]
    wallets: Wallets,
}

#[derive(Serialize, PartialEq, Eq, PartialOrd, Ord)]
struct Wallet {
    name: String,
    address: Option<Address>,
}

pub(crate) fn run(arguments: Arguments, output: Output) -> Outcome {
    let folder = arguments.wallets.folder();
    let found = match fs::read_dir(&folder) {
        Ok(found) => found.flatten().collect(),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
        Err(error) => return Err(files::unreadable(&folder, &error)),
    };
    let read = |file: &fs::DirEntry| {
        let address = keystore::address(&file.path()).ok()?;
        Some(Wallet { name: file.file_name().into_string().ok()?, address })
    };
    let mut wallets: Vec<_> = found.iter().filter_map(read).collect();
    wallets.sort();

    let mut table = Table::with_header(&["name", "address"]);
    for Wallet { name, address } in &wallets {
        table.row(&[name, &address.map_or("(encrypted)".into(), |address| address.to_string())]);
    }
    output.print(&wallets, table);
    Ok(())
}

//! A guest as an ordinary program, outside a zkVM.

use std::{env, fs, io, process};

use crate::{Claim, State, Transition, framing, leaf_claim};

const USAGE: &str = "arguments: STATE [WITNESS_FILE], with a transaction on each line of the input";

/// The whole of a guest's `main`.
///
/// In a zkVM it proves a leaf. Built for an ordinary target it proves nothing, and is for
/// debugging: `guest STATE [WITNESS_FILE] < transactions.txt` prints the state after the lines.
pub fn run(transition: impl Transition) {
    let (before, transactions, witness) = inputs().unwrap_or_else(|error| {
        eprintln!("{error}\n{USAGE}");
        process::exit(2)
    });
    let task = Claim { before, ..Claim::default() };
    println!("0x{}", hex::encode(leaf_claim(task, &transactions, &witness, transition).after));
}

fn inputs() -> io::Result<(State, Vec<u8>, Vec<u8>)> {
    let mut arguments = env::args().skip(1);
    let (state, mut before) = (arguments.next().unwrap_or_default(), State::default());
    hex::decode_to_slice(state.trim_start_matches("0x"), &mut before)
        .map_err(|_| io::Error::other("a state is 64 hexadecimal digits"))?;
    let witness = arguments.next().map(fs::read).transpose()?.unwrap_or_default();
    let lines: Vec<_> = io::stdin().lines().collect::<Result<_, _>>()?;
    Ok((before, framing::encode(lines), witness))
}

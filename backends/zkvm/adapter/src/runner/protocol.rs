//! The messages between the backend and a runner: postcard, after a length of four bytes.
//! Each goes with the number of its [`Lane`].

use std::io::{self, Read, Write};

use bytes::Bytes;
use coppice_guest::Hash;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{ChildProof, Execution};

/// A thread of a runner, which answers one request at a time. Only a GPU's prover has more than one.
pub(super) type Lane = usize;

#[derive(Serialize, Deserialize)]
pub(super) enum Request {
    /// Has no reply of its own. The lane's proof, if it is making one, soon fails.
    Cancel,
    /// Answered once the runner can execute.
    Start,
    /// Answered once it can prove without delay.
    WarmUp,
    /// Answered with the program's key. The runner keeps the program.
    Load {
        elf: Bytes,
    },
    KeyOnCpu {
        elf: Bytes,
    },
    Execute {
        elf: Bytes,
        inputs: Vec<Bytes>,
        budget: u64,
    },
    ProveLeaf {
        elf: Bytes,
        inputs: Vec<Bytes>,
    },
    ProveMerge {
        inputs: Vec<Bytes>,
        children: Box<[ChildProof; 2]>,
    },
}

#[derive(Serialize, Deserialize)]
pub(super) enum Reply {
    Ready,
    Key(Hash),
    Executed(Execution),
    Proof(Bytes),
    /// The vendor's code returned an error, or panicked.
    Error(String),
}

pub(super) fn write(mut socket: impl Write, message: &impl Serialize) -> io::Result<()> {
    let bytes = postcard::to_stdvec(message).map_err(io::Error::other)?;
    socket.write_all(&u32::try_from(bytes.len()).map_err(io::Error::other)?.to_be_bytes())?;
    socket.write_all(&bytes)
}

pub(super) fn read<Message: DeserializeOwned>(mut socket: impl Read) -> io::Result<Message> {
    let (mut length, mut bytes) = ([0; 4], Vec::new());
    socket.read_exact(&mut length)?;
    socket.take(u32::from_be_bytes(length).into()).read_to_end(&mut bytes)?;
    postcard::from_bytes(&bytes).map_err(io::Error::other)
}

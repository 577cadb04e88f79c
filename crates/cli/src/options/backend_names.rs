//! Finds a misspelt `--backend` name on a server.
//!
//! The genesis file cannot tell it from the name of a system that an amendment is about to add.
//! The program can, since its greeting says which system it is.

use std::path::PathBuf;

use coppice_backend::{Deadlines, Process, Programs, Purpose};
use coppice_protocol::GenesisFile;
use tokio::sync::oneshot;

use crate::failure::Failure;

/// Ends only if one of the `programs` is a backend for another system than its name says.
/// A backend may take minutes to start, so a server runs meanwhile.
pub(crate) async fn misnamed_backend(mut programs: Programs, genesis: PathBuf) -> Failure {
    // The server reports a bad genesis file itself, and supervises the programs that the file lists.
    let genesis = GenesisFile::load(&genesis);
    programs.retain(|name, _| genesis.as_ref().is_ok_and(|it| !it.backends.contains_key(name)));
    let (tell, told) = oneshot::channel();
    std::thread::spawn(move || {
        for (system, program) in programs {
            match Process::start(&program, Purpose::Check, Deadlines::default(), &|| {
                tell.is_closed()
            }) {
                Ok(process) if process.greeting().name != system => {
                    let name = process.greeting().name;
                    let advice = format!("{program} is a backend for {name}; call it by that name");
                    return drop(tell.send(Failure::bad_backend(system, advice)));
                }
                Ok(_) => {}
                Err(reason) => tracing::warn!(%system, "a backend does not start: {reason}"),
            }
        }
    });
    match told.await {
        Ok(failure) => failure,
        Err(_) => std::future::pending().await,
    }
}

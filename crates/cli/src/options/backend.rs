//! The programs that this machine runs for a network's proof systems.

use coppice_backend::{Deadlines, Greeting, Process, Program, Programs, Purpose};
use coppice_client::Client;
use coppice_lab::live::Backends;
use coppice_proof::{GuestProgram, ProofSystem, SystemName, Systems};

use crate::failure::{Failure, Outcome};

#[derive(clap::Args, Default)]
pub(crate) struct BackendOptions {
    /// The program for a proof system other than the stand-in, with any arguments; may be repeated
    #[arg(long, env = "COPPICE_BACKEND", value_name = "NAME=PROGRAM", value_parser = parse)]
    #[arg(help_heading = "Proofs")]
    backend: Vec<(SystemName, Program)>,
}

impl BackendOptions {
    pub(crate) fn programs(&self) -> Programs {
        self.backend.iter().cloned().collect()
    }

    /// The network's proof systems, once each of these programs has started or failed to.
    /// They include any that are `wanted` without a program.
    pub(crate) async fn checkers(
        &self,
        client: &Client,
        wanted: &[SystemName],
    ) -> Outcome<Systems> {
        let names = Vec::from_iter(self.programs().into_keys().chain(wanted.iter().copied()));
        let systems =
            client.catalog(&names).await?.start_systems(&self.programs(), Purpose::Check)?;
        systems.wait_until_started();
        Ok(systems)
    }

    /// Starts the program for `system`, if there is one, and takes its word for who it is.
    pub(crate) fn start(&self, system: SystemName) -> Outcome<Option<Process>> {
        self.start_for(system, Purpose::Check)
    }

    /// The key of a guest `program`, as the backend for `system` finds it.
    pub(crate) fn program_key(
        &self,
        system: SystemName,
        program: &GuestProgram,
    ) -> Outcome<Vec<u8>> {
        let advice = format!(
            "give --backend {system}=PROGRAM to find the program's key; `coppice rollup` also \
             takes the key as --settings"
        );
        let process = self.start_for(system, Purpose::Prove)?;
        let key = process
            .ok_or_else(|| Failure::bad_input("usage", advice))?
            .program_key(program, &|| false);
        key.map(Vec::from).map_err(|error| Failure::bad_input("bad_program", error))
    }

    fn start_for(&self, system: SystemName, purpose: Purpose) -> Outcome<Option<Process>> {
        let Some(program) = self.programs().remove(&system) else { return Ok(None) };
        let process = Process::start(&program, purpose, Deadlines::default(), &|| false);
        let process = process.map_err(|reason| Failure::bad_backend(system, reason))?;
        match process.greeting().name {
            name if name == system => Ok(Some(process)),
            name => Err(Failure::bad_backend(system, format!("{program} is a backend for {name}"))),
        }
    }

    /// The programs for a network that the lab runs, whose processes may start anywhere.
    pub(crate) fn for_the_lab(&self) -> Outcome<Backends> {
        self.with_greetings(&self.greetings()?)
    }

    /// The same, once the programs have given their [`Self::greetings`].
    pub(crate) fn with_greetings(&self, greetings: &[Greeting]) -> Outcome<Backends> {
        let here = std::env::current_dir().map_err(anyhow::Error::from)?;
        let mut backends = Backends::default();
        for ((_, program), greeting) in self.backend.iter().zip(greetings) {
            let mut program = program.clone();
            program.anchor(&here);
            backends.add(program, greeting);
        }
        Ok(backends)
    }

    /// What each program says of itself.
    pub(crate) fn greetings(&self) -> Outcome<Vec<Greeting>> {
        let started = self.backend.iter().filter_map(|&(name, _)| self.start(name).transpose());
        started.map(|process| Ok(process?.greeting().clone())).collect()
    }
}

fn parse(text: &str) -> Result<(SystemName, Program), String> {
    let (name, program) =
        text.split_once('=').ok_or("give a name, an equals sign and a program")?;
    let name = name.parse().map_err(|error| format!("{error}"))?;
    Ok((name, program.parse().map_err(|error| format!("{error}"))?))
}

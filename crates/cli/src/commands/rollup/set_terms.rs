//! `coppice rollup set-terms`

use std::iter::once;
use std::path::PathBuf;

use coppice_client::{AgreedRollup, Error, Signer};
use coppice_market::{BatchTerms, RefusalCode, Span};
use coppice_proof::{
    BatchQuery, GuestProgram, Profile, RollupName, Sequence, Settings, SystemName,
};

use crate::failure::{Failure, Outcome};
use crate::options::{BackendOptions, SignerOptions, parse_settings, parse_span, read_program};
use crate::output::Output;

const CHANGE_PENDING: &str = "change_pending";

const EXAMPLES: &str = "\
Accepted batches keep their terms, and their proofs still verify. What you leave out stays as it is.
Only the owner's key may do this. It is safe to repeat, and it also finishes the upload of a program.
Each run burns the network's `order_fee`.

Under a new proof system the rollup goes on from the state that it has reached. So both systems
must mean the same by a state.

Examples:
  coppice rollup set-terms heron --window 5m --backlog-limit 10
  coppice rollup set-terms heron --program guest.elf --backend openvm=coppice-openvm
  coppice rollup set-terms heron --system plonky2 --from 1200";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    /// The rollup
    name: RollupName,
    #[command(flatten)]
    changes: Changes,
    /// The first batch that has the new terms [default: the next]
    #[arg(long, value_name = "N")]
    from: Option<Sequence>,
    /// Cancel the changes that start at a later batch
    #[arg(long)]
    cancel_later: bool,
    #[command(flatten)]
    backends: BackendOptions,
    #[command(flatten)]
    signing: SignerOptions,
}

#[derive(clap::Args, Default, PartialEq)]
struct Changes {
    /// From a batch's seal to its deadline
    #[arg(long, value_name = "TIME", value_parser = parse_span)]
    window: Option<Span>,
    /// The most batches that may be accepted and not yet final
    #[arg(long, value_name = "N")]
    backlog_limit: Option<u32>,
    /// The proof system. A new one takes over neither the program nor, unless both are stand-ins, the
    /// settings
    #[arg(long, value_name = "NAME")]
    system: Option<SystemName>,
    /// The guest program, for a zkVM
    #[arg(long, value_name = "FILE")]
    program: Option<PathBuf>,
    /// The proof system's own settings, in hexadecimal. With a program they are its key
    /// [default: the key that --backend finds]
    #[arg(long, value_name = "HEX", value_parser = parse_settings)]
    settings: Option<Settings>,
}

/// Works out the new terms, as often as another order comes in between.
struct Editor {
    changes: Changes,
    cancel_later: bool,
    backends: BackendOptions,
    /// The program to upload. It is kept, since a backend may take long to find its key.
    program: Option<Keyed>,
}

/// A program, and the settings that name it for a `system` and a given `key`.
struct Keyed {
    system: SystemName,
    key: Option<Settings>,
    program: GuestProgram,
    settings: Settings,
}

/// Why the terms were not changed.
enum Halt {
    Input(Failure),
    Network(Error),
}

impl From<Error> for Halt {
    fn from(error: Error) -> Halt {
        Halt::Network(error)
    }
}

impl From<Halt> for Failure {
    fn from(halt: Halt) -> Failure {
        match halt {
            Halt::Network(it) => Failure::from(it).if_unanswered("It is safe to run this again."),
            Halt::Input(failure) => failure,
        }
    }
}

impl Halt {
    /// Whether the rollup's batcher has been quicker than the order.
    fn is_overtaken(&self) -> bool {
        matches!(self, Halt::Network(it) if it.is(RefusalCode::AlreadyAccepted))
    }

    /// Whether a change that has applied could be halted so, once a later one has been made.
    fn may_meet_a_repeat(&self) -> bool {
        self.is_overtaken() || matches!(self, Halt::Input(it) if it.code == CHANGE_PENDING)
    }
}

impl Editor {
    /// Orders the terms for the next batch, or for a later one if a batcher keeps overtaking the order.
    /// Returns that batch.
    async fn order_ahead_of_batcher(
        &mut self,
        signer: &Signer,
        name: RollupName,
    ) -> Result<Sequence, Halt> {
        let meant = signer.client().agreed_rollup(name).await?.next.sequence;
        // The first try may have waited for a program's key, so it says nothing of how long an order
        // takes. But a cancellation has no try to spare, since the change that it cancels may start.
        let (mut put_off, mut counted_from) = (meant, self.cancel_later.then_some(meant));
        loop {
            match self.order(signer, name, meant, put_off).await {
                Err(halt) if halt.is_overtaken() => {}
                answer => return answer,
            }
            // The next try leaves room for as many batches again.
            let next = signer.client().agreed_rollup(name).await?.next.sequence;
            put_off = Sequence(next.0 + next.0.saturating_sub(counted_from.get_or_insert(next).0));
        }
    }

    /// Returns once the next batch has the terms that were ordered for the `first`. Each try either
    /// gives it those, or is overtaken by a batch that brings the `first` nearer. So this ends.
    async fn bring_forward(
        &mut self,
        signer: &Signer,
        name: RollupName,
        mut first: Sequence,
    ) -> Result<(), Halt> {
        loop {
            let rollup = signer.client().agreed_rollup(name).await?;
            let next = rollup.next.sequence;
            if first <= next || rollup.terms_of_batch(next) == rollup.terms_of_batch(first) {
                return Ok(());
            }
            match self.order(signer, name, next, next).await {
                Err(halt) if halt.is_overtaken() => {}
                answer => first = answer?,
            }
        }
    }

    /// Succeeds if the batch `from`, or else the next, has the changes already, and so has each later version.
    /// It orders the last version again, since another process's change may be on its way.
    async fn reaffirm(
        &mut self,
        signer: &Signer,
        name: RollupName,
        from: Option<Sequence>,
    ) -> Result<Option<Sequence>, Halt> {
        let (client, mut rollup) = (signer.client(), signer.client().agreed_rollup(name).await?);
        let from = from.unwrap_or(rollup.next.sequence);
        if let Some(mut past) = rollup.versions.first().filter(|it| from < it.from).cloned() {
            // The market has forgotten that batch's terms. Its backlog limit no longer matters.
            let Profile { system, settings, .. } = client.profile_in(&rollup, from).await?;
            let batch = client.agreed_batch(BatchQuery::latest(name, from)).await?;
            let window = batch.admission.deadline - batch.sealed_at;
            (past.from, past.terms) = (from, BatchTerms { system, settings, window, ..past.terms });
            rollup.versions.insert(0, past);
        }
        for start in once(from).chain(rollup.versions.iter().map(|it| it.from.max(from))) {
            let has_them =
                self.terms(&rollup, start).map_err(Halt::Input)? == rollup.terms_of_batch(start);
            if !has_them || self.cancel_later {
                return Ok(None);
            }
        }
        let unchanged = |rollup: &AgreedRollup| {
            let last = rollup.versions.last().map_or(from, |it| it.from);
            Ok::<_, Halt>((last, rollup.terms_of_batch(last)))
        };
        signer.change_terms(name, unchanged).await?;
        Ok(Some(from))
    }

    /// Orders one [edit](Self::edit), and returns its first batch.
    async fn order(
        &mut self,
        signer: &Signer,
        name: RollupName,
        meant: Sequence,
        put_off: Sequence,
    ) -> Result<Sequence, Halt> {
        let mut first = put_off;
        let edit = |rollup: &_| self.edit(rollup, meant, put_off).inspect(|it| first = it.0);
        signer.change_terms(name, edit).await?;
        Ok(first)
    }

    /// The first batch that has the new terms, and those terms. They were `meant` for some batch, and
    /// may be `put_off` to a later one, but not past a change that they are to cancel.
    fn edit(
        &mut self,
        rollup: &AgreedRollup,
        meant: Sequence,
        put_off: Sequence,
    ) -> Result<(Sequence, BatchTerms), Halt> {
        let (first, start) = if self.cancel_later {
            let start = meant.max(rollup.next.sequence);
            let pending = rollup.versions.iter().map(|it| it.from).filter(|&from| from > start);
            (pending.fold(put_off, Sequence::min), start)
        } else {
            (put_off, put_off.max(rollup.next.sequence))
        };
        let terms = self.terms(rollup, start).map_err(Halt::Input)?;
        let mut later = rollup.versions.iter().filter(|it| it.from > start);
        if let Some(pending) = later.find(|it| it.terms != terms && !self.cancel_later) {
            let advice = format!(
                "{} is to change its terms at batch {}, and this would undo that; add \
                 --cancel-later, and then make that change again",
                rollup.registration.name, pending.from
            );
            return Err(Halt::Input(Failure::bad_input(CHANGE_PENDING, advice)));
        }
        Ok((first, terms))
    }

    /// The terms of the batch numbered `start`, with the changes.
    fn terms(&mut self, rollup: &AgreedRollup, start: Sequence) -> Outcome<BatchTerms> {
        let (before, changes) = (rollup.terms_of_batch(start), &self.changes);
        let system = changes.system.unwrap_or(before.system);
        let is_stand_in = system.is_stand_in();
        // The stand-in takes no empty settings, so a rollup that returns to it has those that it
        // registered. They go without their program, which the network may no longer have.
        let registered = rollup.registration.terms();
        let kept = if before.system == system {
            before.settings.clone()
        } else if is_stand_in && before.system.is_stand_in() {
            Settings::new(before.settings.own()).expect("a part of settings is short enough")
        } else if is_stand_in && registered.system.is_stand_in() {
            Settings::new(registered.settings.own()).expect("a part of settings is short enough")
        } else {
            Settings::default()
        };
        let settings = match (&changes.program, changes.settings.clone(), kept.program()) {
            (Some(path), key, _) => {
                // The stand-in has no keys, and keeps its own settings.
                let key = key.or(is_stand_in.then_some(kept));
                let keyed = match self.program.take() {
                    Some(known) if known.system == system && known.key == key => known,
                    _ => {
                        let (program, settings) =
                            read_program(path, system, key.as_ref(), &self.backends)?;
                        Keyed { system, key, program, settings }
                    }
                };
                self.program.insert(keyed).settings.clone()
            }
            (None, Some(key), Some(program)) if key.program().is_none() => {
                let settings = Settings::with_program(program, key.own());
                settings.map_err(|error| Failure::bad_input("bad_program", error))?
            }
            (None, settings, _) => settings.unwrap_or(kept),
        };
        let window = changes.window.unwrap_or(before.window);
        let backlog_limit = changes.backlog_limit.unwrap_or(before.backlog_limit);
        Ok(BatchTerms { system, settings, window, backlog_limit })
    }
}

pub(crate) async fn run(arguments: Arguments, output: Output) -> Outcome {
    let Arguments { name, changes, from, cancel_later, backends, signing } = arguments;
    if changes == Changes::default() && !cancel_later {
        let advice =
            "name what to change: --window, --backlog-limit, --system, --program or --settings";
        return Err(Failure::bad_input("usage", advice));
    }
    let signer = signing.connect(false).await?;
    let mut editor = Editor { changes, cancel_later, backends, program: None };
    let ordered = match from {
        Some(from) => editor.order(&signer, name, from, from).await,
        None => editor.order_ahead_of_batcher(&signer, name).await,
    };
    let first = match ordered {
        Err(halt) if halt.may_meet_a_repeat() => {
            editor.reaffirm(&signer, name, from).await?.ok_or(halt)
        }
        ordered => ordered,
    }?;
    let output = output.once_applied();
    if let Some(Keyed { program, .. }) = &editor.program {
        upload(&signer, name, program, output).await?;
    }
    if from.is_none() {
        let advice = format!("The new terms hold from batch {first} at the latest.");
        let answer = editor.bring_forward(&signer, name, first).await;
        answer.map_err(|halt| Failure::from(halt).once_applied().advising(&advice))?;
    }
    super::show::show(signer.client(), name, output).await.map_err(Failure::once_applied)
}

/// Uploads the program that an order has just named.
pub(super) async fn upload(
    signer: &Signer,
    name: RollupName,
    program: &GuestProgram,
    output: Output,
) -> Outcome {
    let _progress = output.spinner("uploading the program");
    let advice = "Only the upload is missing. Finish it with `coppice rollup set-terms --program`.";
    let answer = signer.upload_program(name, program).await;
    answer.map_err(|error| Failure::from(error).once_applied().advising(advice))
}

#[cfg(test)]
mod tests {
    use coppice_market::{Blob, Registration, TermsVersion};
    use coppice_proof::{Address, Digest, StandInSettings, State, Work};

    use super::*;

    /// A rollup on the stand-in, whose next batch is number 6.
    fn heron() -> AgreedRollup {
        let registration = Registration {
            name: "heron".parse().unwrap(),
            profile: StandInSettings::new(Work(1), Work(1)).profile("0".parse().unwrap()),
            start: State(Digest::ZERO),
            window: Span::seconds(60),
            backlog_limit: 9,
            thrifty: false,
        };
        let (operator, next) = (Address::ZERO, "heron/6".parse().unwrap());
        AgreedRollup { registration, operator, next, versions: Vec::new() }
    }

    fn version(from: u64, terms: BatchTerms) -> TermsVersion {
        let from = Sequence(from);
        TermsVersion { from, terms, program: None, awaits_program: false, declaration: None }
    }

    #[test]
    fn a_cancellation_is_not_put_off_past_the_change_that_it_cancels() {
        let mut rollup = heron();
        let present = rollup.registration.terms();
        rollup.versions.push(version(8, BatchTerms { backlog_limit: 1, ..present.clone() }));
        let (changes, backends) = Default::default();
        let mut editor = Editor { changes, cancel_later: true, backends, program: None };
        let edited = editor.edit(&rollup, Sequence(2), Sequence(10)).ok();
        assert_eq!(edited, Some((Sequence(8), present)));
    }

    #[test]
    fn a_return_to_the_stand_in_names_no_program_that_nobody_uploads() {
        let mut rollup = heron();
        let plain = rollup.registration.terms();
        rollup.registration.profile.settings =
            Settings::with_program(Blob::of(b"guest"), plain.settings.own()).unwrap();
        let system = "plonky2".parse().unwrap();
        rollup.versions.push(version(3, BatchTerms { system, ..plain.clone() }));
        let changes = Changes { system: Some(plain.system), ..Changes::default() };
        let (cancel_later, backends) = Default::default();
        let mut editor = Editor { changes, cancel_later, backends, program: None };
        assert_eq!(editor.terms(&rollup, Sequence(6)).ok(), Some(plain));
    }
}

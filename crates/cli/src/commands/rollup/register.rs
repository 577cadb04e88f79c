//! `coppice rollup register`

use coppice_client::{AgreedRollup, Signer};
use coppice_market::{Instruction, RefusalCode, Registration, Span};
use coppice_proof::{Digest, RollupName, State, SystemName};
use serde_json::json;

use crate::failure::{Failure, Outcome};
use crate::options::{BackendOptions, NOTHING_SENT, OrderOptions, ProfileOptions, parse_span};
use crate::output::Output;
use crate::shell;

const EXAMPLES: &str = "\
It is safe to repeat: if you have registered the rollup on these terms, nothing is paid again.

Examples:
  coppice rollup register heron
  coppice rollup register heron --window 5m --backlog-limit 10 --depth 4
  coppice rollup register heron --window 1h --thrifty
  coppice rollup register heron --system plonky2 --depth 2
  coppice rollup register heron --system openvm --program guest.elf --backend openvm=coppice-openvm";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    /// The rollup's name, which nobody else can then take
    name: RollupName,
    /// From a batch's seal to its deadline
    #[arg(long, value_name = "TIME", default_value = "10m", value_parser = parse_span)]
    window: Span,
    /// The most batches that may be accepted and not yet final
    #[arg(long, value_name = "N", default_value_t = 40)]
    backlog_limit: u32,
    /// Meet each deadline at the least cost, with no races while there is time [default: hurry, for
    /// the soonest finality]
    #[arg(long)]
    thrifty: bool,
    /// The state before the first batch, as 32 bytes in hexadecimal [default: zero]
    #[arg(long, value_name = "STATE")]
    start: Option<State>,
    #[command(flatten)]
    profile: ProfileOptions,
    #[command(flatten)]
    backends: BackendOptions,
    #[command(flatten)]
    order: OrderOptions,
}

pub(crate) async fn run(arguments: Arguments, output: Output) -> Outcome {
    let Arguments { name, window, backlog_limit, thrifty, start, profile, backends, order } =
        arguments;
    let is_open = profile.leaves_the_stand_in_open();
    let ((mut profile, program), start) =
        (profile.resolve(&backends)?, start.unwrap_or(State(Digest::ZERO)));
    let is_stand_in = profile.system.is_stand_in();
    if program.is_some() && is_stand_in {
        tracing::warn!(
            "the stand-in stores a program, and never runs it; name a zkVM with --system"
        );
    }
    let signer = order.signer().await?;
    if is_open {
        profile.system = stand_in_for(&signer, name).await?;
    }
    let registration = Registration { name, profile, start, window, backlog_limit, thrifty };
    let earlier = if order.is_repeat() { None } else { registered(&signer, &registration).await? };
    if earlier.is_none() {
        let answer = order.give(&signer, Instruction::Register(registration.clone())).await;
        // Another run of this command may have been quicker.
        let is_taken = answer.as_ref().is_err_and(|it| it.code == "rollup_exists");
        if !is_taken || registered(&signer, &registration).await?.is_none() {
            answer?;
        }
    }
    let output = output.once_applied();
    // The rollup may have changed its program since an earlier run.
    if let Some(program) = &program
        && earlier.is_none_or(|it| it.names(program))
    {
        super::set_terms::upload(&signer, name, program, output).await?;
    }
    if let Err(Failure { message, .. }) = super::show::show(signer.client(), name, output).await {
        tracing::warn!("the order did apply, but the rollup cannot be shown: {message}");
        output.print(&json!({ "registration": { "name": name } }), format!("Registered {name}."));
    }
    let plan = if program.is_some() && !is_stand_in { " --plan PLAN" } else { "" };
    output.hint(format!("batch submit --rollup {}{plan} --wait FILE", shell::quote(name)));
    Ok(())
}

/// The stand-in that the rollup has registered, since a repeat must give the same terms though the
/// rules have changed. Otherwise the one that the network prefers.
async fn stand_in_for(signer: &Signer, name: RollupName) -> Outcome<SystemName> {
    let client = signer.client();
    let (rollup, rulebook) = tokio::join!(client.agreed_rollup(name), client.agreed_rulebook());
    let registered = rollup.ok().map(|it| it.registration.profile.system);
    let rulebook = rulebook.map_err(|error| Failure::from(error).if_unanswered(NOTHING_SENT))?;
    Ok(registered.filter(|it| it.is_stand_in()).unwrap_or(rulebook.preferred_stand_in()))
}

/// The rollup, if the account of `signer` operates it, and it was registered on exactly these terms.
async fn registered(signer: &Signer, terms: &Registration) -> Outcome<Option<AgreedRollup>> {
    match signer.client().agreed_rollup(terms.name).await {
        Ok(rollup) => {
            Ok(Some(rollup)
                .filter(|it| it.operator == signer.account() && it.registration == *terms))
        }
        Err(error) if error.is(RefusalCode::UnknownRollup) => Ok(None),
        Err(error) => Err(Failure::from(error).if_unanswered(NOTHING_SENT)),
    }
}

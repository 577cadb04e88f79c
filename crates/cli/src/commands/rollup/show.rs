//! `coppice rollup show`

use coppice_client::Client;
use coppice_market::{Amount, BatchTerms, QuoteQuery, RollupView, Span, TermsVersion};
use coppice_proof::{Declaration, Position, Profile, RollupName, StandInSettings};
use serde::Serialize;

use crate::failure::Outcome;
use crate::options::{NetworkOptions, ProfileOptions};
use crate::output::Output;
use crate::table::Table;
use crate::time::length;

const EXAMPLES: &str = "\
Example:
  coppice rollup show heron";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    /// The rollup
    name: RollupName,
    #[command(flatten)]
    network: NetworkOptions,
}

pub(crate) async fn run(Arguments { name, network }: Arguments, output: Output) -> Outcome {
    show(&network.client()?, name, output).await
}

#[derive(Serialize)]
struct Rollup {
    #[serde(flatten)]
    view: RollupView,
    /// What a batch escrows at the present price, if its size makes no difference.
    fee: Option<Amount>,
    /// What each batch burns before its data is counted.
    least_handling_fee: Amount,
    /// What each MiB of its data burns.
    storage_price: Amount,
}

pub(super) async fn show(client: &Client, name: RollupName, output: Output) -> Outcome {
    let (view, rules) = (client.rollup(name).await?, client.rules().await?);
    let BatchTerms { window, backlog_limit, .. } = &view.next_terms();
    let profile = &view.next_profile();
    let fee = match StandInSettings::of(profile) {
        Ok(_) => Some(client.quote(QuoteQuery::new(name, 1)).await?.fee),
        Err(_) => None,
    };

    warn_if_too_short(*window, profile);

    let mode = match view.registration.thrifty {
        true => "thrifty: each deadline at the least cost",
        false => "hurry: the soonest finality",
    };
    let offer =
        view.offered_to.map(|to| format!(", who has offered it to {to}")).unwrap_or_default();
    let mut table = Table::default();
    table
        .field("rollup", name)
        .field("operator", format!("{}{offer}", view.operator))
        .field(
            "proofs",
            format!("{} {}", profile.system, ProfileOptions::flags(profile, profile.depth.tree())),
        )
        .field("window", length(*window))
        .field("mode", mode)
        .field("backlog limit", backlog_limit)
        .field("batches", format!("{} accepted, {} final", view.next_sequence, view.next_final))
        .field("epoch", format!("{}, counting its abandons", view.epoch))
        .field("state", view.state);
    if let Some(Declaration { proof_bytes, max_proof_bytes, check_micros }) = view.declaration {
        let size = format!("{proof_bytes} bytes a proof, and {max_proof_bytes} at most");
        table.field("declared", format!("{size}; {check_micros} µs a check"));
    }
    for version in &view.versions {
        table.field("terms", describe(version));
    }
    if let Some(fee) = fee {
        table.field("fee", format!("{fee} a batch of the registered tree and work; what provers do not earn is refunded"));
    }
    let (least_handling_fee, storage_price) = (
        rules.handling_fee(profile, profile.depth.tree(), view.declaration, 0),
        rules.storage_price,
    );
    let handling = format!("{least_handling_fee} a batch and {storage_price} a MiB of data, burnt");
    table.field("handling fee", handling);
    output.print(&Rollup { view, fee, least_handling_fee, storage_price }, table);
    Ok(())
}

/// No number of provers shortens the way from a leaf to the root. Only the stand-in's terms state its work.
fn warn_if_too_short(window: Span, profile: &Profile) {
    let Ok(settings) = StandInSettings::of(profile) else { return };
    let (leaf, tree) = (Position::leaf(0), profile.depth.tree());
    let path = Span(
        tree.ancestors(leaf)
            .filter(|it| !it.is_leaf())
            .chain([leaf])
            .map(|job| settings.work(job).0)
            .sum(),
    );
    if path > window {
        tracing::warn!(
            "a leaf and the merges above it take {} on the reference prover, and the window is {}: \
             batches will be late unless provers are faster than that",
            length(path),
            length(window)
        );
    }
}

fn describe(TermsVersion { from, terms, program, awaits_program, .. }: &TermsVersion) -> String {
    let BatchTerms { system, window, backlog_limit, .. } = terms;
    let window = length(*window);
    let program =
        program.map(|it| format!(", program {}, {} bytes", it.digest, it.size)).unwrap_or_default();
    let advice = if *awaits_program {
        "; NOT UPLOADED: run `coppice rollup set-terms --program`"
    } else {
        ""
    };
    format!(
        "from batch {from}: {system}, window {window}, backlog limit {backlog_limit}{program}{advice}"
    )
}

//! `coppice batch watch`

use coppice_client::Client;
use coppice_market::{BatchChange, BatchRecord, RollupEvent};
use coppice_proof::{BatchQuery, RollupName};
use futures::TryStreamExt;
use serde::Serialize;

use super::progress;
use super::standing::Standing;
use crate::failure::{Failure, Outcome};
use crate::options::NetworkOptions;
use crate::output::Output;
use crate::shell;
use crate::time::{date, length};

const EXAMPLES: &str = "\
Examples:
  coppice batch watch kestrel/12                  until it is final; exits with 4 if late, 6 if abandoned
  coppice batch watch kestrel                     every batch, from now on
  coppice batch watch kestrel --cursor 0 --json   from the first, with no gap and no repeat";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    /// A batch, such as kestrel/12, or a rollup
    #[arg(value_name = "BATCH|ROLLUP", value_parser = parse_subject)]
    subject: Subject,
    /// The first of a rollup's events to print [default: the next to happen]
    #[arg(long, value_name = "N")]
    cursor: Option<u64>,
    #[command(flatten)]
    network: NetworkOptions,
}

#[derive(Clone)]
enum Subject {
    Batch(BatchQuery),
    Rollup(RollupName),
}

#[derive(Serialize)]
struct Ended {
    #[serde(flatten)]
    record: BatchRecord,
    #[serde(flatten)]
    standing: Standing,
}

fn parse_subject(text: &str) -> anyhow::Result<Subject> {
    Ok(if text.contains('/') {
        Subject::Batch(text.parse()?)
    } else {
        Subject::Rollup(text.parse()?)
    })
}

pub(crate) async fn run(arguments: Arguments, output: Output) -> Outcome {
    let client = arguments.network.lasting_client()?;
    match (arguments.subject, arguments.cursor) {
        (Subject::Rollup(rollup), cursor) => watch_rollup(&client, rollup, cursor, output).await,
        (Subject::Batch(batch), None) => {
            let record = progress::follow(&client, batch, output).await?;
            let batch = record.admission.batch;
            let next = format!("{} batch proof {}", shell::program(), shell::quote(batch));
            let standing = Standing::of(&client, &record, arguments.network.patience()).await;
            let text = format!("{batch} is final{standing}. Next: {next}");
            output.print(&Ended { record, standing }, text);
            progress::require_on_time(&record)
        }
        (Subject::Batch(_), Some(_)) => {
            Err(Failure::bad_input("usage", "--cursor counts a rollup's events; name a rollup"))
        }
    }
}

async fn watch_rollup(
    client: &Client,
    rollup: RollupName,
    cursor: Option<u64>,
    output: Output,
) -> Outcome {
    let cursor = cursor.unwrap_or(client.rollup(rollup).await?.next_cursor);
    let mut events = client.watch_rollup(rollup, cursor);
    while let Some(event) = events.try_next().await? {
        let line = format!("{}  {}", date(event.time), describe(&event));
        if output.print_item(&event, line).is_break() {
            break;
        }
    }
    Ok(())
}

/// What happened, in words.
pub(crate) fn describe(RollupEvent { time, change, batch, objection, .. }: &RollupEvent) -> String {
    let (name, age) = (batch.admission.batch, length(*time - batch.sealed_at));
    match change {
        BatchChange::Admitted => {
            let rewound =
                batch.admission.rewind.map(|it| format!(", {}", progress::rewound_to(it)));
            let (count, rewound) = (batch.transaction_count, rewound.unwrap_or_default());
            let label = batch.label.map(|it| format!(", labelled {it:?}")).unwrap_or_default();
            format!("{name} accepted, with {count} transactions{rewound}{label}")
        }
        BatchChange::Late => format!("{name} is LATE, and goes on proving"),
        BatchChange::Failing => {
            let failure = progress::failure(batch).unwrap_or_else(|| "FAILING".into());
            format!("{name} is {failure}{}", progress::objection(objection.as_ref()))
        }
        BatchChange::Objected => {
            format!("{name} may be unprovable{}", progress::objection(objection.as_ref()))
        }
        BatchChange::Final if batch.late => format!("{name} FINAL after {age}, late"),
        BatchChange::Final => format!("{name} FINAL after {age}, on time"),
        BatchChange::Abandoned => format!("{name} ABANDONED by its operator after {age}"),
    }
}

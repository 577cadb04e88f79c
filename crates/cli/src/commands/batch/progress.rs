//! A batch's progress, level by level.

use std::io::{self, IsTerminal};
use std::time::{Duration, Instant};

use coppice_client::{Client, Error};
use coppice_market::{BatchRecord, BatchView, Failing, LevelProgress, ObjectionSummary, Rewind};
use coppice_proof::BatchQuery;
use coppice_protocol::ApiError;
use futures::FutureExt;
use indicatif::{ProgressBar, ProgressStyle};

use crate::failure::{Exit, Failure, Outcome};
use crate::output::Output;
use crate::time::{date, length};

const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// A log gets a line this often at most, where a terminal is redrawn at every poll.
const LINE_INTERVAL: Duration = Duration::from_secs(2);

/// The longest for which one coordinator can hide a failure, or an abandon.
const AGREEMENT_INTERVAL: Duration = Duration::from_secs(5);

const BAR_WIDTH: usize = 32;

/// Batches become final in order.
const WAITING: &str = "proved, and waiting for an earlier batch";

/// Shows a batch's progress on stderr until it is final, and fails if it is abandoned.
pub(super) async fn follow(
    client: &Client,
    batch: BatchQuery,
    output: Output,
) -> Outcome<BatchRecord> {
    let screen = (io::stderr().is_terminal() && !output.json).then(|| {
        let style = ProgressStyle::with_template("{msg}").expect("the template is valid");
        ProgressBar::no_length().with_style(style)
    });
    let (mut last_line, mut next_line_at) = (String::new(), Instant::now());
    let mut view = client.agreed_progress(batch).await?;
    // Stay with this batch, even if another takes its number.
    let mut finality = Box::pin(client.wait_final(view.record.admission.batch).fuse());
    let mut next_agreement_at = Instant::now() + AGREEMENT_INTERVAL;
    loop {
        let is_over = !view.record.is_open();
        if let Some(screen) = &screen {
            screen.set_message(format!("{}{}", tree(&view.levels), outlook(&view)));
        } else if is_over || Instant::now() >= next_line_at {
            let line = summary(&view);
            if line != last_line {
                output.note(&view, &line);
                (last_line, next_line_at) = (line, Instant::now() + LINE_INTERVAL);
            }
        }
        if view.record.abandonment.is_some() {
            let error = ApiError::abandoned(view.record.admission.batch);
            return Err(Failure::new(Exit::Abandoned, error.code.as_str(), error));
        }
        if is_over {
            return Ok(view.record);
        }
        view = tokio::select! {
            Ok(record) = &mut finality => BatchView::of_final(record),
            later = poll(client, &view, &mut next_agreement_at) => later?,
        };
    }
}

/// The view after the `last`. One coordinator's word will do for a while, but not for a change of the record.
async fn poll(
    client: &Client,
    last: &BatchView,
    next_agreement_at: &mut Instant,
) -> Result<BatchView, Error> {
    tokio::time::sleep(POLL_INTERVAL).await;
    let (batch, is_due) = (last.record.admission.batch, Instant::now() >= *next_agreement_at);
    match client.trusting_one().batch(batch).await {
        Ok(view) if view.record == last.record && !is_due => Ok(view),
        Err(error @ Error::Unreachable { .. }) => Err(error),
        _ => {
            *next_agreement_at = Instant::now() + AGREEMENT_INTERVAL;
            client.agreed_progress(batch).await
        }
    }
}

/// A bar for each level: `#` is proved, `+` is leased, and `.` is still to start.
pub(super) fn tree(levels: &[LevelProgress]) -> String {
    let row = |(level, &LevelProgress { jobs, leased, proved })| {
        let cells = |count: u16| usize::from(count) * BAR_WIDTH / usize::from(jobs.max(1));
        let started = format!("{:+<1$}", "#".repeat(cells(proved)), cells(proved + leased));
        let name = if level == 0 { "leaves".into() } else { format!("level {level}") };
        format!("{name:8} [{started:.<BAR_WIDTH$}] {proved}/{jobs}\n")
    };
    levels.iter().enumerate().map(row).collect()
}

fn summary(view: &BatchView) -> String {
    let levels = view.levels.iter().map(|level| format!("{}/{}", level.proved, level.jobs));
    format!("proved by level: {}; {}", levels.collect::<Vec<_>>().join(" "), outlook(view))
}

/// How the batch stands against its deadline.
pub(super) fn outlook(view: &BatchView) -> String {
    let BatchRecord { late, finality, sealed_at, admission, .. } = view.record;
    if let Some(abandonment) = view.record.abandonment {
        return format!("ABANDONED by its operator at {}", date(abandonment.at));
    }
    let deadline = date(admission.deadline);
    let is_proved = view.levels.iter().all(|level| level.proved == level.jobs);
    let stand = match (finality, view.estimate) {
        (Some(finality), _) => format!("final {} after its seal", length(finality.at - sealed_at)),
        (None, None) if is_proved => WAITING.into(),
        (None, Some(estimate)) if is_proved => format!("{WAITING}, expected at {}", date(estimate)),
        (None, Some(estimate)) => format!("expected at {}", date(estimate)),
        (None, None) if !view.awaiting_witness.is_empty() => {
            format!(
                "waiting for its operator to upload witnesses ({} to come)",
                view.awaiting_witness.len()
            )
        }
        (None, None) => "waiting for provers that take its price, or for an earlier batch".into(),
    };
    let stand = failure(&view.record).unwrap_or(stand) + &objection(view.objection.as_ref());
    match (late, finality) {
        (true, _) => format!("{stand}, LATE for {deadline}"),
        (false, Some(_)) => format!("{stand}, on time"),
        (false, None) if view.estimate > Some(admission.deadline) => {
            format!("{stand}, AT RISK: due by {deadline}")
        }
        (false, None) => format!("{stand}, due by {deadline}"),
    }
}

/// Where a batch starts, if that is an earlier final state.
pub(super) fn rewound_to(Rewind { after, .. }: Rewind) -> String {
    match after {
        Some(sequence) => format!("rewound to the state after batch {sequence}"),
        None => "rewound to the state at registration".into(),
    }
}

/// Which job is failing on every prover and why, if one is.
pub(super) fn failure(record: &BatchRecord) -> Option<String> {
    let Failing { position, cause } = record.failing.filter(|_| record.is_open())?;
    Some(format!("FAILING: provers cannot prove job {position} ({cause})"))
}

/// What provers have against a leaf, as a clause to append.
pub(super) fn objection(summary: Option<&ObjectionSummary>) -> String {
    let Some(ObjectionSummary { position, provers, reason, .. }) = summary else {
        return String::new();
    };
    let who = if *provers == 1 { "1 prover says".into() } else { format!("{provers} provers say") };
    format!("; {who} of job {position}: {:?}", reason.to_string())
}

/// Gives a late batch its own exit status, after its result has been printed.
pub(super) fn require_on_time(record: &BatchRecord) -> Outcome {
    if !record.late {
        return Ok(());
    }
    let batch = record.admission.batch;
    let advice = "`coppice status` shows whether provers are short";
    Err(Failure::new(Exit::Late, "late", format!("{batch} is proved, but was late; {advice}")))
}

#[cfg(test)]
mod tests {
    use coppice_market::{Admission, Amount, Blob, Timestamp};
    use coppice_proof::{Digest, State};

    use super::*;

    /// An open batch of one job, with a deadline a minute after the epoch.
    fn open_batch(proved: u16, estimate: Option<u64>) -> BatchView {
        let state = State(Digest::ZERO);
        let admission = Admission {
            batch: "kestrel/1".parse().unwrap(),
            admitted_at: Timestamp(0),
            deadline: Timestamp(60_000),
            fee: Amount::ZERO,
            handling_fee: Amount::ZERO,
            start: state,
            end: state,
            rewind: None,
            depth: coppice_proof::Depth::DEFAULT,
            tree: coppice_proof::Depth::DEFAULT.tree(),
        };
        let record = BatchRecord {
            failing: None,
            label: None,
            admission,
            data: Blob::of(b""),
            transaction_count: 1,
            sealed_at: Timestamp(0),
            late: false,
            finality: None,
            abandonment: None,
        };
        let levels = vec![LevelProgress { jobs: 1, leased: 0, proved }];
        BatchView {
            record,
            levels,
            estimate: estimate.map(Timestamp),
            awaiting_witness: Vec::new(),
            objection: None,
        }
    }

    #[test]
    fn an_open_batch_says_what_it_waits_for_and_whether_it_is_at_risk() {
        let says = |proved, estimate| outlook(&open_batch(proved, estimate));
        assert!(says(0, None).starts_with("waiting for provers that take its price"));
        assert!(says(1, None).starts_with("proved, and waiting for an earlier batch"));
        assert!(says(1, Some(1_000)).starts_with("proved, and waiting for an earlier batch"));
        assert!(!says(0, Some(60_000)).contains("AT RISK"));
        assert!(says(0, Some(60_001)).contains("AT RISK"));
    }

    #[test]
    fn each_level_shows_what_is_proved_leased_and_waiting() {
        let leaves = LevelProgress { jobs: 4, leased: 1, proved: 2 };
        let merges = LevelProgress { jobs: 2, leased: 0, proved: 0 };
        assert_eq!(
            tree(&[leaves, merges]),
            "leaves   [################++++++++........] 2/4\n\
             level 1  [................................] 0/2\n"
        );
    }
}

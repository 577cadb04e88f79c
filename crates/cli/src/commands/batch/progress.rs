//! A batch's progress, level by level.

use std::io::{self, IsTerminal};
use std::time::{Duration, Instant};

use coppice_client::Client;
use coppice_market::{BatchRecord, BatchView, LevelProgress, Rewind};
use coppice_proof::BatchQuery;
use coppice_protocol::ApiError;
use indicatif::{ProgressBar, ProgressStyle};

use crate::failure::{Exit, Failure, Outcome};
use crate::output::Output;
use crate::time::{date, length};

const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// A log gets a line this often at most, where a terminal is redrawn at every poll.
const LINE_INTERVAL: Duration = Duration::from_secs(2);

const BAR_WIDTH: usize = 32;

/// Shows a batch's progress on stderr until it is final, and fails if it is abandoned.
pub(super) async fn follow(
    client: &Client,
    mut batch: BatchQuery,
    output: Output,
) -> Outcome<BatchRecord> {
    let screen = (io::stderr().is_terminal() && !output.json).then(|| {
        let style = ProgressStyle::with_template("{msg}").expect("the template is valid");
        ProgressBar::no_length().with_style(style)
    });
    let (mut last_line, mut next_line_at) = (String::new(), Instant::now());
    loop {
        let view = client.batch(batch).await?;
        // Stay with this batch, even if another takes its number.
        batch = view.record.admission.batch.into();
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
        tokio::time::sleep(POLL_INTERVAL).await;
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
    let stand = match (finality, view.estimate) {
        (Some(finality), _) => format!("final {} after its seal", length(finality.at - sealed_at)),
        (None, Some(estimate)) => format!("expected at {}", date(estimate)),
        (None, None) => "waiting for provers".into(),
    };
    match (late, finality) {
        (true, _) => format!("{stand}, LATE for {deadline}"),
        (false, Some(_)) => format!("{stand}, on time"),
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
    use super::*;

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

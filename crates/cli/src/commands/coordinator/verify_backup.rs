//! `coppice coordinator verify-backup`

use std::path::PathBuf;

use coppice_coordinator::{BackupFile, Inspection, Manifest};
use serde::Serialize;

use crate::failure::{Exit, Failure, Outcome};
use crate::output::Output;
use crate::runtime::unless_stopped;
use crate::table::Table;
use crate::time::date;

const EXAMPLES: &str = "\
It checks every byte against the coordinator's signature. It then opens a copy of the data, and seeks
every page of history, final proof and piece of evidence that the log calls for. It needs no network and
no password, but room for that copy beside the file, or else in TMPDIR.

Example:
  coppice coordinator verify-backup north.tar";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    /// A file from `coppice coordinator backup`
    file: PathBuf,
}

pub(crate) async fn run(Arguments { file }: Arguments, output: Output) -> Outcome {
    let progress = output.spinner("checking");
    let backup = BackupFile::open(&file)?;
    let report = Report::new(backup.manifest, unless_stopped(backup.inspect()).await??);
    drop(progress);
    let verdict = match (&report.lacks, report.is_whole) {
        (Some(_), _) => "is incomplete",
        (None, false) => "is as it was signed, and could be checked only in part",
        (None, true) => "is whole",
    };
    output.print(&report, format!("{} {verdict}.\n{}", file.display(), report.table()));
    report.lacks.map_or(Ok(()), |lacks| {
        let advice = "Take a new backup, of another member if need be. This one will do for a restore \
                      while a majority serves, but a rollback to it takes --allow-incomplete";
        let message = format!("{} is not whole: {lacks}. {advice}", file.display());
        Err(Failure::new(Exit::Failed, "not_whole", message))
    })
}

/// What a backup says of itself, and what the check has found.
#[derive(Serialize)]
pub(super) struct Report {
    #[serde(flatten)]
    manifest: Manifest,
    is_whole: bool,
    pub(super) lacks: Option<String>,
    #[serde(flatten)]
    inspection: Inspection,
}

impl Report {
    pub(super) fn new(manifest: Manifest, inspection: Inspection) -> Report {
        let lacks = inspection.lacks();
        let is_whole = lacks.is_none() && inspection.unchecked.is_none();
        Report { manifest, is_whole, lacks, inspection }
    }

    pub(super) fn table(&self) -> Table {
        let Report {
            manifest, lacks, inspection: Inspection { contents, unchecked, sheets }, ..
        } = self;
        let reach = match (manifest.is_current, lacks) {
            (true, None) => ", with all that was acknowledged before it was taken",
            (true, Some(_)) => "",
            (false, _) => {
                ", and stood still: the node was stopped or cut off, so it may lack later writes"
            }
        };
        let if_any = |count: u64, words: &str| (count > 0).then(|| format!("{count} {words}"));
        let remarks = [
            ("incomplete", lacks.clone()),
            ("not checked", unchecked.clone()),
            ("balance sheet", sheets.last().map(|it| it.number.to_string())),
            (
                "open batches",
                if_any(
                    contents.batches_without_inputs as u64,
                    "lack inputs that only workers or other members hold",
                ),
            ),
            ("lost before", if_any(contents.written_off as u64, "proofs, which no member had")),
            (
                "history store",
                if_any(contents.history_store_bytes, "bytes are there, and a rollback needs them"),
            ),
        ];
        let mut table = Table::default();
        table
            .field("network", manifest.network)
            .field("coordinator", manifest.coordinator)
            .field("taken", date(manifest.time))
            .field("log", format!("ends at entry {}{reach}", manifest.index));
        for (name, remark) in remarks.into_iter().filter_map(|(name, it)| Some((name, it?))) {
            table.field(name, remark);
        }
        table.field("key", "is in the file, encrypted; its password is not");
        table
    }
}

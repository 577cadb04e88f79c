//! The one check of a backup: **it is whole only if a rollback to it keeps all that is kept for good.**
//!
//! The check opens a data directory as a node would, applies its whole log, reads the stores through their
//! checksums, and seeks each page of history, final proof and forgery that the log calls for. Only the release
//! that wrote a log can apply it, so the previous release's program is asked about its own.

use std::fmt;
use std::path::Path;
use std::process::Command;

use coppice_consensus::Disk;
use coppice_market::{Bridge, Market, PostedSheet, VERSION};
use coppice_protocol::{Anchor, GenesisFile};
use serde::{Deserialize, Serialize};

use super::error::BackupError;
use super::{blocking, owner};
use crate::layout::LAYOUT;
use crate::log::{Replay, decode_snapshot, layout_of};
use crate::replica::Snapshot;
use crate::server::succession::handover_in;
use crate::storage::Contents;
use crate::upgrade::{PREVIOUS, Releases};
use crate::{Config, NodeError};

/// The hidden command by which the next release asks for an [`Inspection`]. Its arguments never change.
pub const INSPECT_COMMAND: &str = "inspect-data";
/// No release with an earlier layout has that command.
const FIRST_INSPECTED_LAYOUT: u32 = 34;
/// How many of the things of one kind that are missing a message names.
const MOST_NAMED: usize = 3;

/// What the check has found. The next release reads this as JSON, so a field is only ever added.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Inspection {
    /// What the stores have and lack.
    #[serde(flatten)]
    pub contents: Contents,
    /// Why not all of the log was applied, if it was not. What that part calls for was not sought.
    pub unchecked: Option<String>,
    /// With a bridge, the last balance sheet that has settled, and the next if that is ready to be posted.
    pub sheets: Vec<Sheet>,
    /// The text of a trust anchor at the log's last era. The saved one may be behind that, if its disk was full.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub anchor: Option<String>,
}

/// A balance sheet, as the bridge's contract knows it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Sheet {
    /// Its place in the chain of sheets.
    pub number: u64,
    /// See [`coppice_market::BalanceSheet::short_hash`].
    pub short_hash: [u8; 27],
}

impl Inspection {
    /// Checks the data of a node that is stopped.
    pub async fn of_node(config: &Config) -> Result<Self, BackupError> {
        let data_dir = &config.data_dir;
        let inspection = Self::of(data_dir, &config.genesis, config.history_store.is_some()).await;
        owner::give_back(data_dir).map_err(BackupError::at(data_dir))?;
        inspection
    }

    /// Checks a `data_dir` on which no node runs. Like a start, this cuts off what a crash has torn.
    pub async fn of(data_dir: &Path, genesis: &Path, has_store: bool) -> Result<Self, BackupError> {
        let file = GenesisFile::load(genesis)?;
        let disk = Disk::open(&data_dir.join("log")).await.map_err(NodeError::from)?;
        let Some(end) = disk.end() else {
            let damage = vec!["its log is damaged or missing".into()];
            return Ok(Self { contents: Contents { damage, ..<_>::default() }, ..<_>::default() });
        };
        let start = own_state(&disk, data_dir, &file)?;
        let entries = disk.commands_by_entry().map_err(BackupError::at(data_dir))?;
        drop(disk);
        let founders = Anchor::of_founders(&file);
        if start.is_none() && file.rules_version(founders.latest()) < VERSION {
            return Self::of_earlier_release(data_dir, genesis, has_store).await;
        }
        let Replay { market, before, chapters, is_cut_short } =
            blocking(move || Replay::new(&file, start, entries))
                .await
                .map_err(BackupError::at(data_dir))?;
        let contents = Contents::of(data_dir, has_store, (Some(before), chapters), Some(&market));
        let mut contents = contents.await.map_err(BackupError::at(data_dir))?;
        // One bad length looks like a torn tail. After a rollback, the node would disown all of such a history.
        if contents.entries > end.index + 1 {
            let last = end.index;
            contents
                .damage
                .push(format!("its log is cut short at entry {last}, before its history"));
        }
        Ok(Inspection {
            contents,
            unchecked: is_cut_short.then(|| "the end of its log is the next release's".into()),
            sheets: sheets_of(&market),
            anchor: founders.advanced_to(market.membership()).map(|it| it.to_toml()),
        })
    }

    async fn of_earlier_release(
        data_dir: &Path,
        genesis: &Path,
        has_store: bool,
    ) -> Result<Self, BackupError> {
        if PREVIOUS.layout >= FIRST_INSPECTED_LAYOUT
            && let Some(verdict) = Self::ask_previous(data_dir, genesis, has_store).await?
        {
            return Ok(verdict);
        }
        let contents = Contents::of(data_dir, has_store, (None, Vec::new()), None).await;
        Ok(Inspection {
            contents: contents.map_err(BackupError::at(data_dir))?,
            unchecked: Some("its log is of an earlier release, which has no such check".into()),
            ..Inspection::default()
        })
    }

    /// Gives nothing if that program does not know the command.
    async fn ask_previous(
        data_dir: &Path,
        genesis: &Path,
        has_store: bool,
    ) -> Result<Option<Self>, BackupError> {
        let previous = Releases::find().previous()?;
        let mut command = Command::new(&previous);
        command.args(["--json", INSPECT_COMMAND]).args(has_store.then_some("--history-store"));
        command.arg("--").args([data_dir, genesis]);
        let failed = BackupError::at(&previous);
        let answer = blocking(move || command.output()).await.flatten().map_err(&failed)?;
        let complaint = String::from_utf8_lossy(&answer.stderr);
        match answer.status.success() {
            true => serde_json::from_slice(&answer.stdout).map_err(|it| failed(it.into())),
            false if complaint.contains(r#""code":"usage""#) => Ok(None),
            false => Err(failed(std::io::Error::other(complaint.trim()))),
        }
    }

    /// Whether it is known to be from before the sheet that is `posted`, or to have another in its place.
    pub fn lacks_sheet(&self, posted: PostedSheet) -> bool {
        match self.sheets.iter().find(|it| it.number == posted.number) {
            Some(own) => own.short_hash != posted.short_hash,
            None => {
                self.unchecked.is_none()
                    && self.sheets.last().is_some_and(|it| it.number < posted.number)
            }
        }
    }

    /// What a rollback to it would lose, if anything.
    pub fn lacks(&self) -> Option<String> {
        let Contents { damage, missing_history, missing_proofs, .. } = &self.contents;
        let entries = |(first, last): &(u64, u64)| format!("log entries {first} to {last}");
        let lacks = [
            some_of(damage.iter()),
            some_of(missing_history.iter().map(entries))
                .map(|it| format!("it lacks the history of {it}")),
            some_of(missing_proofs.iter().map(|it| it.0)).map(|it| format!("it lacks {it}")),
        ];
        lacks.into_iter().flatten().reduce(|all, next| format!("{all}; {next}"))
    }
}

fn some_of(things: impl ExactSizeIterator<Item = impl fmt::Display>) -> Option<String> {
    let rest = things.len().saturating_sub(MOST_NAMED);
    let names = things.take(MOST_NAMED).map(|it| it.to_string());
    names.chain((rest > 0).then(|| format!("and {rest} more"))).reduce(|all, it| all + ", " + &it)
}

/// The state of this release from which a node would start, if the directory has one.
fn own_state(
    disk: &Disk,
    data_dir: &Path,
    genesis: &GenesisFile,
) -> Result<Option<Snapshot>, NodeError> {
    match disk.snapshot_state().and_then(|state| Some((layout_of(state)?, state))) {
        Some((LAYOUT, state)) => decode_snapshot(state)
            .map(Some)
            .map_err(|flaw| NodeError::DataDirectory(std::io::Error::other(flaw))),
        Some((later, _)) if later > LAYOUT => {
            Err(NodeError::ForeignLayout(format!("layout {later}")))
        }
        _ => Ok(handover_in(data_dir, genesis)?.map(|it| it.snapshot)),
    }
}

fn sheets_of(market: &Market) -> Vec<Sheet> {
    let both = |it: &Bridge| [Some(it.settled_sheet()), it.pending_sheet().map(|it| it.sheet)];
    let sheets = market.bridge().into_iter().flat_map(both).flatten();
    sheets.map(|it| Sheet { number: it.number, short_hash: it.short_hash() }).collect()
}

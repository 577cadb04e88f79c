//! Where the log's files ended at some moment, by signs that files from before that moment lack.
//!
//! A restore either makes new files, which have another origin, or writes into the old ones, which are then shorter.

use std::fmt;
use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use coppice_consensus::log_files;
use coppice_proof::Digest;

const PREFIX: &str = "log:";

/// The newest file that has any record.
#[derive(PartialEq, Eq)]
pub(super) struct LogEnd {
    name: String,
    origin: String,
    bytes: u64,
}

impl LogEnd {
    /// As it is now in the folder of the `log`.
    pub(super) fn of(log: &Path) -> io::Result<Option<Self>> {
        let ends = log_files(log)?.into_iter().rev().map(|file| Self::of_file(&file));
        ends.filter_map(Result::transpose).next().transpose()
    }

    fn of_file(file: &Path) -> io::Result<Option<Self>> {
        let name = file.file_name().unwrap_or_default().to_string_lossy().into();
        let facts = facts(file)?.filter(|it| it.len() > 0);
        Ok(facts.map(|it| Self { name, origin: origin_in(&it), bytes: it.len() }))
    }

    pub(super) fn parse(word: &str) -> Option<Self> {
        let [name, origin, bytes] = *Vec::from_iter(word.strip_prefix(PREFIX)?.split(':')) else {
            return None;
        };
        Some(Self { name: name.into(), origin: origin.into(), bytes: bytes.parse().ok()? })
    }

    /// Whether the `log` is the one that ended here, or has grown from it.
    pub(super) fn is_reached_by(&self, log: &Path) -> io::Result<bool> {
        let same_name = log_files(log)?.into_iter().find(|it| it.ends_with(&self.name));
        Ok(match same_name.map(|it| Self::of_file(&it)).transpose()?.flatten() {
            Some(now) => now.origin == self.origin && now.bytes >= self.bytes,
            // A snapshot may have replaced it.
            None => Self::of(log)?.is_some_and(|now| now.name > self.name),
        })
    }
}

/// One word.
impl fmt::Display for LogEnd {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{PREFIX}{}:{}:{}", self.name, self.origin, self.bytes)
    }
}

/// What a file keeps for life, and no copy of it has. It is empty if there is no such file.
pub(super) fn origin(path: &Path) -> io::Result<String> {
    Ok(facts(path)?.as_ref().map(origin_in).unwrap_or_default())
}

fn origin_in(facts: &fs::Metadata) -> String {
    Digest::of_value("origin", &(facts.ino(), facts.created().ok())).to_string()
}

fn facts(path: &Path) -> io::Result<Option<fs::Metadata>> {
    match fs::metadata(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        facts => facts.map(Some),
    }
}

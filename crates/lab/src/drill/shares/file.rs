//! A share's history on disk: a line of JSON, then frames.
//!
//! ```text
//! earliest time in the frame (8 bytes) | length (4 bytes) | zstd of postcard
//! ```
//!
//! A frame holds the observations that had arrived when it was written. Those of a starved process
//! can be any number of frames late, so a reader first skims the frames' times, and then knows how
//! long to hold each observation back. The last frame says how the share ended.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{BufRead, BufReader, Read, Seek, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::history::Observation;
use crate::report::Run;

const LABEL_BYTES: u64 = 12;
const MOST_HEADING_BYTES: u64 = 16 << 20;
/// The time that marks the last frame.
const END: Duration = Duration::from_nanos(u64::MAX);

/// Whose history it is.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Heading {
    pub(super) number: usize,
    pub(super) shares: usize,
    pub(super) run: Run,
}

pub(super) struct Writer(File);

impl Writer {
    pub(super) fn new(mut file: File, heading: &Heading) -> Result<Self> {
        writeln!(file, "{}", serde_json::to_string(heading)?)?;
        Ok(Self(file))
    }

    pub(super) fn append(&mut self, observations: &[Observation]) -> Result<()> {
        let earliest = observations.iter().map(|observation| observation.at).min();
        earliest.map_or(Ok(()), |earliest| self.frame(earliest, &observations))
    }

    pub(super) fn end(mut self, breakdown: Option<String>) -> Result<()> {
        self.frame(END, &breakdown)?;
        Ok(self.0.sync_all()?)
    }

    fn frame(&mut self, earliest: Duration, content: &impl Serialize) -> Result<()> {
        let mut compressor = zstd::bulk::Compressor::new(zstd::DEFAULT_COMPRESSION_LEVEL)?;
        compressor.include_checksum(true)?;
        let bytes = compressor.compress(&postcard::to_stdvec(content)?)?;
        self.0.write_all(&u64::try_from(earliest.as_nanos())?.to_le_bytes())?;
        self.0.write_all(&u32::try_from(bytes.len())?.to_le_bytes())?;
        Ok(self.0.write_all(&bytes)?)
    }
}

/// Gives a file's observations in order of time.
pub(super) struct Reader {
    pub(super) heading: Heading,
    /// Why the history is not whole, if it is not.
    pub(super) breakdown: Option<String>,
    file: File,
    /// The unread frames. Each one's `earliest` counts the frames after it too.
    frames: VecDeque<Frame>,
    held: VecDeque<Observation>,
}

struct Frame {
    earliest: Duration,
    offset: u64,
    length: u64,
}

impl Reader {
    pub(super) fn open(path: &Path) -> Result<Self> {
        let (mut file, mut line) = (BufReader::new(File::open(path)?), Vec::new());
        (&mut file).take(MOST_HEADING_BYTES).read_until(b'\n', &mut line)?;
        let heading: Heading = serde_json::from_slice(&line).context("it is not a history")?;
        heading.run.scenario.validate()?;

        let (offset, file) = (file.stream_position()?, file.into_inner());
        let mut frames = skim(&file, offset)?;
        let breakdown = match frames.pop_if(|frame| frame.earliest == END) {
            Some(frame) => frame.read(&file)?,
            None => Some("its history is cut short".to_owned()),
        };
        for later in (1..frames.len()).rev() {
            frames[later - 1].earliest = frames[later - 1].earliest.min(frames[later].earliest);
        }
        Ok(Self { heading, breakdown, file, frames: frames.into(), held: VecDeque::new() })
    }
}

impl Iterator for Reader {
    type Item = Result<Observation>;

    fn next(&mut self) -> Option<Self::Item> {
        while let Some(frame) = self.frames.front()
            && self.held.front().is_none_or(|first| first.at > frame.earliest)
        {
            let observations = frame.read::<Vec<_>>(&self.file);
            self.frames.pop_front();
            match observations {
                Ok(observations) => self.held.extend(observations),
                Err(error) => return Some(Err(error)),
            }
            self.held.make_contiguous().sort_by_key(|observation| observation.at);
        }
        self.held.pop_front().map(Ok)
    }
}

/// Lists the whole frames from `offset` on.
fn skim(file: &File, mut offset: u64) -> Result<Vec<Frame>> {
    let (size, mut frames) = (file.metadata()?.len(), Vec::new());
    let (mut earliest, mut length) = ([0; 8], [0; 4]);
    while offset + LABEL_BYTES <= size {
        file.read_exact_at(&mut earliest, offset)?;
        file.read_exact_at(&mut length, offset + 8)?;
        let frame = Frame {
            earliest: Duration::from_nanos(u64::from_le_bytes(earliest)),
            offset: offset + LABEL_BYTES,
            length: u32::from_le_bytes(length).into(),
        };
        offset = frame.offset + frame.length;
        frames.extend((offset <= size).then_some(frame));
    }
    Ok(frames)
}

impl Frame {
    fn read<T: DeserializeOwned>(&self, file: &File) -> Result<T> {
        let mut bytes = vec![0; self.length as usize];
        file.read_exact_at(&mut bytes, self.offset)?;
        let decode = || anyhow::Ok(postcard::from_bytes(&zstd::decode_all(bytes.as_slice())?)?);
        decode().context("a history is damaged, or from another version")
    }
}

#[cfg(test)]
mod tests {
    use coppice_market::Rules;

    use super::*;
    use crate::history::Fact;
    use crate::scenario::{Overrides, Scenario};

    /// Writes frames of observations at these seconds, lets `harm` at the bytes, and reads them.
    fn round_trip(frames: &[&[u64]], harm: fn(&mut Vec<u8>)) -> Result<(Vec<u64>, Option<String>)> {
        let scenario = include_str!("../../../../../scenarios/calm.toml");
        let scenario = Scenario::parse(scenario, Overrides::default())?;
        let run = crate::sim::conditions(&scenario, &Rules::default());
        let (file, path) = tempfile::NamedTempFile::new()?.into_parts();
        let mut writer = Writer::new(file, &Heading { number: 0, shares: 1, run })?;
        let at =
            |&second| Observation { at: Duration::from_secs(second), fact: Fact::ProbeStopped };
        frames.iter().try_for_each(|frame| writer.append(&Vec::from_iter(frame.iter().map(at))))?;
        writer.end(None)?;

        let mut bytes = std::fs::read(&path)?;
        harm(&mut bytes);
        std::fs::write(&path, bytes)?;
        let mut reader = Reader::open(&path)?;
        let seconds = reader.by_ref().map(|read| Ok(read?.at.as_secs())).collect::<Result<_>>()?;
        Ok((seconds, reader.breakdown))
    }

    #[test]
    fn an_observation_that_arrived_frames_late_is_read_in_its_place() {
        let read = round_trip(&[&[3, 1], &[4, 5], &[], &[7, 2], &[8]], |_| {}).unwrap();
        assert_eq!(read, (vec![1, 2, 3, 4, 5, 7, 8], None));
    }

    #[test]
    fn a_file_that_is_cut_short_gives_what_it_has_and_says_so() {
        let (seconds, breakdown) = round_trip(&[&[1], &[2]], |bytes| _ = bytes.pop()).unwrap();
        assert_eq!(seconds, [1, 2]);
        assert!(breakdown.unwrap().contains("cut short"));
    }

    #[test]
    fn a_damaged_frame_is_an_error() {
        assert!(round_trip(&[&[1]], |bytes| *bytes.iter_mut().nth_back(33).unwrap() ^= 1).is_err());
    }
}

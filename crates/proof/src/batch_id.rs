//! The name of a batch, and how it is written.
//!
//! A number is used again after its batch was abandoned, so a name includes the [`Epoch`] in which
//! the batch was submitted. Epoch 0 is left out of every form: text, JSON and the hashed encoding.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};

use crate::{Epoch, RollupName, Sequence};

/// One batch of one rollup. It reads `kestrel/12`, or `kestrel/12@1` in epoch 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct BatchId {
    /// Whose batch it is.
    pub rollup: RollupName,
    /// Its number.
    pub sequence: Sequence,
    /// The rollup's epoch when it was submitted.
    #[serde(default, skip_serializing_if = "Epoch::is_first")]
    pub epoch: Epoch,
}

/// A batch as a reader asks for it: `kestrel/12`, or `kestrel/12@0` for exactly one epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BatchQuery {
    /// Whose batch it is.
    pub rollup: RollupName,
    /// Its number.
    pub sequence: Sequence,
    /// Without an epoch it means the latest batch that was accepted under this number.
    pub epoch: Option<Epoch>,
}

/// Text that does not name a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a batch reads ROLLUP/NUMBER or ROLLUP/NUMBER@EPOCH, such as kestrel/12")]
pub struct InvalidBatchId;

impl BatchId {
    /// A batch of a rollup that has abandoned nothing.
    pub const fn new(rollup: RollupName, sequence: Sequence) -> Self {
        Self { rollup, sequence, epoch: Epoch::FIRST }
    }
}

impl BatchQuery {
    /// Asks for the latest batch that was accepted under this number.
    pub const fn latest(rollup: RollupName, sequence: Sequence) -> Self {
        Self { rollup, sequence, epoch: None }
    }

    /// Whether `batch` has the number, and the epoch if one is asked for.
    pub fn matches(self, batch: BatchId) -> bool {
        self.or_epoch(batch.epoch) == batch
    }

    /// The batch that it names, with `default` in place of a missing epoch.
    pub fn or_epoch(self, default: Epoch) -> BatchId {
        let Self { rollup, sequence, epoch } = self;
        BatchId { rollup, sequence, epoch: epoch.unwrap_or(default) }
    }
}

/// Asks for exactly this batch.
impl From<BatchId> for BatchQuery {
    fn from(BatchId { rollup, sequence, epoch }: BatchId) -> Self {
        Self { rollup, sequence, epoch: Some(epoch) }
    }
}

impl fmt::Display for BatchQuery {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/{}", self.rollup, self.sequence)?;
        self.epoch.map_or(Ok(()), |epoch| write!(formatter, "@{epoch}"))
    }
}

impl fmt::Display for BatchId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let epoch = Some(self.epoch).filter(|epoch| !epoch.is_first());
        BatchQuery { epoch, ..(*self).into() }.fmt(formatter)
    }
}

impl FromStr for BatchQuery {
    type Err = InvalidBatchId;

    fn from_str(text: &str) -> Result<Self, InvalidBatchId> {
        let parse = || {
            let (rollup, rest) = text.split_once('/')?;
            let (sequence, epoch) = match rest.split_once('@') {
                Some((sequence, epoch)) => (sequence, Some(epoch.parse().ok()?)),
                None => (rest, None),
            };
            Some(Self { rollup: rollup.parse().ok()?, sequence: sequence.parse().ok()?, epoch })
        };
        parse().ok_or(InvalidBatchId)
    }
}

impl FromStr for BatchId {
    type Err = InvalidBatchId;

    fn from_str(text: &str) -> Result<Self, InvalidBatchId> {
        Ok(text.parse::<BatchQuery>()?.or_epoch(Epoch::FIRST))
    }
}

/// The binary encoding is hashed, and has no optional fields. So an epoch above 0 is appended to
/// the rollup's name after a `/`, which no name contains.
impl Serialize for BatchId {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { rollup, sequence, epoch } = self;
        if serializer.is_human_readable() {
            Self::serialize(self, serializer)
        } else if epoch.is_first() {
            (rollup, sequence).serialize(serializer)
        } else {
            (format_args!("{rollup}/{epoch}"), sequence).serialize(serializer)
        }
    }
}

impl<'de> Deserialize<'de> for BatchId {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            return Self::deserialize(deserializer);
        }
        let (name, sequence) = <(String, Sequence)>::deserialize(deserializer)?;
        let parse = || {
            let (rollup, epoch) = match name.split_once('/') {
                // Each epoch has one encoding.
                Some((_, epoch)) if epoch.starts_with(['0', '+']) => return None,
                Some((rollup, epoch)) => (rollup, epoch.parse().ok()?),
                None => (name.as_str(), Epoch::FIRST),
            };
            Some(Self { rollup: rollup.parse().ok()?, sequence, epoch })
        };
        parse().ok_or_else(|| D::Error::custom(InvalidBatchId))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn epoch_0_is_left_out_and_any_other_epoch_is_kept() {
        for (text, encoded) in [("a@b/7", &b"\x03a@b\x07"[..]), ("a@b/7@12", b"\x06a@b/12\x07")] {
            let batch: BatchId = text.parse().unwrap();
            assert_eq!(batch.to_string(), text);
            assert_eq!(postcard::to_extend(&batch, Vec::new()).unwrap(), encoded);
            assert_eq!(postcard::from_bytes(encoded), Ok(batch));
        }
        assert!(postcard::from_bytes::<BatchId>(b"\x03a/0\x07").is_err());
    }

    #[test]
    fn a_query_without_an_epoch_matches_every_epoch() {
        let query = |text: &str| text.parse::<BatchQuery>().unwrap();
        let batch = "kestrel/7@1".parse().unwrap();
        assert!(query("kestrel/7").matches(batch) && query("kestrel/7@1").matches(batch));
        assert!(!query("kestrel/7@0").matches(batch) && !query("kestrel/8").matches(batch));
    }
}

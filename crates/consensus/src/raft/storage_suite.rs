//! openraft's own storage tests, run against both disks.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use openraft::StorageError;
use openraft::testing::log::{StoreBuilder, Suite};
use tempfile::TempDir;

use super::{Log, Machine, Runtime, Snapshots, Types};
use crate::bundle::Awaited;
use crate::error::Alarm;
use crate::{BoxError, Committed, Disk, LogIndex, SimulatedDisk, StateMachine};

struct Stateless;

#[async_trait]
impl StateMachine for Stateless {
    type Response = ();

    async fn apply(&mut self, entries: Vec<Committed>) -> Result<Vec<()>, BoxError> {
        Ok(entries.into_iter().flat_map(|entry| entry.commands).map(drop).collect())
    }

    fn capture(&mut self) -> BoxFuture<'static, Result<Bytes, BoxError>> {
        async { Ok(Bytes::new()) }.boxed()
    }

    async fn install(&mut self, _: LogIndex, _: Bytes) -> Result<(), BoxError> {
        Ok(())
    }
}

enum Kind {
    Files,
    Simulated,
}

impl StoreBuilder<Types, Log, Machine, TempDir> for Kind {
    async fn build(&self) -> Result<(TempDir, Log, Machine), StorageError<Types>> {
        let directory = TempDir::new().unwrap();
        let disk = match self {
            Self::Files => Disk::open(directory.path()).await.unwrap(),
            Self::Simulated => SimulatedDisk::new(Duration::ZERO).open(),
        };
        let alarm = Alarm::default();
        let log = Log::open(disk.log, alarm.clone()).await.unwrap();
        let snapshots = Snapshots::new(disk.snapshots, u64::MAX, alarm.clone());
        Ok((directory, log, Machine::new(Stateless, Arc::new(Awaited::new()), snapshots, alarm)))
    }
}

#[tokio::test]
async fn files_pass_the_suite() {
    Runtime::scope(0, Suite::test_all(Kind::Files)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn the_simulated_disk_passes_the_suite() {
    Runtime::scope(0, Suite::test_all(Kind::Simulated)).await.unwrap();
}

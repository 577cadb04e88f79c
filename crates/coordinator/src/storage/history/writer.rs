//! The one task that writes to the table, so that rows and coverage always change together.

use std::{io, mem, ops::Range, sync::Arc};

use tokio::sync::{mpsc, oneshot};

use super::{Chapter, Coverage, keys::Key};
use crate::storage::{
    decode,
    disk::{Change, DiskFailure, Table, is_damage},
    encode,
};

const FORMAT_VERSION: u32 = 1;
const STEPS_PER_WRITE: usize = 256;

pub(super) enum Step {
    Append(u64, Chapter),
    /// The chapters before this one that have not come by now are a gap.
    Skip(u64),
    /// These are all the chapters in this range that are not empty.
    Fill(Range<u64>, Vec<(u64, Chapter)>),
    Change(Change),
    Sync,
    StartAfresh,
    /// Answered once every earlier step can be read.
    Report(oneshot::Sender<Coverage>),
}

pub(in crate::storage) struct Writer {
    table: Arc<dyn Table>,
    steps: mpsc::UnboundedReceiver<Step>,
    coverage: Coverage,
    /// Gathered, and not yet written.
    changes: Vec<Change>,
}

impl Writer {
    pub(super) async fn open(
        table: Arc<dyn Table>,
        steps: mpsc::UnboundedReceiver<Step>,
    ) -> Result<Self, DiskFailure> {
        let coverage = load_coverage(&*table).await;
        let coverage = coverage.map_err(DiskFailure::during("read the history"))?;
        Ok(Self { table, steps, coverage, changes: Vec::new() })
    }

    /// Runs until the history is dropped.
    pub(in crate::storage) async fn run(mut self) -> Result<(), DiskFailure> {
        let mut steps = Vec::new();
        while self.steps.recv_many(&mut steps, STEPS_PER_WRITE).await > 0 {
            let written = self.perform(mem::take(&mut steps)).await;
            written.map_err(DiskFailure::during("write the history"))?;
        }
        Ok(())
    }

    async fn perform(&mut self, steps: Vec<Step>) -> io::Result<()> {
        let (mut must_sync, mut readers) = (false, Vec::new());
        for step in steps {
            match step {
                // After a restart the log is replayed from the snapshot, which history is ahead of.
                Step::Append(number, _) if number < self.coverage.next => {}
                Step::Append(number, chapter) => {
                    chapter.rows(number, &mut self.changes);
                    self.coverage.next = number + 1;
                }
                Step::Skip(end) => self.coverage.skip(end),
                Step::Fill(range, chapters) => {
                    for (number, chapter) in chapters {
                        chapter.rows(number, &mut self.changes);
                    }
                    self.coverage.fill(&range);
                }
                // Changes within one write have no order, and only this step can undo another.
                Step::Change(change) => {
                    self.write_if_any().await?;
                    self.table.write(vec![change]).await?;
                }
                Step::Sync => must_sync = true,
                Step::StartAfresh => {
                    self.table.start_afresh().await?;
                    self.changes.clear();
                    self.coverage = self.coverage.emptied();
                    must_sync = true;
                }
                Step::Report(reader) => readers.push(reader),
            }
        }
        if must_sync {
            self.write().await?;
            self.table.sync().await?;
        } else {
            self.write_if_any().await?;
        }
        for reader in readers {
            // The reader may have stopped waiting.
            let _ = reader.send(self.coverage.clone());
        }
        Ok(())
    }

    /// Coverage alone can wait, since the coverage on disk then only claims too little.
    async fn write_if_any(&mut self) -> io::Result<()> {
        if self.changes.is_empty() { Ok(()) } else { self.write().await }
    }

    async fn write(&mut self) -> io::Result<()> {
        let coverage = encode(&(FORMAT_VERSION, &self.coverage));
        self.changes.push(Change::Put(Key::Coverage.encode(), coverage));
        self.table.write(mem::take(&mut self.changes)).await
    }
}

async fn load_coverage(table: &dyn Table) -> io::Result<Coverage> {
    match table.get(Key::Coverage.encode()).await {
        Ok(None) => Ok(Coverage::default()),
        Ok(Some(row)) => match decode(&row) {
            Some((FORMAT_VERSION, coverage)) => Ok(coverage),
            _ => Err(io::Error::other("it is in a format that this version does not know")),
        },
        Err(error) if is_damage(&error) => table.start_afresh().await.map(|()| Coverage::default()),
        Err(error) => Err(error),
    }
}

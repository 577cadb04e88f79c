//! Whatever happens to the real table's journals, it holds a prefix of what was written.

use std::{
    fs::{self, File},
    io::ErrorKind,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use coppice_coordinator::machine::disk::{Change, Disk, Table};
use coppice_testbed::tear;
use rand::{Rng, SeedableRng, rngs::StdRng};
use tempfile::TempDir;

use crate::{files::files_in, story::noise, world::while_not};

/// Where a write's number lies, from its start.
const NUMBER: usize = 5;

/// A history in which the write numbered n holds the row n.
struct Bench {
    directory: TempDir,
    table: Option<Arc<dyn Table>>,
    next: u64,
}

fn value(number: u64) -> bytes::Bytes {
    let noise = noise(number, 20 + (number * 997 % 3_000) as usize);
    // A forger chooses the bytes of a value, so zeros are no sign of a tear.
    if number.is_multiple_of(7) { vec![0; noise.len()].into() } else { noise }
}

impl Bench {
    async fn new() -> Self {
        let mut bench = Self { directory: TempDir::new().expect("room"), table: None, next: 0 };
        // A new journal is 64 MB long until it is opened again.
        bench.reopen().await;
        bench.reopen().await;
        bench
    }

    fn table(&self) -> &dyn Table {
        self.table.as_deref().expect("it is open")
    }

    fn journal(&self, number: u64) -> PathBuf {
        self.directory.path().join(format!("history/{number}.jnl"))
    }

    fn is_set_aside(&self) -> bool {
        self.directory.path().join("history.damaged-1").exists()
    }

    /// Makes `count` writes, and gives the journal's length after them.
    async fn write(&mut self, count: u64) -> usize {
        for number in self.next..self.next + count {
            let row = Change::Put(number.to_be_bytes().into(), value(number));
            self.table().write(vec![row]).await.expect("it is sound");
        }
        self.next += count;
        fs::metadata(self.journal(0)).map_or(0, |journal| journal.len() as usize)
    }

    /// Writes enough that the first of it is moved to a table.
    async fn outgrow_the_memtable(&self) {
        let ballast = Change::Put(vec![0xf0], vec![0; 17 << 20].into());
        self.table().write(vec![ballast]).await.expect("it is sound");
        let manifest = self.directory.path().join("history/keyspaces/1/current");
        while_not(|| fs::read(&manifest).is_ok_and(|current| current[0] > 0)).await;
    }

    /// Opens the table, demands that it has the first few writes and no others, and counts them.
    async fn reopen(&mut self) -> u64 {
        self.table = None;
        self.table = Some(Disk::open(self.directory.path()).expect("it opens").table);
        let rows = self.table().scan(vec![0]..vec![1], usize::MAX).await.expect("it is sound");
        for (number, row) in (0u64..).zip(&rows) {
            assert!(*row == (number.to_be_bytes().into(), value(number)), "{number} is missing");
        }
        self.next = rows.len() as u64;
        self.next
    }

    /// Demands that it carries on from whatever it has.
    async fn carries_on(&mut self) {
        let had = self.reopen().await;
        self.write(30).await;
        assert_eq!(self.reopen().await, had + 30);
    }
}

fn flip(path: &Path, place: usize, bit: u32) {
    let (file, mut byte) =
        (File::options().read(true).write(true).open(path).expect("a file"), [0]);
    file.read_exact_at(&mut byte, place as u64).expect("it is so long");
    file.write_all_at(&[byte[0] ^ 1 << bit], place as u64).expect("room");
}

#[tokio::test]
async fn a_thousand_power_cuts_cost_the_history_no_synced_write() {
    let mut random = StdRng::seed_from_u64(0);
    for _ in 0..40 {
        let mut bench = Bench::new().await;
        for _ in 0..25 {
            let synced_bytes = bench.write(random.random_range(0..3)).await;
            bench.table().sync().await.unwrap();
            let synced = bench.next;
            bench.write(4).await;
            bench.table = None;
            tear(&bench.journal(0), synced_bytes as u64, &mut random);

            assert!(bench.reopen().await >= synced && !bench.is_set_aside());
        }
    }
}

#[tokio::test]
async fn a_sound_journal_is_never_cut() {
    let mut bench = Bench::new().await;
    bench.write(10).await;
    bench.outgrow_the_memtable().await;
    bench.table().write(vec![Change::Delete(vec![0xf0])]).await.unwrap();
    let length = bench.write(10).await;
    assert_eq!((bench.reopen().await, bench.write(0).await), (20, length));

    // Nor is one whose last write is still on its way.
    let journal = File::options().write(true).open(bench.journal(0)).unwrap();
    journal.write_all_at(&[1], length as u64).unwrap();
    assert!(Disk::open(bench.directory.path()).is_err());
    assert_eq!(bench.write(0).await, length + 1);
}

#[tokio::test]
async fn no_flipped_bit_in_a_write_s_number_leaves_a_hole() {
    for (is_first, bit) in
        [false, true].into_iter().flat_map(|is| [0, 3, 4, 5, 40, 63].map(|bit| (is, bit)))
    {
        let mut bench = Bench::new().await;
        bench.write(20).await;
        bench.outgrow_the_memtable().await;
        let flushed = bench.write(0).await;
        let later = bench.write(3).await;
        bench.write(10).await;
        bench.table = None;

        let mut start = later;
        if is_first {
            // As when an older journal has been flushed and deleted.
            let journal = fs::read(bench.journal(0)).unwrap();
            fs::write(bench.journal(0), &journal[flushed..]).unwrap();
            start = 0;
        }
        flip(&bench.journal(0), start + NUMBER + bit / 8, bit as u32 % 8);
        bench.carries_on().await;
    }
}

#[tokio::test]
async fn no_damage_to_an_older_journal_leaves_a_hole() {
    let damages: [fn(&Path, usize); 5] = [
        |older, start| flip(older, start, 3),
        |older, start| fs::write(older, &fs::read(older).unwrap()[..start]).unwrap(),
        |older, _| fs::write(older, []).unwrap(),
        |older, _| fs::remove_file(older).unwrap(),
        |older, _| {
            files_in(older.parent().unwrap())
                .iter()
                .filter(|path| path.extension().is_some_and(|it| it == "jnl"))
                .for_each(|path| fs::remove_file(path).unwrap())
        },
    ];
    for damage in damages {
        let mut bench = Bench::new().await;
        bench.write(20).await;
        bench.outgrow_the_memtable().await;
        let (start, end) = (bench.write(3).await, bench.write(3).await);
        bench.write(10).await;
        bench.table = None;

        // fjall begins another journal after each 64 MB.
        let journal = fs::read(bench.journal(0)).unwrap();
        fs::write(bench.journal(0), &journal[..end]).unwrap();
        fs::write(bench.journal(1), &journal[end..]).unwrap();
        damage(&bench.journal(0), start);
        bench.carries_on().await;
    }
}

#[tokio::test]
async fn a_table_that_is_empty_or_has_a_damaged_trailer_does_not_stop_the_node() {
    for from_the_end in [None, Some(1), Some(9), Some(16), Some(17), Some(35)] {
        let mut bench = Bench::new().await;
        bench.write(20).await;
        bench.outgrow_the_memtable().await;
        bench.table = None;

        let table = files_in(&bench.directory.path().join("history/keyspaces/1/tables")).remove(0);
        let length = fs::metadata(&table).unwrap().len() as usize;
        match from_the_end {
            None => fs::write(table, []).unwrap(),
            Some(distance) => flip(&table, length - distance, 7),
        }
        bench.carries_on().await;
    }
}

#[tokio::test]
async fn no_flipped_bit_in_the_header_of_a_long_value_changes_what_is_read() {
    let mut bench = Bench::new().await;
    bench.write(3).await;
    bench.outgrow_the_memtable().await;
    let file = files_in(&bench.directory.path().join("history/keyspaces/1/blobs")).remove(0);
    for place in 0..40 {
        bench.table = None;
        flip(&file, place, 1);
        let table = Disk::open(bench.directory.path()).unwrap().table;
        match table.get(2u64.to_be_bytes().into()).await {
            Ok(found) => assert!(found == Some(value(2)), "a flip at {place} changed it"),
            Err(error) => assert_eq!(error.kind(), ErrorKind::InvalidData, "{error}"),
        }
        flip(&file, place, 1);
    }
}

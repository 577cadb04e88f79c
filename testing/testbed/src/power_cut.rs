//! What a power cut can do to a real file.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;

use rand::Rng;

const SECTOR_BYTES: u64 = 512;

/// Undoes some of what follows the first `synced` bytes of a file: perhaps its end, and up to three
/// sectors, which then read as zeros.
pub fn tear(path: &Path, synced: u64, random: &mut impl Rng) {
    let file = File::options().write(true).open(path).expect("the file is there");
    let mut length = file.metadata().expect("the file is there").len();
    if random.random_bool(0.3) {
        length = random.random_range(synced..=length);
        file.set_len(length).expect("the file can be cut");
    }
    for _ in 0..random.random_range(1..=3) {
        let sector = random.random_range(synced / SECTOR_BYTES..=length / SECTOR_BYTES);
        let (start, end) =
            (synced.max(sector * SECTOR_BYTES), length.min((sector + 1) * SECTOR_BYTES));
        file.write_all_at(&vec![0; (end - start) as usize], start)
            .expect("the file can be written");
    }
}

//! Making a file durable when an earlier sync of it may have failed.
//!
//! Linux reports a failed write-back once, and marks the pages clean. The bytes stay readable, the
//! next sync succeeds without them, and a reboot loses them. Only a write makes a page dirty again.
//! See `journal/bugs/failed-sync.md`.

use std::fs::{self, File, Permissions};
use std::io;
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::Path;

use rustix::fs::{SeekFrom, seek};
use rustix::io::Errno;

const BUFFER_BYTES: usize = 1 << 20;
/// The smallest hole that a file can have.
const BLOCK_BYTES: usize = 4 << 10;
/// The sticky bit, which Linux ignores on a file. Unlike a note beside the file, the bit needs no
/// space, and cannot outlive the file.
const SEALED: u32 = 0o1000;

/// Writes every byte of a file over itself, and syncs the file, unless the file is [sealed](seal).
/// Whatever is read afterwards survives a power cut. Nobody else may be writing to the file.
///
/// Holes stay holes, so on ext4 and XFS this needs no free space.
pub fn rewrite(path: &Path) -> io::Result<()> {
    let file = File::options().read(true).write(true).open(path)?;
    let metadata = file.metadata()?;
    if metadata.permissions().mode() & SEALED != 0 {
        return Ok(());
    }
    let mut buffer = vec![0; BUFFER_BYTES];
    for start in (0..metadata.len()).step_by(BUFFER_BYTES) {
        let bytes = &mut buffer[..(metadata.len() - start).min(BUFFER_BYTES as u64) as usize];
        file.read_exact_at(bytes, start)?;
        for (offset, block) in (start..).step_by(BLOCK_BYTES).zip(bytes.chunks(BLOCK_BYTES)) {
            if !is_hole(&file, offset, block) {
                file.write_all_at(block, offset)?;
            }
        }
    }
    file.sync_data()
}

/// A block that never reached the disk may be listed as a hole, so the bytes must be zeros too.
fn is_hole(file: &File, offset: u64, block: &[u8]) -> bool {
    static ZEROS: [u8; BLOCK_BYTES] = [0; BLOCK_BYTES];
    ZEROS.starts_with(block)
        && match seek(file, SeekFrom::Data(offset)) {
            Ok(next_data) => next_data >= offset + block.len() as u64,
            Err(errno) => errno == Errno::NXIO,
        }
}

/// Notes that every sync of a file has succeeded, and that nothing more will be added to the file.
/// A seal that is lost costs only a needless [`rewrite`], so no failure is reported.
pub fn seal(path: &Path) {
    if let Ok(metadata) = fs::metadata(path) {
        _ = fs::set_permissions(
            path,
            Permissions::from_mode(metadata.permissions().mode() | SEALED),
        );
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::os::unix::fs::MetadataExt;
    use std::time::SystemTime;

    use super::*;

    #[test]
    fn a_rewrite_changes_no_byte_and_fills_no_hole() {
        let file = tempfile::NamedTempFile::new().unwrap();
        file.as_file().set_len(8 << 20).unwrap();
        for offset in [0, (1 << 20) - 100, 8 << 20] {
            file.as_file().write_all_at(&[7; 5_000], offset).unwrap();
        }
        let before = fs::read(file.path()).unwrap();
        rewrite(file.path()).unwrap();
        assert!(fs::read(file.path()).unwrap() == before);
        assert!(file.as_file().metadata().unwrap().blocks() * 512 < 7 << 20);
    }

    #[test]
    fn only_a_sealed_file_is_not_written() {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(file.path(), [0; 5_000]).unwrap();
        let is_written = || {
            file.as_file().set_modified(SystemTime::UNIX_EPOCH).unwrap();
            rewrite(file.path()).unwrap();
            file.as_file().metadata().unwrap().mtime() != 0
        };
        assert!(is_written());
        seal(file.path());
        assert!(!is_written());
    }
}

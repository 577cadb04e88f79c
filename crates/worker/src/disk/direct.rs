//! Reads and writes that bypass the page cache, in whole blocks.

use std::cell::RefCell;
use std::fs::{File, OpenOptions};
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use bytes::Bytes;

/// Direct I/O needs its offsets, lengths and addresses to be multiples of the device's block size.
const BLOCK_BYTES: usize = 4 << 10;
/// The most in one system call. Each thread that writes keeps a buffer of this size.
const BUFFER_BYTES: usize = 4 << 20;

thread_local! {
    static BUFFER: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

#[cfg(target_os = "linux")]
fn open(path: &Path, options: &mut OpenOptions) -> io::Result<File> {
    use std::os::unix::fs::OpenOptionsExt;
    options.custom_flags(nix::fcntl::OFlag::O_DIRECT.bits()).open(path)
}

#[cfg(not(target_os = "linux"))]
fn open(_: &Path, _: &mut OpenOptions) -> io::Result<File> {
    Err(io::ErrorKind::Unsupported.into())
}

/// Writes over a file from its start.
pub(super) struct Overwriter {
    file: File,
    /// The whole blocks written so far, in bytes.
    offset: u64,
    /// What follows them. It was padded with zeros, and is written again with the next bytes.
    tail: Vec<u8>,
}

impl Overwriter {
    /// Fails if the file system has no direct I/O, or none with blocks of this size.
    pub(super) fn open(path: &Path) -> io::Result<Overwriter> {
        read(path, BLOCK_BYTES as u64..2 * BLOCK_BYTES as u64)?;
        Ok(Overwriter {
            file: open(path, File::options().write(true))?,
            offset: 0,
            tail: Vec::new(),
        })
    }

    pub(super) fn append(&mut self, pieces: &[Bytes]) -> io::Result<()> {
        BUFFER.with_borrow_mut(|buffer| {
            buffer.clear();
            buffer.reserve(BUFFER_BYTES + BLOCK_BYTES);
            let start = buffer.as_ptr().align_offset(BLOCK_BYTES);
            buffer.resize(start, 0);
            buffer.append(&mut self.tail);
            for mut piece in pieces.iter().map(|piece| &piece[..]) {
                while let Some(fits) = piece.split_off(..start + BUFFER_BYTES - buffer.len()) {
                    buffer.extend_from_slice(fits);
                    self.file.write_all_at(&buffer[start..], self.offset)?;
                    self.offset += BUFFER_BYTES as u64;
                    buffer.truncate(start);
                }
                buffer.extend_from_slice(piece);
            }
            let length = buffer.len() - start;
            let whole = length - length % BLOCK_BYTES;
            self.tail.extend_from_slice(&buffer[start + whole..]);
            buffer.resize(start + length.next_multiple_of(BLOCK_BYTES), 0);
            self.file.write_all_at(&buffer[start..], self.offset)?;
            self.offset += whole as u64;
            Ok(())
        })
    }
}

/// Reads exactly `range` of the file at `path`, or fails.
pub(super) fn read(path: &Path, range: Range<u64>) -> io::Result<Bytes> {
    let file = open(path, File::options().read(true))?;
    let (skipped, length) =
        (range.start as usize % BLOCK_BYTES, (range.end - range.start) as usize);
    let whole = (skipped + length).next_multiple_of(BLOCK_BYTES);
    let mut buffer = vec![0; whole + BLOCK_BYTES];
    let start = buffer.as_ptr().align_offset(BLOCK_BYTES);
    // The file may end within the last block.
    if file.read_at(&mut buffer[start..start + whole], range.start - skipped as u64)?
        < skipped + length
    {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    Ok(Bytes::from(buffer).slice(start + skipped..start + skipped + length))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pieces_of_any_lengths_read_back() {
        let folder = tempfile::tempdir().unwrap();
        let (path, mut expected) = (folder.path().join("segment"), Vec::new());
        std::fs::write(&path, vec![9; BUFFER_BYTES]).unwrap();
        let Ok(mut file) = Overwriter::open(&path) else { return };
        let lengths = [0, 1, BLOCK_BYTES - 1, BUFFER_BYTES, 250_001, 7, 2 * BUFFER_BYTES + 9];
        for group in lengths.chunks(1).chain(lengths.windows(3)) {
            let start = expected.len();
            let piece = |length: &usize| -> Bytes {
                let from = expected.len();
                expected.extend((from..from + length).map(|at| (at % 251) as u8));
                expected[from..].to_vec().into()
            };
            file.append(&Vec::from_iter(group.iter().map(piece))).unwrap();
            assert!(read(&path, start as u64..expected.len() as u64).unwrap() == expected[start..]);
        }
        assert!(std::fs::read(&path).unwrap().starts_with(&expected));
        let beyond = read(&path, 0..(expected.len() + BLOCK_BYTES) as u64).unwrap_err();
        assert_eq!(beyond.kind(), io::ErrorKind::UnexpectedEof);
    }
}

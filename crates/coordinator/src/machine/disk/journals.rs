//! Cuts fjall's journals back to a sound prefix, before fjall reads them.
//!
//! Any prefix of the writes is a true history. But left to itself, fjall refuses a journal in which
//! a power cut has torn a value, believes a write's number though no checksum covers it, carries on
//! after an older journal that is cut short, and numbers its writes from zero if it finds none.
//!
//! This knows the format of fjall's journal, so `Cargo.toml` names fjall's exact version:
//!
//! ```text
//! write:  1 | items (4) | number (8) | item... | 3 | checksum of the items (8) | "FJL\x03"
//! item:   2 | kind, compression, keyspace (10) | key's length (2) | (4) | value's length (4) | key | value
//! ```

use std::{
    fs::{self, File},
    io::{self, BufRead, BufReader, ErrorKind, Read, Seek, SeekFrom},
    path::{Path, PathBuf},
};

use bytes::Buf;
use coppice_disk::{cut, sync_directory};
use xxhash_rust::xxh3::Xxh3;

const START: u8 = 1;
const ITEM: u8 = 2;
const END: u8 = 3;
const TRAILER: &[u8] = b"FJL\x03";
/// No history has so many writes, and fjall panics when the numbers run out.
const ABSURD_NUMBER: u64 = 1 << 56;
const BUFFER_BYTES: usize = 64 << 10;

/// Makes all that can be read from the journals survive a power cut.
pub(super) fn rewrite(directory: &Path) -> io::Result<()> {
    list(directory)?.iter().try_for_each(|journal| match coppice_disk::rewrite(journal) {
        // An open store deletes a journal once all of its writes are in synced tables.
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        outcome => outcome,
    })
}

/// Cuts off everything from the first write that is unsound, and counts the writes that are left.
/// Nobody may be using the directory.
pub(super) fn cut_to_sound_prefix(directory: &Path) -> io::Result<u64> {
    let journals = list(directory)?;
    if journals.is_empty() {
        File::create(directory.join("0.jnl"))?;
        sync_directory(directory)?;
    }
    let (mut writes, mut last_number) = (0, None);
    for (place, path) in journals.iter().enumerate() {
        let mut journal = BufReader::with_capacity(BUFFER_BYTES, File::open(path)?);
        let mut sound_bytes = 0;
        while let Some((number, bytes)) = next_write(&mut journal)?
            && Some(number) > last_number
        {
            (writes, last_number, sound_bytes) = (writes + 1, Some(number), sound_bytes + bytes);
        }
        // A journal is made at its full length, so a sound one may end in zeros.
        journal.seek(SeekFrom::Start(sound_bytes))?;
        if !has_only_zeros(journal)? {
            // Newest first, so that a crash meanwhile leaves no hole.
            journals[place + 1..].iter().rev().try_for_each(|later| cut(later, 0))?;
            cut(path, sound_bytes)?;
            break;
        }
    }
    Ok(writes)
}

/// At least as many writes as a restart could find of those that were in the journals at the call.
pub(super) fn count_writes(directory: &Path) -> io::Result<u64> {
    let mut writes = 0;
    for path in list(directory)? {
        let mut journal = match File::open(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => continue,
            file => BufReader::with_capacity(BUFFER_BYTES, file?),
        };
        while next_write(&mut journal)?.is_some() {
            writes += 1;
        }
    }
    // Otherwise a power cut could bring back a journal that was deleted before the count.
    sync_directory(directory).map(|()| writes)
}

/// Whether each journal is blank, or begins with a sound write, whose end names the format.
pub(super) fn begin_soundly(directory: &Path) -> io::Result<bool> {
    for path in list(directory)? {
        let open = || File::open(&path).map(|file| BufReader::with_capacity(BUFFER_BYTES, file));
        if next_write(&mut open()?)?.is_none() && !has_only_zeros(open()?)? {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Which of a table's `files` is still written in place, and where its whole writes end by now.
pub(crate) fn newest_journal<'a>(
    files: impl Iterator<Item = (&'a Path, &'a File)>,
) -> io::Result<Option<(&'a Path, u64)>> {
    let journals = files.filter(|(path, _)| number(path).is_some());
    let Some((path, file)) = journals.max_by_key(|(path, _)| number(path)) else { return Ok(None) };
    let (mut journal, mut end) = (BufReader::with_capacity(BUFFER_BYTES, file), 0);
    while let Some((_, bytes)) = next_write(&mut journal)? {
        end += bytes;
    }
    Ok(Some((path, end)))
}

fn number(path: &Path) -> Option<u64> {
    path.file_name()?.to_str()?.strip_suffix(".jnl")?.parse().ok()
}

/// Oldest first.
fn list(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let paths = fs::read_dir(directory)?.map(|entry| Ok(entry?.path()));
    let mut journals = paths.collect::<io::Result<Vec<_>>>()?;
    journals.retain(|path| number(path).is_some());
    journals.sort_by_key(|path| number(path));
    Ok(journals)
}

/// The number and length of the next write, if it is whole and sound.
fn next_write(journal: &mut impl BufRead) -> io::Result<Option<(u64, u64)>> {
    let Some([START, start @ ..]) = next::<13>(journal)? else { return Ok(None) };
    let mut start = start.as_slice();
    let (items, number) = (start.get_u32_le(), start.get_u64_le());
    let (mut checksum, mut bytes) = (Xxh3::new(), 13 + 13);
    for _ in 0..items {
        let Some(head @ [ITEM, ..]) = next::<21>(journal)? else { return Ok(None) };
        checksum.update(&head);
        let length = u64::from((&head[11..]).get_u16_le()) + u64::from((&head[17..]).get_u32_le());
        bytes += 21 + length;
        // If the file ends before the item does, the next read finds that out.
        each_piece(journal.by_ref().take(length), |piece| checksum.update(piece))?;
    }
    let Some([END, end @ ..]) = next::<13>(journal)? else { return Ok(None) };
    let is_sound = end[..8] == checksum.digest().to_le_bytes() && &end[8..] == TRAILER;
    Ok((is_sound && number < ABSURD_NUMBER).then_some((number, bytes)))
}

fn next<const LENGTH: usize>(journal: &mut impl Read) -> io::Result<Option<[u8; LENGTH]>> {
    let mut bytes = [0; LENGTH];
    match journal.read_exact(&mut bytes) {
        Err(error) if error.kind() == ErrorKind::UnexpectedEof => Ok(None),
        read => read.map(|()| Some(bytes)),
    }
}

fn has_only_zeros(rest: impl BufRead) -> io::Result<bool> {
    static ZEROS: [u8; BUFFER_BYTES] = [0; BUFFER_BYTES];
    let mut is_so = true;
    each_piece(rest, |piece| is_so &= ZEROS.starts_with(piece))?;
    Ok(is_so)
}

fn each_piece(mut bytes: impl BufRead, mut see: impl FnMut(&[u8])) -> io::Result<()> {
    while let piece @ [_, ..] = bytes.fill_buf()? {
        see(piece);
        let length = piece.len();
        bytes.consume(length);
    }
    Ok(())
}

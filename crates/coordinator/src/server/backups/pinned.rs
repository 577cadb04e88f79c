//! A folder's files as they were at one instant, though its owner goes on writing.
//!
//! Every store only appends to a file, or renames a new one over it. So an open file and its length keep that instant.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, BufReader, ErrorKind, Read};
use std::os::unix::fs::{DirEntryExt, FileExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use nix::sys::resource::{Resource, getrlimit, setrlimit};

use crate::machine::disk::newest_journal;

/// A folder changes a few times a second at most, and is listed in milliseconds.
const MOST_TRIES: usize = 1_000;
pub(super) const BUFFER_BYTES: usize = 1 << 20;

/// The inode of each file, or nothing for a folder, by its path from the root.
type Listing = BTreeMap<PathBuf, Option<u64>>;

#[derive(Clone)]
pub(super) struct Pinned {
    root: PathBuf,
    is_wanted: fn(&Path) -> bool,
    listing: Listing,
    /// By their paths from the root.
    pub(super) files: BTreeMap<PathBuf, Prefix>,
}

impl Pinned {
    /// Pins each file below `root` that `is_wanted`, in folders that are. A missing root is empty.
    pub(super) fn new(root: &Path, is_wanted: fn(&Path) -> bool) -> io::Result<Pinned> {
        // A long history has more files than a shell allows.
        let (_, most) = getrlimit(Resource::RLIMIT_NOFILE)?;
        setrlimit(Resource::RLIMIT_NOFILE, most, most)?;
        for _ in 0..MOST_TRIES {
            match Self::open(root, is_wanted) {
                Ok(pinned) if pinned.is_in_place() => return pinned.measured(),
                Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
                _ => {}
            }
        }
        Err(io::Error::other("its files never stand still"))
    }

    fn open(root: &Path, is_wanted: fn(&Path) -> bool) -> io::Result<Pinned> {
        let (listing, mut files) = (list(root, is_wanted)?, BTreeMap::new());
        for (path, _) in listing.iter().filter(|(_, inode)| inode.is_some()) {
            let file = Arc::new(File::open(root.join(path))?);
            files.insert(path.clone(), Prefix { file, read: 0, length: 0 });
        }
        Ok(Pinned { root: root.into(), is_wanted, listing, files })
    }

    /// Whether no file has been made, replaced or deleted since.
    pub(super) fn is_in_place(&self) -> bool {
        list(&self.root, self.is_wanted).is_ok_and(|it| it == self.listing)
    }

    /// A file may be unfinished when it is opened, and be named by a list of tables that is opened later.
    fn measured(mut self) -> io::Result<Pinned> {
        for prefix in self.files.values_mut() {
            prefix.length = prefix.file.metadata()?.len();
        }
        let files = self.files.iter().map(|(path, it)| (path.as_path(), &*it.file));
        if let Some((journal, end)) = newest_journal(files)?.map(|it| (it.0.to_owned(), it.1)) {
            self.files.entry(journal).and_modify(|it| it.length = end);
        }
        Ok(self)
    }

    /// Each comes before those inside it.
    pub(super) fn folders(&self) -> impl Iterator<Item = &PathBuf> {
        self.listing.iter().filter(|(_, inode)| inode.is_none()).map(|(path, _)| path)
    }

    /// Writes the files below `root`, over any that are there.
    pub(super) fn copy_to(self, root: &Path) -> io::Result<()> {
        fs::create_dir_all(root)?;
        self.folders().try_for_each(|folder| fs::create_dir_all(root.join(folder)))?;
        self.files.into_iter().try_for_each(|(path, prefix)| {
            let mut bytes = BufReader::with_capacity(BUFFER_BYTES, prefix);
            io::copy(&mut bytes, &mut File::create(root.join(path))?).map(drop)
        })
    }
}

fn list(root: &Path, is_wanted: fn(&Path) -> bool) -> io::Result<Listing> {
    let mut listing = Listing::new();
    let mut folders = Vec::from_iter(root.try_exists()?.then(PathBuf::new));
    while let Some(folder) = folders.pop() {
        for entry in fs::read_dir(root.join(&folder))? {
            let entry = entry?;
            let path = folder.join(entry.file_name());
            if is_wanted(&path) {
                let is_folder = entry.path().is_dir();
                folders.extend(is_folder.then(|| path.clone()));
                listing.insert(path, (!is_folder).then(|| entry.ino()));
            }
        }
    }
    Ok(listing)
}

/// The first bytes of a file. Reading them fails if the file has been cut back.
#[derive(Clone)]
pub(super) struct Prefix {
    file: Arc<File>,
    read: u64,
    pub(super) length: u64,
}

impl Read for Prefix {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = (self.length - self.read).min(buffer.len() as u64) as usize;
        self.file.read_exact_at(&mut buffer[..count], self.read)?;
        self.read += count as u64;
        Ok(count)
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::thread;

    use super::*;

    /// The store writes a table, names it in its list, and then deletes the table before.
    #[test]
    fn a_list_that_is_pinned_comes_with_the_whole_file_that_it_names() {
        let folder = tempfile::tempdir().unwrap();
        let path = |name: &str| folder.path().join(name);
        let compact = |number: u32| {
            let mut table = File::create(path(&number.to_string())).unwrap();
            (0..4).for_each(|_| table.write_all(&number.to_le_bytes()).unwrap());
            fs::write(path("draft"), number.to_string()).unwrap();
            fs::rename(path("draft"), path("list")).unwrap();
            _ = fs::remove_file(path(&(number - 1).to_string()));
            table.sync_all().unwrap();
        };
        compact(1);
        thread::scope(|scope| {
            let store = scope.spawn(|| (2..300).for_each(compact));
            while !store.is_finished() {
                let mut files = Pinned::new(folder.path(), |_| true).unwrap().files;
                let named = io::read_to_string(files.remove(Path::new("list")).unwrap()).unwrap();
                assert_eq!(files[Path::new(&named)].length, 16);
            }
        });
    }

    #[test]
    fn a_file_that_is_cut_back_is_not_copied_short() {
        let folder = tempfile::tempdir().unwrap();
        fs::write(folder.path().join("segment"), "long").unwrap();
        let pinned = Pinned::new(folder.path(), |_| true).unwrap();
        fs::write(folder.path().join("segment"), "").unwrap();
        assert!(pinned.copy_to(tempfile::tempdir().unwrap().path()).is_err());
    }
}

//! Taking damaged bytes out of a store without destroying them, since they may be the last copy.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Seek, SeekFrom};
use std::path::{Path, PathBuf};

use crate::sync_directory;

/// What one store keeps of the ends that it has cut off. It holds two of any store's longest files.
const MOST_KEPT_BYTES: u64 = 256 << 20;
/// An end counts as at least so long, which bounds the number of files.
const LEAST_COUNTED_BYTES: u64 = 256 << 10;

/// Durably shortens a file to `length`. The end is first copied to `FOLDER.cut/`, beside the file's
/// own `FOLDER`, where the oldest ends make room for it.
///
/// A full disk keeps no copy: a write that found no space leaves a torn end, and the node must start.
pub fn cut(path: &Path, length: u64) -> io::Result<()> {
    let mut file = File::options().read(true).write(true).open(path)?;
    let bytes = file.metadata()?.len().saturating_sub(length);
    if bytes == 0 {
        return Ok(());
    }
    file.seek(SeekFrom::Start(length))?;
    let name = format!("{}.from-{length}", path.file_name().unwrap_or_default().display());
    let kept = match keep(&mut file, bytes, &parent(path).with_extension("cut"), &name) {
        Ok(copy) => copy.display().to_string(),
        Err(error) if matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded) => {
            "nowhere, since the disk is full".into()
        }
        Err(error) => return Err(error),
    };
    tracing::warn!(path = %path.display(), length, bytes, kept, "dropping a file's torn or corrupt end");
    file.set_len(length)?;
    file.sync_all()
}

/// Copies the `bytes` that are left of `file` into `folder`, under the next number and `name`.
fn keep(file: &mut File, bytes: u64, folder: &Path, name: &str) -> io::Result<PathBuf> {
    fs::create_dir_all(folder)?;
    let ends = list(folder)?;
    let number = ends.last().map_or(1, |(number, _)| number + 1);
    let path = folder.join(format!("{number}-{name}"));
    let mut copy = File::create_new(&path)?;
    let copied = io::copy(file, &mut copy).and_then(|_| copy.sync_all());
    copied.inspect_err(|_| _ = fs::remove_file(&path))?;
    let mut total = bytes.max(LEAST_COUNTED_BYTES);
    for (_, older) in ends.iter().rev() {
        total += fs::metadata(older)?.len().max(LEAST_COUNTED_BYTES);
        if total > MOST_KEPT_BYTES {
            fs::remove_file(older)?;
        }
    }
    [folder, parent(folder)].into_iter().try_for_each(sync_directory)?;
    Ok(path)
}

/// The numbered files in `folder`, oldest first.
fn list(folder: &Path) -> io::Result<Vec<(u64, PathBuf)>> {
    let mut ends = Vec::new();
    for entry in fs::read_dir(folder)? {
        let path = entry?.path();
        let number = path.file_name().and_then(|it| it.to_str()?.split_once('-')?.0.parse().ok());
        ends.extend(number.map(|number| (number, path)));
    }
    ends.sort_unstable();
    Ok(ends)
}

/// Durably renames a damaged store's `folder` to the first free one of `place(1)`, `place(2)` and so
/// on. Only the operator deletes it.
pub fn set_aside(folder: &Path, place: impl Fn(u64) -> PathBuf) -> io::Result<()> {
    let aside = (1..).map(place).find(|it| !it.exists()).expect("numbers do not run out");
    fs::create_dir_all(parent(&aside))?;
    fs::rename(folder, &aside)?;
    tracing::warn!(path = %aside.display(), "set a damaged store aside; delete it once this node is whole");
    [parent(&aside), parent(folder)].into_iter().try_for_each(sync_directory)
}

fn parent(path: &Path) -> &Path {
    path.parent().expect("a store is inside a directory")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_is_cut_off_is_kept_and_only_the_oldest_ends_make_room() {
        let home = tempfile::tempdir().unwrap();
        let (file, kept) = (home.path().join("store/file"), home.path().join("store.cut"));
        fs::create_dir(parent(&file)).unwrap();
        fs::write(&file, "abcdef").unwrap();
        cut(&file, 5).unwrap();
        let first = File::options().write(true).open(kept.join("1-file.from-5")).unwrap();
        first.set_len(MOST_KEPT_BYTES - LEAST_COUNTED_BYTES).unwrap();
        cut(&file, 3).unwrap();
        assert_eq!(list(&kept).unwrap().len(), 2);

        (0..2).for_each(|_| cut(&file, 1).unwrap());
        let ends = list(&kept).unwrap().into_iter().map(|it| fs::read_to_string(it.1).unwrap());
        assert_eq!(Vec::from_iter(ends), ["de", "bc"]);
        assert_eq!(fs::read_to_string(file).unwrap(), "a");
    }

    #[test]
    fn a_store_that_is_set_aside_replaces_no_earlier_one() {
        let home = tempfile::tempdir().unwrap();
        let (store, place) =
            (home.path().join("store"), |it| home.path().join(format!("bad/{it}")));
        for name in ["first", "second"] {
            fs::create_dir_all(store.join(name)).unwrap();
            set_aside(&store, place).unwrap();
        }
        assert!(place(1).join("first").exists() && place(2).join("second").exists());
    }
}

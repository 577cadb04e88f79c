//! Writing a user's file so that a crash or a full disk leaves the old contents or the new, whole.
//!
//! The contents go into a draft beside the file. The draft is synced and renamed, and then the
//! folder is synced, since the name is the folder's data.

use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, absolute};

use tempfile::NamedTempFile;

/// Who may read a new file.
#[derive(Clone, Copy, Debug)]
pub enum Readers {
    /// Its owner alone.
    Owner = 0o600,
    /// Whoever the process's umask allows.
    Usual = 0o666,
}

/// Whether a file failed through its machine, as with `EIO`, so that another try may succeed. Any
/// other error lasts until somebody corrects the file's path, owner or contents.
pub fn is_machine_fault(error: &io::Error) -> bool {
    use ErrorKind::{
        AlreadyExists, InvalidData, InvalidFilename, InvalidInput, IsADirectory, NotADirectory,
        NotFound, PermissionDenied, ReadOnlyFilesystem,
    };
    let of_the_path = [NotFound, AlreadyExists, IsADirectory, NotADirectory, InvalidFilename];
    let of_the_file = [PermissionDenied, ReadOnlyFilesystem, InvalidData, InvalidInput];
    !of_the_path.contains(&error.kind()) && !of_the_file.contains(&error.kind())
}

/// Writes a file that must not be there yet.
pub fn create(path: &Path, contents: &[u8], readers: Readers) -> io::Result<()> {
    let path = absolute(path)?;
    draft(&path, contents, readers as u32)?.persist_noclobber(&path)?;
    sync_name(&path)
}

/// Writes a file, in place of the one that is there or that a link there leads to.
pub fn replace(path: &Path, contents: &[u8]) -> io::Result<()> {
    let (path, mode) = match fs::metadata(path) {
        Ok(old) if old.is_file() => (fs::canonicalize(path)?, old.permissions().mode()),
        // A pipe or a terminal has no old contents to lose.
        Ok(_) => return fs::write(path, contents),
        Err(error) if error.kind() == ErrorKind::NotFound => {
            (absolute(path)?, Readers::Usual as u32)
        }
        Err(error) => return Err(error),
    };
    draft(&path, contents, mode)?.persist(&path)?;
    sync_name(&path)
}

/// Makes a folder, and those above it that are missing.
pub fn create_folder(path: &Path) -> io::Result<()> {
    // The folder of a bare file name is the empty path.
    let path = absolute(path.join("."))?;
    let missing: Vec<_> = path.ancestors().take_while(|folder| !folder.exists()).collect();
    fs::create_dir_all(&path)?;
    missing.into_iter().try_for_each(sync_name)
}

fn draft(path: &Path, contents: &[u8], mode: u32) -> io::Result<NamedTempFile> {
    let permissions = Permissions::from_mode(mode);
    let mut draft = tempfile::Builder::new().permissions(permissions).tempfile_in(folder(path)?)?;
    draft.write_all(contents)?;
    draft.as_file().sync_all()?;
    Ok(draft)
}

fn sync_name(path: &Path) -> io::Result<()> {
    File::open(folder(path)?)?.sync_all()
}

fn folder(path: &Path) -> io::Result<&Path> {
    Ok(path.parent().ok_or(ErrorKind::IsADirectory)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_that_is_replaced_through_a_link_keeps_the_link_and_stays_private() {
        let home = tempfile::tempdir().unwrap();
        let (file, link) = (home.path().join("a/b/file"), home.path().join("link"));
        create_folder(Path::new("bare.toml").parent().unwrap()).unwrap();
        create_folder(file.parent().unwrap()).unwrap();
        create(&file, b"old", Readers::Owner).unwrap();
        std::os::unix::fs::symlink(&file, &link).unwrap();

        replace(&link, b"new").unwrap();
        assert!(create(&file, b"newer", Readers::Usual).is_err());
        assert_eq!(fs::read(&file).unwrap(), b"new");
        assert!(link.is_symlink());
        assert_eq!(fs::metadata(&file).unwrap().permissions().mode() & 0o777, 0o600);
        assert_eq!(fs::read_dir(file.parent().unwrap()).unwrap().count(), 1, "no draft is left");
    }
}

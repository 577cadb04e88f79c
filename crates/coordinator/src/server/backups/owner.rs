//! A store that root has opened may have new files, which the node's user could not read.

use std::os::unix::fs::{MetadataExt, lchown};
use std::path::Path;
use std::{fs, io};

const ROOT: u32 = 0;

/// Gives all that root has made in `data_dir` to the directory's owner.
pub(super) fn give_back(data_dir: &Path) -> io::Result<()> {
    match walk(data_dir) {
        // This process is not root's, and so has made none of root's files.
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => Ok(()),
        walked => walked,
    }
}

fn walk(data_dir: &Path) -> io::Result<()> {
    let (owner, mut folders) = (fs::metadata(data_dir)?, vec![data_dir.to_owned()]);
    if owner.uid() == ROOT {
        return Ok(());
    }
    while let Some(folder) = folders.pop() {
        for entry in fs::read_dir(folder)? {
            let entry = entry?;
            let found = entry.metadata()?;
            if found.uid() == ROOT {
                lchown(entry.path(), Some(owner.uid()), Some(owner.gid()))?;
            }
            folders.extend(found.is_dir().then(|| entry.path()));
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;

    use super::*;

    #[test]
    fn root_s_files_go_to_the_directory_s_owner_and_no_link_is_followed() {
        let folder = tempfile::tempdir().unwrap();
        let [data, outside] = ["data", "outside"].map(|name| folder.path().join(name));
        let table = data.join("history/table");
        fs::create_dir_all(data.join("history")).unwrap();
        [&table, &outside].into_iter().for_each(|path| fs::write(path, "").unwrap());
        symlink(&outside, data.join("link")).unwrap();
        let uid = |path: &Path| fs::metadata(path).unwrap().uid();
        // Only root can give a folder away. Anybody else owns all of it already.
        _ = lchown(&data, Some(54_321), None);
        give_back(&data).unwrap();
        assert_eq!((uid(&table), uid(&outside)), (uid(&data), uid(folder.path())));
    }
}

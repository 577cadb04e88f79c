//! The memory limit of this process's control group, as a container or a systemd unit sets it.

use std::fs;
use std::path::Path;

/// The lowest limit in bytes on this process's group and its ancestors, if any has one.
pub(crate) fn memory_limit() -> Option<u64> {
    lowest_limit(Path::new("/sys/fs/cgroup"), &fs::read_to_string("/proc/self/cgroup").ok()?)
}

/// `groups` has a line `ID:CONTROLLERS:PATH` for each hierarchy. Version 2 lists no controllers.
fn lowest_limit(mount: &Path, groups: &str) -> Option<u64> {
    let limit_of = |line: &str| {
        let (controllers, group) = line.split_once(':')?.1.split_once(":/")?;
        let (root, file) = match controllers {
            "" => (mount.to_owned(), "memory.max"),
            "memory" => (mount.join("memory"), "memory.limit_in_bytes"),
            _ => return None,
        };
        let read =
            |group| fs::read_to_string(root.join(group).join(file)).ok()?.trim().parse().ok();
        Path::new(group).ancestors().filter_map(read).min()
    };
    groups.lines().filter_map(limit_of).min()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lowest_limit_above_a_group_counts_in_either_version() {
        let mount = tempfile::tempdir().unwrap();
        for (file, limit) in [
            ("slice/memory.max", "1000\n"),
            ("slice/unit/memory.max", "max\n"),
            ("memory/memory.limit_in_bytes", "2000\n"),
        ] {
            let path = mount.path().join(file);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, limit).unwrap();
        }
        let limit = |groups| lowest_limit(mount.path(), groups);
        assert_eq!(limit("0::/slice/unit\n"), Some(1000));
        assert_eq!(limit("5:cpu:/\n4:memory:/docker/outside\n0::/\n"), Some(2000));
        assert_eq!(limit("0::/\n"), None);
    }
}

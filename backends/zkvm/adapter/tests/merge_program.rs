//! `merge.elf` is what its frozen source compiles to, on x86-64 Linux.

#![cfg(test)]

use std::path::Path;

#[test]
fn the_merge_program_is_its_source() {
    let built = coppice_zkvm::build_guest(Path::new("../merge")).unwrap();
    assert!(
        built == include_bytes!("../../../openvm/merge.elf"),
        "backends/zkvm/merge or its compiler has changed; see Keys in backends/openvm/README.md"
    );
}

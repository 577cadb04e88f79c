//! The types that no migration can convert: they are hashed, signed, kept for good, or sent between
//! two releases during an upgrade. Their shapes are listed in a file, and an enum may only grow.

use std::fs;
use std::path::Path;

use anyhow::{Result, ensure};

use super::definitions::{Definition, Root, reachable};

const FILE: &str = "testing/golden/frozen-types.txt";
const ROOTS: [Root; 18] = [
    ("proof", "Task"),
    ("protocol", "GenesisV1"),
    ("protocol", "Anchor"),
    ("protocol", "Accusation"),
    ("coordinator/src/storage", "Page"),
    ("coordinator/src/storage", "Pointer"),
    ("coordinator/src/storage", "Coverage"),
    ("coordinator/src/storage", "Key"),
    ("coordinator/src/storage", "Request"),
    ("coordinator/src/peers", "Topic"),
    ("coordinator", "Memo"),
    ("coordinator", "Standing"),
    ("consensus", "Request"),
    ("consensus", "Refusal"),
    ("consensus", "Appended"),
    ("consensus", "Report"),
    ("consensus", "IncarnationPair"),
    ("consensus", "Mark"),
];

/// Fails if a listed type has changed.
pub(super) fn check(root: &Path, all: &[Definition]) -> Result<()> {
    let listed = fs::read_to_string(root.join(FILE))?;
    let changed = Vec::from_iter(listed.lines().filter(|line| !holds(line, all)));
    ensure!(
        changed.is_empty(),
        "these types are frozen, and have changed:\n{}\nAppend a variant, or add a new type. If you have \
         only renamed something that is never written as text, rename it in {FILE} too",
        changed.join("\n")
    );
    Ok(())
}

/// Lists the types as they are now, with the variants that they have gained.
pub(super) fn record(root: &Path, all: &[Definition]) -> Result<()> {
    check(root, all)?;
    // A last variant called `Unknown` is what a client makes of a later one, and is never stored.
    let line = |it: &Definition| it.line().replace(" | Unknown\n", "\n");
    let lines = reachable(all, &ROOTS, Definition::likeliest)?.into_iter().map(line);
    Ok(fs::write(root.join(FILE), String::from_iter(lines))?)
}

fn holds(line: &str, all: &[Definition]) -> bool {
    let is_extension = |rest: &str| rest == "\n" || rest.starts_with(" | ");
    all.iter().any(|it| it.line().strip_prefix(line).is_some_and(is_extension))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::layout::definitions::{parse, read_all};

    #[test]
    fn no_frozen_type_has_changed() -> Result<()> {
        check(crate::root(), &read_all(crate::root())?)
    }

    #[test]
    fn a_frozen_type_may_only_gain_variants_at_its_end() {
        let define =
            |source: &str| parse("proof", &format!("#[derive(Serialize)] {source}")).unwrap();
        let allows = |before, after| holds(define(before)[0].line().trim_end(), &define(after));
        assert!(allows("enum A { B(u8), C }", "/** More. */ pub enum A { B(u8), C, D, }"));
        assert!(!allows("enum A { B(u8), C }", "enum A { B(u8), D, C }"));
        assert!(!allows("enum A { B(u8), C }", "enum A { B(u8), C(u8) }"));
        assert!(!allows("enum A { B(u8), C }", "enum A { B(u16), C }"));
        assert!(!allows("struct A { b: u8, c: u8 }", "struct A { c: u8, b: u8 }"));
        assert!(!allows("struct A { b: u8 }", "struct A { b: u8, c: u8 }"));
        assert!(!allows("struct A { b: u8 }", "struct A { #[serde(skip)] b: u8 }"));
    }
}

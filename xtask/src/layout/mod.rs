//! Keeps the number of the data directory's layout honest.
//!
//! The log, snapshots and history are postcard, which has no field names. After a type changes, old
//! bytes may decode as something else. So the definition of every type that can reach the disk is
//! fingerprinted, and a test fails until someone says whether old directories can still be read.
//! Some types may not change at all: see [`frozen`].

mod definitions;
mod frozen;

use std::fs;
use std::path::Path;

use anyhow::{Context, Result};

use self::definitions::{Definition, Root, reachable, read_all};

const FILE: &str = "crates/coordinator/src/layout.rs";
/// What is encoded whole, by crate and name. Every other stored type is a part of one of these.
const ROOTS: &[Root] = &[
    ("market", "Market"),
    ("consensus", "Bundle"),
    ("consensus", "Lineage"),
    ("consensus", "Incarnations"),
    ("consensus", "Mark"),
    ("protocol", "Record"),
    ("protocol", "Accusation"),
    ("protocol", "Anchor"),
    ("protocol", "GenesisV1"),
    ("coordinator", "Snapshot"),
    ("coordinator", "Memo"),
    ("coordinator", "Page"),
    ("coordinator", "Pointer"),
    ("coordinator", "Coverage"),
    ("coordinator", "Key"),
];

/// Records the present fingerprint, under the next number unless the change `is_compatible`.
pub(crate) fn record(root: &Path, is_compatible: bool) -> Result<()> {
    let all = read_all(root)?;
    frozen::check(root, &all)?;
    let (text, fingerprint) = (fs::read_to_string(root.join(FILE))?, fingerprint(&all, ROOTS)?);
    if !text.contains(&fingerprint) {
        let (head, tail) = text.split_once("u32 = ").context("the layout has no number")?;
        let number: u32 = tail.split(';').next().unwrap_or_default().parse()?;
        let number = number + u32::from(!is_compatible);
        fs::write(root.join(FILE), format!("{head}u32 = {number}; // {fingerprint}\n"))?;
        eprintln!("the layout is now {number}");
    }
    Ok(())
}

/// Freezes what the frozen types have gained. That is a step in making a release.
pub(crate) fn freeze(root: &Path) -> Result<()> {
    frozen::record(root, &read_all(root)?)
}

/// A name stands for every type that it could mean, so no change is missed.
fn fingerprint(all: &[Definition], roots: &[Root]) -> Result<String> {
    let stored = reachable(all, roots, |_, _, meanings| meanings)?;
    let text = String::from_iter(stored.into_iter().map(Definition::line));
    Ok(blake3::hash(text.as_bytes()).to_hex()[..16].to_owned())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_layout_has_not_changed_unannounced() {
        let recorded = fs::read_to_string(crate::root().join(FILE)).unwrap();
        assert!(
            recorded.contains(&fingerprint(&read_all(crate::root()).unwrap(), ROOTS).unwrap()),
            "a type that is stored on disk has changed: run `cargo xtask layout`, and add a step \
             to the migration in crates/coordinator/src/upgrade/migration"
        );
    }

    #[test]
    fn only_the_shape_of_a_stored_type_counts() {
        let with = |clock: &str| {
            let source = format!("#[derive(Serialize)] struct Market(Vec<Clock>); {clock}");
            fingerprint(&definitions::parse("market", &source).unwrap(), &ROOTS[..1]).unwrap()
        };
        let before = with("#[derive(Serialize)] struct Clock { now: u64 }");
        let reworded = "/** Time. */ #[derive(Eq, Serialize)] pub struct Clock { pub now: u64 }";
        assert_eq!(before, with(&format!("{reworded} #[derive(Serialize)] struct View(u8);")));
        assert_ne!(before, with("#[derive(Serialize)] struct Clock { now: u64, step: u8 }"));
    }
}

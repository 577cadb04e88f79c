//! Keeps the number of the data directory's layout honest.
//!
//! The log, snapshots and history are postcard, which has no field names. After a type changes, old
//! bytes may decode as something else. So the definition of every type that can reach the disk is
//! fingerprinted, and a test fails until someone says whether old directories can still be read.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use quote::ToTokens;
use syn::visit_mut::{self, VisitMut};
use syn::{Attribute, Ident, Item, PathSegment, Visibility};

const FILE: &str = "crates/coordinator/src/layout.rs";
const CRATES: [&str; 6] = ["coordinator", "consensus", "protocol", "market", "scheduler", "proof"];
/// What is encoded whole, by crate and name. Every other stored type is a part of one of these.
const ROOTS: [(&str, &str); 8] = [
    ("market", "Market"),
    ("consensus", "Bundle"),
    ("consensus", "Lineage"),
    ("protocol", "Record"),
    ("coordinator", "Page"),
    ("coordinator", "Pointer"),
    ("coordinator", "Coverage"),
    ("coordinator", "Key"),
];

/// The serializable types of each crate and name, with the names that each mentions.
type Definitions = BTreeMap<(&'static str, String), Vec<(String, BTreeSet<String>)>>;

/// Records the present fingerprint, under the next number unless the change `is_compatible`.
pub(crate) fn record(root: &Path, is_compatible: bool) -> Result<()> {
    let (text, fingerprint) = (fs::read_to_string(root.join(FILE))?, fingerprint(root)?);
    if !text.contains(&fingerprint) {
        let (head, tail) = text.split_once("u32 = ").context("the layout has no number")?;
        let number: u32 = tail.split(';').next().unwrap_or_default().parse()?;
        let number = number + u32::from(!is_compatible);
        fs::write(root.join(FILE), format!("{head}u32 = {number}; // {fingerprint}\n"))?;
        eprintln!("the layout is now {number}");
    }
    Ok(())
}

fn fingerprint(root: &Path) -> Result<String> {
    let mut definitions = Definitions::new();
    for name in CRATES {
        let files = crate::files(&root.join("crates").join(name).join("src"))?;
        for path in files.iter().filter(|path| path.extension().is_some_and(|it| it == "rs")) {
            define(name, &fs::read_to_string(path)?, &mut definitions)?;
        }
    }
    Ok(blake3::hash(stored(definitions).as_bytes()).to_hex()[..16].to_owned())
}

fn define(home: &'static str, source: &str, definitions: &mut Definitions) -> Result<()> {
    let is_serialize = |it: &Attribute| {
        it.path().is_ident("derive") && it.to_token_stream().to_string().contains("Serialize")
    };
    for mut item in syn::parse_file(source)?.items {
        let name: &Ident = match &item {
            Item::Struct(it) if it.attrs.iter().any(is_serialize) => &it.ident,
            Item::Enum(it) if it.attrs.iter().any(is_serialize) => &it.ident,
            Item::Type(it) => &it.ident,
            _ => continue,
        };
        let (key, mut essence) = ((home, name.to_string()), Essence::default());
        essence.visit_item_mut(&mut item);
        let definition = (item.to_token_stream().to_string(), essence.mentions);
        definitions.entry(key).or_default().push(definition);
    }
    Ok(())
}

/// The definitions that the roots lead to. A name stands for every type that it could mean.
fn stored(mut definitions: Definitions) -> String {
    let known: BTreeSet<_> = definitions.keys().cloned().collect();
    let mut wanted = Vec::from(ROOTS.map(|(home, name)| (home, name.to_owned())));
    let mut found = BTreeSet::new();
    while let Some(key) = wanted.pop() {
        let homes = CRATES.into_iter().skip_while(|home| *home != key.0);
        for (text, mentions) in definitions.remove(&key).unwrap_or_default() {
            for name in mentions {
                let all = homes.clone().map(|home| (home, name.clone()));
                wanted.extend(all.filter(|key| known.contains(key)));
            }
            found.insert(text);
        }
    }
    found.into_iter().collect()
}

/// Strips a definition of what cannot affect its encoding, and gathers the names in it.
#[derive(Default)]
struct Essence {
    mentions: BTreeSet<String>,
}

impl VisitMut for Essence {
    fn visit_attributes_mut(&mut self, attributes: &mut Vec<Attribute>) {
        attributes.retain(|attribute| attribute.path().is_ident("serde"));
    }

    fn visit_visibility_mut(&mut self, visibility: &mut Visibility) {
        *visibility = Visibility::Inherited;
    }

    fn visit_path_segment_mut(&mut self, segment: &mut PathSegment) {
        self.mentions.insert(segment.ident.to_string());
        visit_mut::visit_path_segment_mut(self, segment);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_layout_has_not_changed_unannounced() {
        let recorded = fs::read_to_string(crate::root().join(FILE)).unwrap();
        assert!(
            recorded.contains(&fingerprint(crate::root()).unwrap()),
            "a type that is stored on disk has changed: run `cargo xtask layout`, and add a step to the migration in \
             crates/coordinator/src/upgrade/migration"
        );
    }

    #[test]
    fn only_the_shape_of_a_stored_type_counts() {
        let with = |clock: &str| {
            let mut definitions = Definitions::new();
            let source = format!("#[derive(Serialize)] struct Market(Vec<Clock>); {clock}");
            define("market", &source, &mut definitions).unwrap();
            stored(definitions)
        };
        let before = with("#[derive(Serialize)] struct Clock { now: u64 }");
        let reworded = "/** Time. */ #[derive(Eq, Serialize)] pub struct Clock { pub now: u64 }";
        assert_eq!(before, with(&format!("{reworded} #[derive(Serialize)] struct View(u8);")));
        assert_ne!(before, with("#[derive(Serialize)] struct Clock { now: u64, step: u8 }"));
    }
}

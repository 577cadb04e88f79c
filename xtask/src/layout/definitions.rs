//! The serializable types in the sources, reduced to what decides their encoding.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use quote::ToTokens;
use syn::visit_mut::{self, VisitMut};
use syn::{Attribute, Fields, Item, PathSegment, Visibility};

/// Each crate comes before those that it uses.
const CRATES: [&str; 8] =
    ["coordinator", "worker", "consensus", "protocol", "backend", "market", "scheduler", "proof"];

/// A type that is encoded whole: the start of its file's path under `crates/`, and its name.
pub(super) type Root = (&'static str, &'static str);

/// A struct, an enum or an alias.
pub(super) struct Definition {
    /// Its file, under `crates/`.
    path: String,
    pub(super) name: String,
    /// Its fields on one line. Each variant of an enum is preceded by ` | `.
    pub(super) shape: String,
    /// The names in it, each with the crate from which its file imports it, if that is one of ours.
    mentions: BTreeMap<String, Option<&'static str>>,
}

pub(super) fn read_all(root: &Path) -> Result<Vec<Definition>> {
    let (crates, mut all) = (root.join("crates"), Vec::new());
    for name in CRATES {
        let files = crate::files(&crates.join(name).join("src"))?;
        for file in files.iter().filter(|path| path.extension().is_some_and(|it| it == "rs")) {
            let path = file.strip_prefix(&crates)?.to_string_lossy();
            all.extend(parse(&path, &fs::read_to_string(file)?)?);
        }
    }
    Ok(all)
}

pub(super) fn parse(path: &str, source: &str) -> Result<Vec<Definition>> {
    let items = syn::parse_file(source)?.items;
    let imports = Vec::from_iter(items.iter().filter(|it| matches!(it, Item::Use(_))).map(text));
    let origin = |name: &str| {
        let has_name = |line: &&String| line.split([' ', ':', ',', ';']).any(|word| word == name);
        let line = imports.iter().find(has_name)?;
        CRATES.into_iter().find(|home| line.contains(&format!("coppice_{home}::")))
    };
    let is_serialize =
        |it: &Attribute| it.path().is_ident("derive") && text(it).contains("Serialize");
    let serializable = items.iter().filter(|item| match item {
        Item::Struct(it) => it.attrs.iter().any(is_serialize),
        Item::Enum(it) => it.attrs.iter().any(is_serialize),
        other => matches!(other, Item::Type(_)),
    });
    let define = |item: &Item| {
        let (mut item, mut essence) = (item.clone(), Essence::default());
        essence.visit_item_mut(&mut item);
        let (name, shape) = name_and_shape(&item)?;
        let mentions = essence.mentions.iter().map(|name| (name.clone(), origin(name))).collect();
        Some(Definition { path: path.into(), name, shape, mentions })
    };
    Ok(serializable.filter_map(define).collect())
}

fn name_and_shape(item: &Item) -> Option<(String, String)> {
    let attributes = |all: &[Attribute]| String::from_iter(all.iter().map(|it| text(it) + " "));
    let fields = |fields: &Fields| match fields {
        Fields::Unit => String::new(),
        _ => format!("({})", Vec::from_iter(fields.iter().map(text)).join(", ")),
    };
    let (name, shape) = match item {
        Item::Struct(it) => (&it.ident, attributes(&it.attrs) + "struct" + &fields(&it.fields)),
        Item::Enum(it) => {
            let variants = it.variants.iter().map(|variant| {
                format!(
                    " | {}{}{}",
                    attributes(&variant.attrs),
                    variant.ident,
                    fields(&variant.fields)
                )
            });
            (&it.ident, attributes(&it.attrs) + "enum" + &String::from_iter(variants))
        }
        Item::Type(it) => (&it.ident, text(&it.ty)),
        _ => return None,
    };
    Some((name.to_string(), shape))
}

fn text(syntax: &impl ToTokens) -> String {
    let spaced = syntax.to_token_stream().to_string().replace(" :: ", "::").replace(" < ", "<");
    spaced.replace(" >", ">").replace(" :", ":").replace(" ,", ",")
}

/// The definitions that `roots` lead to. `choose` narrows down those that a name could mean.
pub(super) fn reachable<'a>(
    all: &'a [Definition],
    roots: &[Root],
    choose: fn(&Definition, &str, Vec<&'a Definition>) -> Vec<&'a Definition>,
) -> Result<Vec<&'a Definition>> {
    let find = |(path, name): &Root| {
        let found = all.iter().find(|it| it.name == *name && it.path.starts_with(path));
        found.with_context(|| {
            format!("crates/{path} has no `{name}`: correct the root in xtask/src/layout")
        })
    };
    let mut wanted = roots.iter().map(find).collect::<Result<Vec<_>>>()?;
    let mut found = BTreeMap::new();
    while let Some(user) = wanted.pop() {
        if found.insert((&user.name, &user.shape, &user.path), user).is_none() {
            for name in user.mentions.keys() {
                let meanings = all.iter().filter(|it| it.name == *name && it.rank() >= user.rank());
                wanted.extend(choose(user, name, meanings.collect()));
            }
        }
    }
    Ok(found.into_values().collect())
}

impl Definition {
    fn rank(&self) -> Option<usize> {
        CRATES.iter().position(|home| self.path.starts_with(home))
    }

    /// Of the `meanings` of `name`, the one in the crate that it is imported from, or else the nearest,
    /// or else the one in the lowest crate.
    pub(super) fn likeliest<'a>(&self, name: &str, meanings: Vec<&'a Self>) -> Vec<&'a Self> {
        let origin = self.mentions[name].unwrap_or(&self.path);
        let nearness = |it: &&Self| {
            let folders = it.path.split('/').zip(origin.split('/'));
            (folders.take_while(|(ours, theirs)| ours == theirs).count(), it.rank())
        };
        meanings.into_iter().max_by_key(nearness).into_iter().collect()
    }

    pub(super) fn line(&self) -> String {
        format!("{} = {}\n", self.name, self.shape)
    }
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

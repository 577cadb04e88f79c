//! Finds files that import each other in a circle.
//!
//! It reads the `use` items outside tests, and follows re-exports to the file that defines each name.
//! A file may use what its enclosing modules define, since it is a part of those.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use quote::ToTokens;
use syn::{Attribute, Item, UseTree};

/// A path from the crate's root, such as `["gate", "survey"]`.
type ItemPath = Vec<String>;

/// For the module of each file: the names that the file imports, and their paths as written.
#[derive(Default)]
struct Crate(BTreeMap<ItemPath, Vec<(String, ItemPath)>>);

/// The modules in each circle of the crate whose root is this `file`.
pub(crate) fn circles(file: &Path) -> Result<BTreeSet<String>> {
    let mut modules = Crate::default();
    let mut pending = vec![(ItemPath::new(), file.to_owned())];
    while let Some((module, path)) = pending.pop() {
        let children = modules.add(&module, &fs::read_to_string(&path)?);
        for child in children.with_context(|| path.display().to_string())? {
            let stem = file.with_file_name(child.join("/"));
            let places = [stem.with_extension("rs"), stem.join("mod.rs")];
            pending.extend(places.into_iter().find(|it| it.exists()).map(|path| (child, path)));
        }
    }
    Ok(modules.circles())
}

impl Crate {
    /// Notes the imports of a `module`, and gives its children that have files of their own.
    fn add(&mut self, module: &[String], source: &str) -> Result<Vec<ItemPath>> {
        let (imports, mut children) = (self.0.entry(module.to_vec()).or_default(), Vec::new());
        for item in syn::parse_file(source)?.items {
            match item {
                Item::Use(it) if !is_for_tests(&it.attrs) => flatten(&it.tree, &[], imports),
                Item::Mod(it) if it.content.is_none() && !is_for_tests(&it.attrs) => {
                    children.push(joined(module, &it.ident));
                }
                _ => {}
            }
        }
        Ok(children)
    }

    /// The module that defines what `path` means in `module`. For another crate's item, `module` itself.
    fn resolve(&self, module: &[String], path: &[String]) -> ItemPath {
        let Some((first, rest)) = path.split_first() else { return module.to_vec() };
        let child = joined(module, first);
        match first.as_str() {
            "crate" => self.resolve(&[], rest),
            "self" => self.resolve(module, rest),
            "super" => self.resolve(&module[..module.len() - 1], rest),
            _ if self.0.contains_key(&child) => self.resolve(&child, rest),
            _ => {
                match self.0[module].iter().find(|(name, from)| name == first && from[0] != *first)
                {
                    Some((_, from)) => self.resolve(module, from),
                    None => module.to_vec(),
                }
            }
        }
    }

    fn reachable_from(&self, start: &ItemPath) -> BTreeSet<ItemPath> {
        let (mut reached, mut pending) = (BTreeSet::new(), vec![start.clone()]);
        while let Some(module) = pending.pop() {
            let used = self.0[&module].iter().map(|(_, path)| self.resolve(&module, path));
            pending.extend(used.filter(|it| !module.starts_with(it) && reached.insert(it.clone())));
        }
        reached
    }

    fn circles(&self) -> BTreeSet<String> {
        let reach: BTreeMap<_, _> = self.0.keys().map(|it| (it, self.reachable_from(it))).collect();
        let circle_of = |module: &ItemPath| {
            let members = reach[module].iter().filter(|other| reach[other].contains(module));
            members.map(|it| it.join("::")).collect::<Vec<_>>().join(", ")
        };
        self.0.keys().map(circle_of).filter(|it| !it.is_empty()).collect()
    }
}

fn joined(path: &[String], last: &impl ToString) -> ItemPath {
    [path, &[last.to_string()]].concat()
}

fn is_for_tests(attributes: &[Attribute]) -> bool {
    attributes.iter().any(|it| it.meta.to_token_stream().to_string() == "cfg (test)")
}

fn flatten(tree: &UseTree, prefix: &[String], imports: &mut Vec<(String, ItemPath)>) {
    match tree {
        UseTree::Path(it) => flatten(&it.tree, &joined(prefix, &it.ident), imports),
        UseTree::Name(it) => imports.push((it.ident.to_string(), joined(prefix, &it.ident))),
        UseTree::Rename(it) => imports.push((it.rename.to_string(), joined(prefix, &it.ident))),
        UseTree::Glob(_) => imports.push(("*".into(), prefix.to_vec())),
        UseTree::Group(it) => it.items.iter().for_each(|tree| flatten(tree, prefix, imports)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn circles_in(files: &[(&str, &str)]) -> Vec<String> {
        let mut modules = Crate::default();
        for (name, source) in files {
            let module: ItemPath = name.split_terminator("::").map(String::from).collect();
            modules.add(&module, source).unwrap();
        }
        modules.circles().into_iter().collect()
    }

    #[test]
    fn a_circle_is_found_through_a_re_export() {
        let files = [("", "pub use a::A;"), ("a", "use super::b::{B};"), ("b", "use crate::A;")];
        assert_eq!(circles_in(&files), ["a, b"]);
    }

    #[test]
    fn neither_a_test_nor_the_use_of_a_parent_closes_a_circle() {
        let files = [
            ("", ""),
            ("a", "use self::part::P; use crate::b::B;"),
            ("a::part", "use super::A;"),
            ("b", "#[cfg(test)] use crate::a::A;"),
        ];
        assert!(circles_in(&files).is_empty());
    }
}

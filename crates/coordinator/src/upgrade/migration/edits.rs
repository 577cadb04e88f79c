//! The edits of which steps are made.
//!
//! A path is names joined by dots, such as `snapshot.market.rules.order_fee`. `*` stands for every
//! item of a list or value of a map. A name with a capital is an enum's variant, and passes over the
//! other variants. Every path passes over `None`. Any other name that is missing is an error.

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::tree::{Tree, encode, name_of};

pub(super) const MARKET: &str = "snapshot.market";
pub(super) const ROLLUPS: &str = "snapshot.market.rollups.by_name.*";

type Edit<'a> = &'a mut dyn FnMut(&mut Tree) -> Result<(), String>;

/// Edits every value at `path`.
pub(super) fn each(tree: &mut Tree, path: &str, edit: Edit) -> Result<(), String> {
    if tree.is_none() {
        return Ok(());
    }
    let (name, rest) = path.split_once('.').unwrap_or((path, ""));
    match (name, tree.unpack()?) {
        ("", tree) => edit(tree),
        ("*", Tree::List(items)) => items.iter_mut().try_for_each(|it| each(it, rest, edit)),
        ("*", Tree::Map(map)) => map.iter_mut().try_for_each(|(_, it)| each(it, rest, edit)),
        (_, tree) => match field(tree, name) {
            Ok(value) => each(value, rest, edit),
            Err(_) if name.starts_with(char::is_uppercase) => Ok(()),
            Err(missing) => Err(missing),
        },
    }
}

/// Edits every batch in the state: those that are open, and those that are abandoned but still have leases.
pub(super) fn each_batch(state: &mut Tree, edit: Edit) -> Result<(), String> {
    each(state, &format!("{ROLLUPS}.batches.*"), edit)?;
    each(state, &format!("{ROLLUPS}.abandoned.*"), edit)
}

/// Adds the field that `path` ends with, with the same value in every place.
pub(super) fn insert(tree: &mut Tree, path: &str, value: impl Serialize) -> Result<(), String> {
    let (parents, name) = path.rsplit_once('.').unwrap_or(("", path));
    let entry = (encode(&name), Tree::of(&value));
    each(tree, parents, &mut |parent| {
        if field(parent, name).is_ok() {
            return Err(format!("the field `{name}` is there already"));
        }
        fields(parent, name).map(|fields| fields.push(entry.clone()))
    })
}

/// Drops the field that `path` ends with.
pub(super) fn remove(tree: &mut Tree, path: &str) -> Result<(), String> {
    let (parents, name) = path.rsplit_once('.').unwrap_or(("", path));
    each(tree, parents, &mut |parent| {
        field(parent, name)?;
        fields(parent, name).map(|fields| fields.retain(|(key, _)| name_of(key) != Some(name)))
    })
}

/// Gives the field that `path` ends with a `new` name.
pub(super) fn rename(tree: &mut Tree, path: &str, new: &str) -> Result<(), String> {
    let (parents, name) = path.rsplit_once('.').unwrap_or(("", path));
    each(tree, parents, &mut |parent| {
        let value = field(parent, name)?.clone();
        remove(parent, name)?;
        fields(parent, name).map(|fields| fields.push((encode(&new), value)))
    })
}

/// The value at a `path` of fields alone.
pub(super) fn read<T: DeserializeOwned>(tree: &mut Tree, path: &str) -> Result<T, String> {
    path.split('.').try_fold(tree, field)?.read().map_err(|error| format!("`{path}`: {error}"))
}

fn field<'a>(parent: &'a mut Tree, name: &str) -> Result<&'a mut Tree, String> {
    let found = fields(parent, name)?.iter_mut().find(|(key, _)| name_of(key) == Some(name));
    found.map(|(_, value)| value).ok_or_else(|| format!("the field `{name}` is missing"))
}

fn fields<'a>(parent: &'a mut Tree, name: &str) -> Result<&'a mut Vec<(Bytes, Tree)>, String> {
    match parent.unpack()? {
        Tree::Map(fields) => Ok(fields),
        _ => Err(format!("no struct can have `{name}`")),
    }
}

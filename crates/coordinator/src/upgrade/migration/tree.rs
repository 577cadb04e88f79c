//! The edits of which steps are made.
//!
//! A path is names joined by dots, such as `snapshot.market.rules.order_fee`. `*` stands for every
//! item of a list or value of a map. A name with a capital is an enum's variant, and passes over the
//! other variants. Every path passes over `None`. Any other name that is missing is an error.

use ciborium::Value;
use serde::Serialize;
use serde::de::DeserializeOwned;

pub(super) const MARKET: &str = "snapshot.market";
pub(super) const ROLLUPS: &str = "snapshot.market.rollups.by_name.*";

type Edit<'a> = &'a mut dyn FnMut(&mut Value) -> Result<(), String>;

/// Edits every value at `path`.
pub(super) fn each(tree: &mut Value, path: &str, edit: Edit) -> Result<(), String> {
    let (name, rest) = path.split_once('.').unwrap_or((path, ""));
    match (name, tree) {
        (_, Value::Null) => Ok(()),
        ("", tree) => edit(tree),
        ("*", Value::Array(items)) => items.iter_mut().try_for_each(|it| each(it, rest, edit)),
        ("*", Value::Map(map)) => map.iter_mut().try_for_each(|(_, it)| each(it, rest, edit)),
        (_, tree) => match field(tree, name) {
            Ok(value) => each(value, rest, edit),
            Err(_) if name.starts_with(char::is_uppercase) => Ok(()),
            Err(missing) => Err(missing),
        },
    }
}

/// Edits every batch in the state: those that are open, and those that are abandoned but still have leases.
pub(super) fn each_batch(state: &mut Value, edit: Edit) -> Result<(), String> {
    each(state, &format!("{ROLLUPS}.batches.*"), edit)?;
    each(state, &format!("{ROLLUPS}.abandoned.*"), edit)
}

/// Adds the field that `path` ends with, with the same value in every place.
pub(super) fn insert(tree: &mut Value, path: &str, value: impl Serialize) -> Result<(), String> {
    let (parents, name) = path.rsplit_once('.').unwrap_or(("", path));
    let value = Value::serialized(&value).map_err(|error| error.to_string())?;
    each(tree, parents, &mut |parent| {
        if field(parent, name).is_ok() {
            return Err(format!("the field `{name}` is there already"));
        }
        let fields = parent.as_map_mut().ok_or_else(|| format!("no struct can take `{name}`"))?;
        fields.push((name.into(), value.clone()));
        Ok(())
    })
}

/// Drops the field that `path` ends with.
pub(super) fn remove(tree: &mut Value, path: &str) -> Result<(), String> {
    let (parents, name) = path.rsplit_once('.').unwrap_or(("", path));
    each(tree, parents, &mut |parent| {
        field(parent, name)?;
        let fields = parent.as_map_mut().expect("only a map has fields");
        fields.retain(|(key, _)| key.as_text() != Some(name));
        Ok(())
    })
}

/// The value at a `path` of fields alone.
pub(super) fn read<T: DeserializeOwned>(tree: &mut Value, path: &str) -> Result<T, String> {
    let value = path.split('.').try_fold(tree, field)?;
    value.deserialized().map_err(|error| format!("`{path}`: {error}"))
}

fn field<'a>(parent: &'a mut Value, name: &str) -> Result<&'a mut Value, String> {
    let mut fields = parent.as_map_mut().into_iter().flatten();
    let found = fields.find(|(key, _)| key.as_text() == Some(name));
    found.map(|(_, value)| value).ok_or_else(|| format!("the field `{name}` is missing"))
}

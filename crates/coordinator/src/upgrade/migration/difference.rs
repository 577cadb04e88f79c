//! Where two trees of values differ.

use ciborium::Value;

/// The path to the first difference, such as `.market.rules.order_fee`. The order of fields is free.
/// Each value is visited once.
pub(super) fn first_difference(left: &Value, right: &Value) -> Option<String> {
    match (left, right) {
        (Value::Map(left), Value::Map(right)) => {
            let changed = left.iter().enumerate().find_map(|(place, (key, left))| {
                let right = find(right, key, place);
                Some((key, right.map_or(Some(String::new()), |it| first_difference(left, it))?))
            });
            let added = || {
                let mut keys = right.iter().map(|entry| &entry.0).enumerate();
                Some((
                    keys.find(|&(place, key)| find(left, key, place).is_none())?.1,
                    String::new(),
                ))
            };
            let (key, rest) = changed.or_else(added)?;
            Some(format!(".{}{rest}", key.as_text().unwrap_or("*")))
        }
        (Value::Array(left), Value::Array(right)) if left.len() == right.len() => {
            left.iter().zip(right).enumerate().find_map(|(place, (left, right))| {
                Some(format!("[{place}]{}", first_difference(left, right)?))
            })
        }
        _ => (left != right).then(String::new),
    }
}

/// A large map has the same order on both sides, so its keys are found at their `usual` place.
fn find<'a>(map: &'a [(Value, Value)], key: &Value, usual: usize) -> Option<&'a Value> {
    map.get(usual).into_iter().chain(map).find(|entry| entry.0 == *key).map(|entry| &entry.1)
}

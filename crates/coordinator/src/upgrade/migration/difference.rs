//! Where two trees of values differ.

use ciborium::Value;

/// The path to the first difference, such as `.market.rules.order_fee`. The order of fields is free.
pub(super) fn first_difference(left: &Value, right: &Value) -> Option<String> {
    match (left, right) {
        _ if left == right => None,
        (Value::Map(left), Value::Map(right)) => {
            left.iter().enumerate().chain(right.iter().enumerate()).find_map(|(place, (key, _))| {
                let rest = match (find(left, key, place), find(right, key, place)) {
                    (Some(left), Some(right)) => first_difference(left, right)?,
                    _ => String::new(),
                };
                Some(format!(".{}{rest}", key.as_text().unwrap_or("*")))
            })
        }
        (Value::Array(left), Value::Array(right)) if left.len() == right.len() => {
            left.iter().zip(right).enumerate().find_map(|(place, (left, right))| {
                Some(format!("[{place}]{}", first_difference(left, right)?))
            })
        }
        _ => Some(String::new()),
    }
}

/// A large map has the same order on both sides, so its keys are found at their `usual` place.
fn find<'a>(map: &'a [(Value, Value)], key: &Value, usual: usize) -> Option<&'a Value> {
    map.get(usual).into_iter().chain(map).find(|entry| entry.0 == *key).map(|entry| &entry.1)
}

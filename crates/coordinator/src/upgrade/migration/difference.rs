//! Where two trees differ.

use std::collections::BTreeMap;

use super::tree::{Tree, name_of};

/// Fails with the path to the first difference, such as `.market.rules.order_fee`. The order of fields
/// is free. Parts with the same bytes stay packed.
pub(super) fn check_equal(mut left: Tree, mut right: Tree) -> Result<(), String> {
    if matches!((&left, &right), (Tree::Packed(left), Tree::Packed(right)) if left == right) {
        return Ok(());
    }
    left.unpack().and(right.unpack()).map_err(|_| String::new())?;
    match (left, right) {
        (Tree::Map(left), Tree::Map(right)) => {
            let under = |key: &[u8], rest: &str| format!(".{}{rest}", name_of(key).unwrap_or("*"));
            let mut right = BTreeMap::from_iter(right);
            for (key, left) in left {
                let right = right.remove(&key).ok_or_else(|| under(&key, ""))?;
                check_equal(left, right).map_err(|rest| under(&key, &rest))?;
            }
            right.keys().next().map_or(Ok(()), |added| Err(under(added, "")))
        }
        (Tree::List(left), Tree::List(right)) if left.len() == right.len() => {
            left.into_iter().zip(right).enumerate().try_for_each(|(place, (left, right))| {
                check_equal(left, right).map_err(|rest| format!("[{place}]{rest}"))
            })
        }
        _ => Err(String::new()),
    }
}

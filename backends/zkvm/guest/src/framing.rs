//! Coppice's encoding of a list: each item's length as four big-endian bytes, then the item.

/// Encodes `items`. Panics if one has 4 GiB or more.
pub fn encode(items: impl IntoIterator<Item = impl AsRef<[u8]>>) -> Vec<u8> {
    let mut encoded = Vec::new();
    for item in items {
        let length = u32::try_from(item.as_ref().len()).expect("an item is smaller than 4 GiB");
        encoded.extend(length.to_be_bytes());
        encoded.extend_from_slice(item.as_ref());
    }
    encoded
}

/// The items of `encoded`, unless the last one is cut short. A list has exactly one encoding.
pub fn decode(mut encoded: &[u8]) -> Option<Vec<&[u8]>> {
    let mut items = Vec::new();
    while !encoded.is_empty() {
        let (length, rest) = encoded.split_first_chunk()?;
        let (item, rest) = rest.split_at_checked(u32::from_be_bytes(*length) as usize)?;
        items.push(item);
        encoded = rest;
    }
    Some(items)
}

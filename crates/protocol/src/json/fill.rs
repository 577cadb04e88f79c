//! A message from names and values, as a URL has them.

use coppice_proof::{Address, InvalidAddress};
use prost_reflect::{DynamicMessage, FieldDescriptor, Kind, MessageDescriptor, Value};

use crate::Malformed;

/// Makes a message of type `kind` from `fields`, whose values are spelt as in JSON. A name may be
/// that of a field in a message within, so a `JobId` has a `rollup` and a `level`.
pub fn fill(
    kind: MessageDescriptor,
    fields: &[(String, String)],
) -> Result<DynamicMessage, Malformed> {
    let places = places(&kind);
    let mut message = DynamicMessage::new(kind);
    for (name, text) in fields {
        let Some((outer, field)) = places.iter().find(|(_, field)| field.name() == name) else {
            let known = Vec::from_iter(places.iter().map(|(_, field)| field.name()));
            return Err(Malformed::new(format!("{name:?} is not among the fields {known:?}")));
        };
        let value = parse(field.kind(), text)
            .map_err(|wanted| Malformed::new(format!("{name} must be {wanted}")))?;
        let inner = outer.iter().fold(&mut message, |message, step| {
            message.get_field_mut(step).as_message_mut().expect("only messages are entered")
        });
        inner.set_field(field, value);
    }
    Ok(message)
}

/// Every field that holds one plain value, with the fields that lead to it. The outermost are first.
fn places(kind: &MessageDescriptor) -> Vec<(Vec<FieldDescriptor>, FieldDescriptor)> {
    let mut found = Vec::new();
    for field in kind.fields().filter(|field| !field.is_list() && !field.is_map()) {
        match field.kind() {
            Kind::Message(inner) => found.extend(places(&inner).into_iter().map(|mut place| {
                place.0.insert(0, field.clone());
                place
            })),
            _ => found.push((Vec::new(), field)),
        }
    }
    found.sort_by_key(|(outer, _)| outer.len());
    found
}

/// Reads `text`, or says what it should have been.
fn parse(kind: Kind, text: &str) -> Result<Value, &'static str> {
    match kind {
        Kind::String => Ok(Value::String(text.into())),
        Kind::Bool => text.parse().map(Value::Bool).map_err(|_| "true or false"),
        Kind::Uint32 => text.parse().map(Value::U32).map_err(|_| "a whole number below 2^32"),
        Kind::Uint64 => text.parse().map(Value::U64).map_err(|_| "a whole number below 2^64"),
        Kind::Bytes if text.parse::<Address>() == Err(InvalidAddress::BadChecksum) => {
            Err("in one case, or have the right EIP-55 checksum; a character in it is wrong")
        }
        Kind::Bytes => {
            let bytes = hex::decode(text.strip_prefix("0x").unwrap_or(text));
            bytes.map(|bytes| Value::Bytes(bytes.into())).map_err(|_| "0x and pairs of hex digits")
        }
        Kind::Enum(kind) => {
            let choice = kind.get_value_by_name(text).ok_or("one of its enum's names");
            choice.map(|choice| Value::EnumNumber(choice.number()))
        }
        _ => Err("left out, for a URL cannot give it"),
    }
}

//! A message as JSON.

use std::fmt;

use prost_reflect::{DynamicMessage, FieldDescriptor, Kind, ReflectMessage, Value};
use serde::ser::{Error, SerializeMap};
use serde::{Serialize, Serializer};

/// Spells a message as protobuf's own JSON does, so that 64-bit numbers are strings and survive
/// JavaScript. But bytes are `0x` and hex, fields keep their names, and a zero or an absent field
/// is still written. Only the choices that a `oneof` did not take are left out.
pub struct Spelt<'a>(pub &'a DynamicMessage);

impl Serialize for Spelt<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut object = serializer.serialize_map(None)?;
        for field in self.0.descriptor().fields() {
            if self.0.has_field(&field) || !field.supports_presence() {
                object.serialize_entry(field.name(), &Field(&field, &self.0.get_field(&field)))?;
            } else if field.containing_oneof().is_none_or(|oneof| oneof.is_synthetic()) {
                object.serialize_entry(field.name(), &None::<()>)?;
            }
        }
        object.end()
    }
}

impl fmt::Display for Spelt<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&serde_json::to_string(self).map_err(|_| fmt::Error)?)
    }
}

struct Field<'a>(&'a FieldDescriptor, &'a Value);

impl Serialize for Field<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Field(field, value) = *self;
        match value {
            Value::Bool(truth) => truth.serialize(serializer),
            Value::I32(number) => number.serialize(serializer),
            Value::U32(number) => number.serialize(serializer),
            Value::F32(number) => number.serialize(serializer),
            Value::F64(number) => number.serialize(serializer),
            Value::I64(number) => serializer.collect_str(number),
            Value::U64(number) => serializer.collect_str(number),
            Value::String(text) => text.serialize(serializer),
            Value::Bytes(bytes) => prefixed_hex(bytes).serialize(serializer),
            Value::EnumNumber(number) => match field.kind() {
                Kind::Enum(kind) if let Some(choice) = kind.get_value(*number) => {
                    choice.name().serialize(serializer)
                }
                _ => number.serialize(serializer),
            },
            Value::Message(message) => Spelt(message).serialize(serializer),
            Value::List(items) => serializer.collect_seq(items.iter().map(|it| Field(field, it))),
            Value::Map(_) => Err(S::Error::custom("the schema has lists, and no maps")),
        }
    }
}

/// Proofs run to megabytes, and `hex::encode` goes a character at a time.
fn prefixed_hex(bytes: &[u8]) -> String {
    let mut text = vec![b'0'; 2 + 2 * bytes.len()];
    text[1] = b'x';
    hex::encode_to_slice(bytes, &mut text[2..]).expect("there are two digits for each byte");
    String::from_utf8(text).expect("hex is text")
}

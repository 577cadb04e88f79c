//! Reading a stored envelope with the schema of release 0.1.0.
//!
//! A payload is stored as it was signed, unknown fields included. If a later schema used the number of
//! such a field, an old consent or old evidence would change its meaning, or no longer decode. So
//! envelopes that are kept for good are read without any field that is not listed here. A new meaning
//! that must last needs a new action, or a version of the rules from which on its field is read.

use prost::encoding::{self, DecodeContext, WireType};

/// What the schema knew of one field.
#[derive(Clone, Copy)]
enum Field {
    /// It is kept as it is.
    Scalar,
    /// A message with these fields, numbered from 1.
    Message(&'static [Field]),
}

use Field::{Message, Scalar};

const BATCH: Field = Message(&[Scalar; 3]);
const POSITION: Field = Message(&[Scalar; 2]);
const LEASE: Field = Message(&[Message(&[BATCH, POSITION]), Scalar]);
const BLOB: Field = Message(&[Scalar; 2]);
const MEMBER: Field = Message(&[Scalar; 3]);
const PROPOSAL: Field = Message(&[Scalar, Scalar, MEMBER]);
const CLAIM: Field = Message(&[LEASE, Scalar, Scalar, Scalar, Scalar]);
const DELIVERY: Field = Message(&[LEASE, BLOB, Scalar]);
const CONSENT: Field = Message(&[PROPOSAL, Scalar, Scalar]);
/// An action that is not kept for good. It stays, emptied, since it cancels an earlier case of the `oneof`.
const OTHER: Field = Message(&[]);
const ACTION: Field =
    Message(&[OTHER, OTHER, CLAIM, OTHER, DELIVERY, OTHER, CONSENT, OTHER, OTHER]);
const REQUEST: &[Field] = &[Scalar, ACTION, Scalar];

/// A request's `payload` with only the listed fields. It gives nothing if that is no protobuf.
pub(crate) fn known_part(payload: &[u8]) -> Option<Vec<u8>> {
    retain(REQUEST, payload)
}

/// The same for a delivery that was applied under rules with spans, which keeps its children.
pub(crate) fn known_part_with_children(payload: &[u8]) -> Option<Vec<u8>> {
    const DELIVERY: Field = Message(&[LEASE, BLOB, Scalar, Scalar]);
    const ACTION: Field =
        Message(&[OTHER, OTHER, OTHER, OTHER, DELIVERY, OTHER, OTHER, OTHER, OTHER]);
    retain(&[Scalar, ACTION, Scalar], payload)
}

fn retain(fields: &[Field], mut message: &[u8]) -> Option<Vec<u8>> {
    let mut kept = Vec::new();
    while !message.is_empty() {
        let (number, wire_type) = encoding::decode_key(&mut message).ok()?;
        let start = message;
        encoding::skip_field(wire_type, number, &mut message, DecodeContext::default()).ok()?;
        let mut value = &start[..start.len() - message.len()];
        // `decode_key` refuses the number 0.
        let Some(&field) = fields.get(number as usize - 1) else { continue };
        encoding::encode_key(number, wire_type, &mut kept);
        if let (Message(inner), WireType::LengthDelimited) = (field, wire_type) {
            encoding::decode_varint(&mut value).ok()?;
            let inner = retain(inner, value)?;
            encoding::encode_varint(inner.len() as u64, &mut kept);
            kept.extend(inner);
        } else {
            kept.extend(value);
        }
    }
    Some(kept)
}

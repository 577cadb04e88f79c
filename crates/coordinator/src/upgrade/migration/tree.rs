//! A state in CBOR, which is taken apart only as far as a step reaches.
//!
//! A value for every number and name would take ten times the memory of the market itself.

use bytes::Bytes;
use minicbor::data::Type;
use minicbor::{Decoder, Encoder};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// One CBOR item. It encodes the same value whichever of its parts are packed.
#[derive(Clone)]
pub(super) enum Tree {
    Packed(Bytes),
    List(Vec<Tree>),
    /// Its keys stay packed.
    Map(Vec<(Bytes, Tree)>),
}

impl Tree {
    pub(super) fn of(value: &impl Serialize) -> Tree {
        Tree::Packed(encode(value))
    }

    pub(super) fn read<T: DeserializeOwned>(&self) -> Result<T, String> {
        let mut bytes = Vec::new();
        self.write(&mut bytes);
        ciborium::from_reader(&bytes[..]).map_err(|error| error.to_string())
    }

    pub(super) fn is_none(&self) -> bool {
        matches!(self, Tree::Packed(bytes) if Decoder::new(bytes).null().is_ok())
    }

    /// Takes a packed list or map apart, by one level.
    pub(super) fn unpack(&mut self) -> Result<&mut Tree, String> {
        if let Tree::Packed(bytes) = self {
            *self = split(bytes).map_err(|error| error.to_string())?;
        }
        Ok(self)
    }

    fn write(&self, out: &mut Vec<u8>) {
        match self {
            Tree::Packed(bytes) => out.extend_from_slice(bytes),
            Tree::List(items) => {
                Encoder::new(&mut *out).array(items.len() as u64).expect("a vector takes it all");
                items.iter().for_each(|item| item.write(out));
            }
            Tree::Map(entries) => {
                Encoder::new(&mut *out).map(entries.len() as u64).expect("a vector takes it all");
                for (key, value) in entries {
                    out.extend_from_slice(key);
                    value.write(out);
                }
            }
        }
    }
}

pub(super) fn encode(value: &impl Serialize) -> Bytes {
    let mut bytes = Vec::new();
    ciborium::into_writer(value, &mut bytes).expect("our types have a CBOR form");
    bytes.into()
}

/// The name of the field that has this key, if the map is a struct.
pub(super) fn name_of(key: &[u8]) -> Option<&str> {
    Decoder::new(key).str().ok()
}

fn split(bytes: &Bytes) -> Result<Tree, minicbor::decode::Error> {
    let mut decoder = Decoder::new(bytes);
    let next = |decoder: &mut Decoder| {
        let start = decoder.position();
        decoder.skip().map(|()| bytes.slice(start..decoder.position()))
    };
    // `bytes` is one whole item, so its parts end with it, or with the mark of an indefinite length.
    let has_more = |decoder: &Decoder| decoder.datatype().is_ok_and(|it| it != Type::Break);
    match decoder.datatype()? {
        Type::Array | Type::ArrayIndef => {
            let mut items = Vec::new();
            decoder.array()?;
            while has_more(&decoder) {
                items.push(Tree::Packed(next(&mut decoder)?));
            }
            Ok(Tree::List(items))
        }
        Type::Map | Type::MapIndef => {
            let mut entries = Vec::new();
            decoder.map()?;
            while has_more(&decoder) {
                entries.push((next(&mut decoder)?, Tree::Packed(next(&mut decoder)?)));
            }
            Ok(Tree::Map(entries))
        }
        _ => Ok(Tree::Packed(bytes.clone())),
    }
}

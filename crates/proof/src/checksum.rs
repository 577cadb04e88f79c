//! A fast hash of any serializable value, against accidents. Use a [`crate::Digest`] against liars.
//!
//! Each number is one word, and each word takes one multiplication. Every step is invertible, so a change
//! to any one word changes the result. The result is the same on every platform.
//!
//! A value may hold parts that have checksums of their own. Those are added, each times an odd weight for
//! its place. So the difference between two checksums of a value depends only on the parts that differ.

use std::any::type_name;
use std::fmt::Error;

use serde::ser::{self, Serialize, Serializer};

/// Odd, with no pattern in its bits: 2^64 over the golden ratio.
const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;

/// A checksum in the making.
pub struct Checksum {
    state: u64,
    /// The weighted sum of the nested checksums, and the weight of the latest.
    nested: u64,
    weight: u64,
    words: u64,
}

#[inline(always)]
fn mix(word: u64) -> u64 {
    let product = word.wrapping_mul(MULTIPLIER);
    product ^ product >> 32
}

impl Checksum {
    /// The checksum of `value`, and the number of words that went into it.
    #[inline]
    pub fn of(value: &impl Serialize) -> (u64, u64) {
        let mut sum = Checksum { state: MULTIPLIER, nested: 0, weight: 1, words: 0 };
        value.serialize(&mut sum).expect("our types can be serialized");
        (mix(sum.state).wrapping_add(sum.nested), sum.words)
    }

    /// Whether `S` makes a checksum. A type may then give it something cheaper than its encoding.
    /// The compiler works this out.
    #[inline(always)]
    pub fn is<S: Serializer>() -> bool {
        type_name::<S>() == type_name::<&mut Checksum>()
    }

    /// Gives a serializer that [is](Checksum::is) a checksum the `sum` and the `length` of a nested part.
    #[inline(always)]
    pub fn nest<S: Serializer>(sum: u64, length: u64, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_i128(i128::from(length) << 64 | i128::from(sum))
    }

    #[inline(always)]
    fn add(&mut self, word: u64) -> &mut Self {
        (self.state, self.words) = (mix(self.state ^ word), self.words.wrapping_add(1));
        self
    }
}

type Name = &'static str;

/// Methods that add one word.
macro_rules! words {
    ($($method:ident($($argument:tt: $type:ty),*) => $word:expr;)*) => {$(
        #[inline(always)]
        fn $method(self, $($argument: $type),*) -> Result<(), Error> {
            self.add($word);
            Ok(())
        }
    )*};
}

/// Methods that begin a compound value, with one word or none.
macro_rules! beginnings {
    ($($method:ident($($argument:tt: $type:ty),*) $(=> $word:expr)?;)*) => {$(
        #[inline(always)]
        fn $method(self, $($argument: $type),*) -> Result<Self, Error> {
            $(self.add($word);)?
            Ok(self)
        }
    )*};
}

impl Serializer for &mut Checksum {
    type Ok = ();
    type Error = Error;
    type SerializeSeq = Self;
    type SerializeTuple = Self;
    type SerializeTupleStruct = Self;
    type SerializeTupleVariant = Self;
    type SerializeMap = Self;
    type SerializeStruct = Self;
    type SerializeStructVariant = Self;

    words! {
        serialize_bool(value: bool) => value.into();
        serialize_u8(value: u8) => value.into();
        serialize_u16(value: u16) => value.into();
        serialize_u32(value: u32) => value.into();
        serialize_u64(value: u64) => value;
        serialize_i8(value: i8) => value as u64;
        serialize_i16(value: i16) => value as u64;
        serialize_i32(value: i32) => value as u64;
        serialize_i64(value: i64) => value as u64;
        serialize_f32(value: f32) => value.to_bits().into();
        serialize_f64(value: f64) => value.to_bits();
        serialize_char(value: char) => value.into();
        serialize_none() => 0;
        serialize_unit() => 0;
        serialize_unit_struct(_: Name) => 0;
        serialize_unit_variant(_: Name, index: u32, _: Name) => index.into();
    }

    beginnings! {
        serialize_seq(length: Option<usize>) => length.unwrap_or(0) as u64;
        serialize_map(length: Option<usize>) => length.unwrap_or(0) as u64;
        serialize_tuple(_: usize);
        serialize_tuple_struct(_: Name, _: usize);
        serialize_struct(_: Name, _: usize);
        serialize_tuple_variant(_: Name, index: u32, _: Name, _: usize) => index.into();
        serialize_struct_variant(_: Name, index: u32, _: Name, _: usize) => index.into();
    }

    #[inline(always)]
    fn serialize_u128(self, value: u128) -> Result<(), Error> {
        self.add((value >> 64) as u64).serialize_u64(value as u64)
    }

    /// The lower half counts as a nested checksum.
    #[inline(always)]
    fn serialize_i128(self, value: i128) -> Result<(), Error> {
        self.weight = self.weight.wrapping_mul(MULTIPLIER);
        self.nested = self.nested.wrapping_add(self.weight.wrapping_mul(value as u64));
        self.serialize_u64((value >> 64) as u64)
    }

    #[inline(always)]
    fn serialize_bytes(self, bytes: &[u8]) -> Result<(), Error> {
        let (words, rest) = bytes.as_chunks();
        let last = rest.iter().fold(0, |word, &byte| word << 8 | u64::from(byte));
        // The rest has at most seven bytes, so the length's lowest byte has a place of its own.
        self.add(last ^ (bytes.len() as u64).rotate_right(8));
        words.iter().for_each(|&word| _ = self.add(u64::from_le_bytes(word)));
        Ok(())
    }

    #[inline]
    fn serialize_str(self, text: &str) -> Result<(), Error> {
        self.serialize_bytes(text.as_bytes())
    }

    #[inline(always)]
    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Result<(), Error> {
        value.serialize(self.add(1))
    }

    #[inline(always)]
    fn serialize_newtype_struct<T: Serialize + ?Sized>(
        self,
        _: Name,
        value: &T,
    ) -> Result<(), Error> {
        value.serialize(self)
    }

    #[inline(always)]
    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        _: Name,
        index: u32,
        _: Name,
        value: &T,
    ) -> Result<(), Error> {
        value.serialize(self.add(index.into()))
    }

    #[inline(always)]
    fn is_human_readable(&self) -> bool {
        false
    }
}

/// The items of a compound value are hashed one after another.
macro_rules! compounds {
    ($($trait:ident: $($method:ident($($name:ty)?)),+;)*) => {$(
        impl ser::$trait for &mut Checksum {
            type Ok = ();
            type Error = Error;

            $(#[inline(always)]
            fn $method<T: Serialize + ?Sized>(&mut self, $(_: $name,)? value: &T) -> Result<(), Error> {
                value.serialize(&mut **self)
            })+

            #[inline(always)]
            fn end(self) -> Result<(), Error> {
                Ok(())
            }
        }
    )*};
}

compounds! {
    SerializeSeq: serialize_element();
    SerializeTuple: serialize_element();
    SerializeTupleStruct: serialize_field();
    SerializeTupleVariant: serialize_field();
    SerializeMap: serialize_key(), serialize_value();
    SerializeStruct: serialize_field(Name);
    SerializeStructVariant: serialize_field(Name);
}

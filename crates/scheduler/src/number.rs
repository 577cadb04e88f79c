//! A rule or a parameter as a plain number, so that an amendment can name it.

use coppice_proof::Span;

use crate::Ratio;

/// A value that is written as one whole number, in the units of a genesis file.
pub trait Number {
    /// The number.
    fn get(&self) -> u64;

    /// Takes `value`, or fails with the highest value that fits.
    fn set(&mut self, value: u64) -> Result<(), u64>;
}

macro_rules! integers {
    ($($type:ty),*) => {$(
        impl Number for $type {
            fn get(&self) -> u64 {
                *self as u64
            }

            fn set(&mut self, value: u64) -> Result<(), u64> {
                *self = value.try_into().or(Err(<$type>::MAX as u64))?;
                Ok(())
            }
        }
    )*};
}
integers!(u8, u16, u32, u64, usize);

impl Number for Span {
    fn get(&self) -> u64 {
        self.0
    }

    fn set(&mut self, value: u64) -> Result<(), u64> {
        self.0.set(value)
    }
}

impl Number for Ratio {
    fn get(&self) -> u64 {
        self.0
    }

    fn set(&mut self, value: u64) -> Result<(), u64> {
        self.0.set(value)
    }
}

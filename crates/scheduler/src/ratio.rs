//! Fixed-point numbers, since replicas must agree bit for bit.

use std::ops::{Add, Div, Mul, Sub};

use coppice_proof::{Span, scale};
use serde::{Deserialize, Serialize};

const MILLION: u64 = 1_000_000;

/// A number that is not negative, in millionths. All its arithmetic saturates.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Ratio(pub(crate) u64);

impl Ratio {
    pub(crate) const ZERO: Ratio = Ratio(0);
    pub(crate) const ONE: Ratio = Ratio(MILLION);
    pub(crate) const MAX: Ratio = Ratio(u64::MAX);

    /// `numerator / denominator`.
    #[inline]
    pub const fn of(numerator: u64, denominator: u64) -> Ratio {
        Ratio(scale(MILLION, numerator, denominator))
    }

    /// In thousandths, rounded down.
    #[inline]
    pub const fn thousandths(self) -> u64 {
        self.0 / 1_000
    }

    #[inline]
    pub(crate) fn times(self, count: u64) -> Ratio {
        Ratio(self.0.saturating_mul(count))
    }

    /// Multiplies first, so that a small fraction of a large number is not lost.
    #[inline]
    pub(crate) fn scaled(self, numerator: u64, denominator: u64) -> Ratio {
        Ratio(scale(self.0, numerator, denominator))
    }

    /// Rounded up to three binary digits, so by less than a quarter.
    #[inline]
    pub(crate) fn rounded_up(self) -> Ratio {
        let unit = 1 << self.0.max(4).ilog2().saturating_sub(2);
        Ratio(self.0.div_ceil(unit).saturating_mul(unit))
    }

    /// One step of a moving average: `gain` of the way to `sample`.
    #[inline]
    pub(crate) fn approach(&mut self, sample: Ratio, gain: Ratio) {
        *self = *self + (sample - *self) * gain - (*self - sample) * gain;
    }
}

macro_rules! arithmetic {
    ($($trait:ident $method:ident: $left:ident, $right:ident => $formula:expr;)*) => {$(
        impl $trait<$right> for $left {
            type Output = $left;
            #[inline]
            fn $method(self, other: $right) -> $left {
                $left($formula(self.0, other.0))
            }
        }
    )*};
}

arithmetic! {
    Add add: Ratio, Ratio => u64::saturating_add;
    Sub sub: Ratio, Ratio => u64::saturating_sub;
    Mul mul: Ratio, Ratio => |left, right| scale(left, right, MILLION);
    Div div: Ratio, Ratio => |left, right| scale(left, MILLION, right);
    Mul mul: Span, Ratio => |left, right| scale(left, right, MILLION);
    Div div: Span, Ratio => |left, right| scale(left, MILLION, right);
}

//! The field of every circuit, and the configuration that goes with it.

use plonky2::field::goldilocks_field::GoldilocksField;
use plonky2::plonk::config::PoseidonGoldilocksConfig;

/// The integers modulo 2⁶⁴ − 2³² + 1.
pub(crate) type Element = GoldilocksField;

/// The degree of the extension field from which challenges are drawn.
pub(crate) const DEGREE: usize = 2;

pub(crate) type Config = PoseidonGoldilocksConfig;

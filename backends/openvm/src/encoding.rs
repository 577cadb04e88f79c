//! Decoding a stranger's proof in memory that is proportional to its length.
//!
//! OpenVM writes a matrix as its two dimensions and then its elements. With a width of zero its
//! decoder makes 2^32 rows from no further input, which takes 96 GiB. So the dimensions are read
//! and checked first, in the order of `Decode for Proof` in `openvm-stark-backend`.

use anyhow::{Context, Result, ensure};
use openvm_stark_backend::codec::{Decode, Encode};
use openvm_stark_backend::proof::{BatchConstraintProof, GkrProof, StackingProof, TraceVData};
use openvm_stark_sdk::config::baby_bear_poseidon2::BabyBearPoseidon2Config as Config;
use openvm_verify_stark_host::VmStarkProof;

const ELEMENT_BYTES: usize = 4;
const EXTENSION_BYTES: usize = 4 * ELEMENT_BYTES;
const DIGEST_BYTES: usize = 8 * ELEMENT_BYTES;
const VERSION_BYTES: usize = 4;

/// A proof of a circuit with `airs` AIRs, from its one encoding.
pub(crate) fn decode(bytes: &[u8], airs: usize) -> Result<VmStarkProof> {
    check_dimensions(Reader(bytes), airs)?;
    let proof = VmStarkProof::decode_from_bytes(bytes)?;
    ensure!(proof.encode_to_vec()? == bytes, "its encoding is not canonical");
    Ok(proof)
}

fn check_dimensions(mut reader: Reader, airs: usize) -> Result<()> {
    reader.take(VERSION_BYTES + DIGEST_BYTES)?;
    // Each bit of the bitmap becomes 32 bytes.
    ensure!(reader.count()? == airs, "it is a proof of another circuit");
    for _ in 0..reader.take(airs.div_ceil(8))?.iter().map(|byte| byte.count_ones()).sum() {
        TraceVData::<Config>::decode(&mut reader.0)?;
    }
    for _public_values in 0..reader.count()? {
        reader.list(ELEMENT_BYTES)?;
    }
    GkrProof::<Config>::decode(&mut reader.0)?;
    check_constraint_proof(reader)?;
    BatchConstraintProof::<Config>::decode(&mut reader.0)?;
    StackingProof::<Config>::decode(&mut reader.0)?;
    check_whir_proof(reader)
}

fn check_constraint_proof(mut reader: Reader) -> Result<()> {
    let numerators = reader.list(EXTENSION_BYTES)?;
    let _denominators = reader.take(numerators * EXTENSION_BYTES)?;
    let _coefficients = reader.list(EXTENSION_BYTES)?;
    if reader.count()? > 0 {
        reader.dimension("sumcheck polynomial")?;
    }
    Ok(())
}

fn check_whir_proof(mut reader: Reader) -> Result<()> {
    let _proof_of_work = reader.take(ELEMENT_BYTES)?;
    let sumcheck_rounds = reader.list(2 * EXTENSION_BYTES)?;
    let codewords = reader.list(DIGEST_BYTES)?;
    let _samples = reader.take(codewords * EXTENSION_BYTES)?;
    let _proofs_of_work = reader.take((sumcheck_rounds + codewords + 1) * ELEMENT_BYTES)?;
    let commitments = reader.count()?;
    reader.dimension("list of queries")?;
    let _merkle_depth = reader.count()?;
    (0..commitments).try_for_each(|_| reader.dimension("opened row"))
}

/// The bytes that are yet to be read.
#[derive(Clone, Copy)]
struct Reader<'a>(&'a [u8]);

impl<'a> Reader<'a> {
    fn take(&mut self, length: usize) -> Result<&'a [u8]> {
        self.0.split_off(..length).context("it is cut short")
    }

    fn count(&mut self) -> Result<usize> {
        Ok(usize::decode(&mut self.0)?)
    }

    /// Skips a list, and returns its length.
    fn list(&mut self, item_bytes: usize) -> Result<usize> {
        let length = self.count()?;
        self.take(length.saturating_mul(item_bytes))?;
        Ok(length)
    }

    fn dimension(&mut self, name: &str) -> Result<()> {
        ensure!(self.count()? > 0, "it has an empty {name}");
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CODEC_VERSION: u32 = 3;
    const AIRS: u32 = 8;
    /// Enough to show the growth, and not to harm the host of a test that fails.
    const MANY: u32 = 1 << 20;

    /// The start of a proof with no AIR present, up to the count of the constraints' sumcheck rounds.
    fn proof(airs: u32, rest: &[&[u32]]) -> Vec<u8> {
        let words = |words: &[u32]| words.iter().flat_map(|it| it.to_le_bytes()).collect();
        let parts: [Vec<u8>; 4] = [
            words(&[CODEC_VERSION, 0, 0, 0, 0, 0, 0, 0, 0, airs]),
            vec![0; airs.div_ceil(8) as usize],
            words(&[0; 9]),
            words(&rest.concat()),
        ];
        parts.concat()
    }

    #[test]
    fn rows_that_take_no_bytes_are_refused_before_they_are_made() {
        let (stacking, whir, end) = (&[0; 3][..], &[0; 4][..], &[0; 13][..]);
        let proofs = [
            (proof(MANY, &[&[0], stacking, whir, &[1, 0], end]), "another circuit"),
            (proof(AIRS, &[&[MANY, 0], stacking, whir, &[1, 0], end]), "empty sumcheck"),
            (proof(AIRS, &[&[0], stacking, whir, &[MANY, 0], end]), "empty list of queries"),
            (proof(AIRS, &[&[0], stacking, whir, &[1, MANY, 0, 0], end]), "empty opened row"),
        ];
        for (bytes, reason) in proofs {
            // OpenVM's own decoder makes them all.
            openvm_stark_backend::proof::Proof::<Config>::decode(&mut &bytes[..]).unwrap();
            let error = decode(&bytes, AIRS as usize).unwrap_err().to_string();
            assert!(error.contains(reason), "{error}");
        }
    }
}

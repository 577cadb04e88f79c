//! The KZG parameters. Whoever knows their secret can forge a wrapped proof.
//!
//! A file has Halo2's raw format: `k`, 2^k powers of the secret in G1, their Lagrange basis, and then
//! the generator and the secret in G2.

use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::iter::successors;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use halo2_base::halo2_proofs::halo2curves::bn256::{Fr, G1, G1Affine, G2Affine};
use halo2_base::halo2_proofs::halo2curves::ff::{BatchInvert, Field, PrimeField};
use halo2_base::halo2_proofs::halo2curves::group::{Curve, Group};
use halo2_base::halo2_proofs::halo2curves::serde::SerdeObject;
use rand_chacha::ChaCha20Rng;
use rand_chacha::rand_core::SeedableRng;
use rayon::prelude::*;

/// The two Halo2 circuits have 2^k rows.
const SIZES: [u32; 2] = [22, 23];
const G1_BYTES: u64 = 64;
const G2_BYTES: usize = 128;
/// The points that one thread computes at a time.
const CHUNK: u64 = 1 << 12;

/// A folder with a file for each of the wrap's circuits, all of one secret.
pub struct Parameters {
    folder: PathBuf,
    secret_in_g2: [u8; G2_BYTES],
}

impl Parameters {
    /// Reads only the ends of the files. Compare their digests with the ceremony's yourself.
    pub fn open(folder: &Path) -> Result<Self> {
        let [first, second] = SIZES.map(|k| {
            let file = file(folder, k);
            secret_in_g2(&file, k).with_context(|| format!("cannot use {}", file.display()))
        });
        let secret_in_g2 = first?;
        ensure!(secret_in_g2 == second?, "the files in {} are of two ceremonies", folder.display());
        Ok(Self { folder: folder.into(), secret_in_g2 })
    }

    /// Writes parameters whose secret is public. It replaces no file.
    pub fn write_for_tests(folder: &Path) -> Result<()> {
        fs::create_dir_all(folder)?;
        SIZES.into_iter().try_for_each(|k| {
            let file = file(folder, k);
            let write = || write(BufWriter::new(File::create_new(&file)?), k);
            write().with_context(|| format!("cannot write {}", file.display()))
        })
    }

    /// Whether their secret is the public one, whatever the files are called.
    pub fn are_for_tests(&self) -> bool {
        self.secret_in_g2[..] == public_secret_in_g2().to_raw_bytes()
    }

    pub(super) fn folder(&self) -> &Path {
        &self.folder
    }
}

fn file(folder: &Path, k: u32) -> PathBuf {
    folder.join(format!("kzg_bn254_{k}.srs"))
}

fn secret_in_g2(path: &Path, k: u32) -> Result<[u8; G2_BYTES]> {
    let (file, mut size, mut point) = (File::open(path)?, [0; 4], [0; G2_BYTES]);
    let (length, expected) = (file.metadata()?.len(), 4 + 2 * ((G1_BYTES << k) + G2_BYTES as u64));
    ensure!(length == expected, "it has {length} bytes, and Halo2's raw format has {expected}");
    file.read_exact_at(&mut size, 0)?;
    file.read_exact_at(&mut point, length - G2_BYTES as u64)?;
    let secret = G2Affine::from_raw_bytes(&point).filter(|_| size == k.to_le_bytes());
    let secret = secret.context("it is not in Halo2's raw format")?;
    // A ceremony starts from the secret 1, and publishes that file too.
    let is_trivial = [G2Affine::default(), G2Affine::generator()].contains(&secret);
    ensure!(!is_trivial, "its secret is 0 or 1, so nobody has contributed to it");
    Ok(point)
}

/// That of `halo2-base`, which quietly writes files of the same names where it finds none.
fn public_secret() -> Fr {
    Fr::random(ChaCha20Rng::from_seed(Default::default()))
}

fn public_secret_in_g2() -> G2Affine {
    (G2Affine::generator() * public_secret()).to_affine()
}

/// The same bytes as Halo2's own setup, which has no table and makes sixteen times the additions.
fn write(mut out: impl Write, k: u32) -> Result<()> {
    let (secret, rows, table) = (public_secret(), 1_u64 << k, Table::new());
    let root = Fr::ROOT_OF_UNITY.pow_vartime([1 << (Fr::S - k)]);
    let factor = (secret.pow_vartime([rows]) - Fr::ONE) * Fr::TWO_INV.pow_vartime([k.into()]);
    let powers = |base: Fr, chunk: u64| {
        let all = successors(Some(base.pow_vartime([chunk * CHUNK])), |it| Some(it * base));
        Vec::from_iter(all.take(CHUNK as usize))
    };
    let lagrange = |chunk| {
        let roots = powers(root, chunk);
        let mut inverses = Vec::from_iter(roots.iter().map(|root| secret - root));
        inverses.iter_mut().batch_invert();
        Vec::from_iter(roots.iter().zip(inverses).map(|(root, inverse)| factor * root * inverse))
    };
    let chunks = || (0..rows / CHUNK).into_par_iter();
    let scalars = chunks().map(|chunk| powers(secret, chunk)).chain(chunks().map(lagrange));
    let points: Vec<_> = scalars.map(|scalars| table.encode_multiples(&scalars)).collect();

    out.write_all(&k.to_le_bytes())?;
    points.iter().try_for_each(|chunk| out.write_all(chunk))?;
    G2Affine::generator().write_raw(&mut out)?;
    public_secret_in_g2().write_raw(&mut out)?;
    Ok(out.flush()?)
}

/// The generator's multiple for each value of each 16 bits of a scalar.
struct Table(Vec<Vec<G1Affine>>);

impl Table {
    fn new() -> Self {
        let row = |place: u64| {
            let base = G1::generator() * Fr::from(2).pow_vartime([16 * place]);
            affine(successors(Some(G1::identity()), |it| Some(it + base)).take(1 << 16))
        };
        Self((0..16).into_par_iter().map(row).collect())
    }

    fn encode_multiples(&self, scalars: &[Fr]) -> Vec<u8> {
        let multiple = |scalar: &Fr| {
            let bytes = scalar.to_repr();
            let digits = bytes.as_chunks().0.iter().map(|it| usize::from(u16::from_le_bytes(*it)));
            digits.zip(&self.0).fold(G1::identity(), |sum, (digit, row)| sum + row[digit])
        };
        affine(scalars.iter().map(multiple)).iter().flat_map(SerdeObject::to_raw_bytes).collect()
    }
}

fn affine(points: impl Iterator<Item = G1>) -> Vec<G1Affine> {
    let points = Vec::from_iter(points);
    let mut affine = vec![G1Affine::default(); points.len()];
    G1::batch_normalize(&points, &mut affine);
    affine
}

#[cfg(test)]
mod tests {
    use halo2_base::halo2_proofs::halo2curves::bn256::Bn256;
    use halo2_base::halo2_proofs::poly::commitment::Params;
    use halo2_base::halo2_proofs::poly::kzg::commitment::ParamsKZG;

    use super::*;

    #[test]
    fn the_test_parameters_are_those_of_halo2() {
        let (mut ours, mut theirs) = (Vec::new(), Vec::new());
        write(&mut ours, 13).expect("it fits in memory");
        let setup = ParamsKZG::<Bn256>::setup(13, ChaCha20Rng::from_seed([0; 32]));
        setup.write(&mut theirs).expect("it fits in memory");
        assert!(ours == theirs);
    }

    #[test]
    fn a_file_without_a_contribution_is_refused() {
        let path = std::env::temp_dir().join(format!("coppice-srs-{}", std::process::id()));
        let open = |secret: u64| {
            let mut bytes = Vec::new();
            write(&mut bytes, 12).expect("it fits in memory");
            bytes.truncate(bytes.len() - G2_BYTES);
            bytes.extend((G2Affine::generator() * Fr::from(secret)).to_affine().to_raw_bytes());
            fs::write(&path, bytes).expect("the folder takes it");
            secret_in_g2(&path, 12).map_err(|error| error.to_string()).err()
        };
        let refusal = Some("its secret is 0 or 1, so nobody has contributed to it".to_owned());
        assert_eq!([0, 1, 2].map(open), [refusal.clone(), refusal, None]);
        fs::remove_file(&path).expect("it was written");
    }
}

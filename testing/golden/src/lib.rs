//! Bytes that release 0.1.0 made. Each crate tests its own frozen formats against them.
//!
//! These files never change. If a test fails on one, the code is wrong. See `README.md`.

use std::fs;
use std::path::{Path, PathBuf};

use serde::{Serialize, de::DeserializeOwned};

/// Where the file with this name is.
pub fn path(file: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("0.1.0").join(file)
}

/// A file's bytes.
pub fn bytes(file: &str) -> Vec<u8> {
    fs::read(path(file)).expect("the golden file is there")
}

/// A file's text.
pub fn text(file: &str) -> String {
    String::from_utf8(bytes(file)).expect("the golden file is text")
}

/// The samples with this name in `samples.txt`. There is at least one.
pub fn samples(name: &str) -> Vec<Vec<u8>> {
    let all = text("samples.txt");
    let named = all.lines().filter_map(|line| line.strip_prefix(name)?.strip_prefix(' '));
    let samples = Vec::from_iter(named.map(|digits| hex::decode(digits).expect("a sample is hex")));
    assert!(!samples.is_empty(), "there is no sample called {name}");
    samples
}

/// Decodes each sample as postcard, and asserts that the value encodes to the same bytes again.
pub fn values<T: Serialize + DeserializeOwned>(name: &str) -> Vec<T> {
    let round_trip = |sample: Vec<u8>| {
        let value = postcard::from_bytes::<T>(&sample).ok();
        let again = value.as_ref().and_then(|it| postcard::to_extend(it, Vec::new()).ok());
        assert_eq!(
            again.map(hex::encode),
            Some(hex::encode(sample)),
            "the format of `{name}` has changed"
        );
        value
    };
    samples(name).into_iter().filter_map(round_trip).collect()
}

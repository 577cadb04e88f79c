//! The file in which a user keeps a batch's transactions.

use std::path::Path;

use coppice_proof::{InvalidTransactions, Transactions};

use crate::failure::{Failure, Outcome};
use crate::files;

/// How a file sets its transactions apart.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum, strum::Display)]
#[strum(serialize_all = "kebab-case")]
pub(crate) enum Format {
    /// One on each line, taken byte for byte
    #[default]
    Lines,
    /// One on each line, in hexadecimal, such as signed Ethereum transactions
    Hex,
    /// Each one's length as four big-endian bytes, then the transaction
    LengthPrefixed,
}

impl Format {
    pub(crate) fn read(self, path: &Path) -> Outcome<Transactions> {
        self.parse(files::read(path)?)
    }

    fn parse(self, contents: Vec<u8>) -> Outcome<Transactions> {
        let parsed = match self {
            Self::Lines => Transactions::new(lines(&contents)),
            Self::Hex => {
                let decoded = (1..).zip(lines(&contents)).map(|(number, line)| unhex(number, line));
                Transactions::new(decoded.collect::<Outcome<Vec<_>>>()?)
            }
            Self::LengthPrefixed => Transactions::decode(contents.into()),
        };
        parsed.map_err(|error| {
            let (code, advice) = match error {
                InvalidTransactions::Empty => ("empty_batch", "put one in the file"),
                InvalidTransactions::Truncated => ("bad_transactions", "check the file's --format"),
                InvalidTransactions::TooLarge => ("too_large", "split the file"),
            };
            Failure::bad_input(code, format!("{error}; {advice}"))
        })
    }
}

fn lines(contents: &[u8]) -> impl Iterator<Item = &[u8]> {
    let lines = contents.split_inclusive(|&byte| byte == b'\n');
    lines.map(|line| line.strip_suffix(b"\n").unwrap_or(line))
}

fn unhex(number: usize, line: &[u8]) -> Outcome<Vec<u8>> {
    let digits = line.trim_ascii();
    hex::decode(digits.strip_prefix(b"0x").unwrap_or(digits)).map_err(|error| {
        let advice =
            format!("line {number} is not hexadecimal ({error}); check the file's --format");
        Failure::bad_input("bad_transactions", advice)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_same_transactions_are_the_same_batch_in_every_format() {
        let expected = Transactions::new(["ab", "c"]).unwrap();
        let files: [(Format, &[u8]); 4] = [
            (Format::Lines, b"ab\nc"),
            (Format::Lines, b"ab\nc\n"),
            (Format::Hex, b"0x6162\r\n63\r\n"),
            (Format::LengthPrefixed, b"\0\0\0\x02ab\0\0\0\x01c"),
        ];
        for (format, contents) in files {
            assert_eq!(format.parse(contents.into()).unwrap(), expected, "{format}");
        }
    }

    #[test]
    fn a_bad_line_is_named() {
        let failure = Format::Hex.parse(b"00\nzz\n".into()).unwrap_err();
        assert!(failure.message.starts_with("line 2 "), "{}", failure.message);
    }
}

//! The file in which a user keeps a batch's transactions.
//!
//! In a text format, a byte order mark, the style of line ends and blank lines are the editor's doing,
//! and no part of any transaction. A file in which that cannot be told is refused.

use std::io::Read;
use std::path::Path;

use coppice_proof::{InvalidTransactions, Transactions};

use crate::failure::{Exit, Failure, Outcome};
use crate::files;

/// A file of up to so many bytes is read before the network is asked for its limit.
pub(crate) const SMALL_FILE_BYTES: u64 = 1 << 20;
/// No file is read beyond this many times the limit of a batch. Hexadecimal takes two bytes for each
/// of the batch's, and the third is for spaces and blank lines.
pub(crate) const FILE_BYTES_PER_BATCH_BYTE: u64 = 3;

/// So many lines are enough to tell that a file is in hexadecimal.
const HEX_SAMPLE_LINES: usize = 100;

const UTF8_MARK: &[u8] = b"\xef\xbb\xbf";
const UTF16_MARKS: [&[u8]; 2] = [b"\xff\xfe", b"\xfe\xff"];

/// How a file sets its transactions apart.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum, strum::Display)]
#[strum(serialize_all = "kebab-case")]
pub(crate) enum Format {
    /// One on each line of text. Lines end in LF or CRLF, and blank ones are skipped
    #[default]
    Lines,
    /// The same in hexadecimal, such as signed Ethereum transactions
    Hex,
    /// Each one ends at an LF byte. Every other byte counts, and so does an empty transaction
    RawLines,
    /// Each one's length as four big-endian bytes, then the transaction
    LengthPrefixed,
}

impl Format {
    /// Reads a batch, but no more of the file than could fit the network's `limit` in bytes.
    pub(crate) async fn read_within(
        self,
        path: &Path,
        limit: impl Future<Output = Outcome<u64>>,
    ) -> Outcome<Transactions> {
        let unreadable = |error| files::unreadable(path, &error);
        let (file, mut contents) = (files::open(path).map_err(unreadable)?, Vec::new());
        // A pipe states a size of zero, so only reading tells.
        let size = file.metadata().map_err(unreadable)?.len();
        let mut ends_within = |most: u64| -> Outcome<bool> {
            let rest = (most + 1).saturating_sub(contents.len() as u64);
            if size <= most {
                (&file).take(rest).read_to_end(&mut contents).map_err(unreadable)?;
            }
            Ok(size.max(contents.len() as u64) <= most)
        };
        if !ends_within(SMALL_FILE_BYTES)? {
            let limit = limit.await?.min(u32::MAX.into());
            if !ends_within(limit * FILE_BYTES_PER_BATCH_BYTE)? {
                let path = path.display();
                let message =
                    format!("{path} is far over a batch's limit of {limit} bytes; split the file");
                return Err(Failure::new(Exit::Refused, "too_large", message));
            }
        }
        if self == Self::Lines && is_all_hex(&contents) {
            tracing::warn!(
                "the file looks hexadecimal, but is taken as text, at twice the size; give --format \
                 hex to decode it, or --format raw-lines if text is meant"
            );
        }
        self.parse(&contents)
    }

    pub(crate) fn parse(self, contents: &[u8]) -> Outcome<Transactions> {
        let parsed = match self {
            Self::Lines => {
                let lines = text_lines(contents)?;
                check_line_ends(contents)?;
                Transactions::new(lines.map(|(_, line)| line))
            }
            Self::Hex => {
                Transactions::new(text_lines(contents)?.map(unhex).collect::<Outcome<Vec<_>>>()?)
            }
            Self::RawLines => Transactions::new(raw_lines(contents).map(|(_, line)| line)),
            Self::LengthPrefixed => Transactions::decode(contents.to_vec().into()),
        };
        parsed.map_err(|error| {
            let (code, advice) = match error {
                InvalidTransactions::Empty => ("empty_batch", "put one in the file"),
                InvalidTransactions::Truncated | InvalidTransactions::Plan(_) => {
                    ("bad_transactions", "check the file's --format")
                }
                InvalidTransactions::TooLarge => ("too_large", "split the file"),
            };
            Failure::bad_input(code, format!("{error}; {advice}"))
        })
    }

    /// The batch in which every line counts, blank or not. Release 0.1.0 had such batches proved.
    pub(crate) fn parse_every_line(self, contents: &[u8]) -> Option<Transactions> {
        match self {
            Self::Lines => Self::RawLines.parse(contents).ok(),
            Self::Hex => {
                let decoded: Outcome<Vec<_>> = raw_lines(contents).map(unhex).collect();
                Transactions::new(decoded.ok()?).ok()
            }
            Self::RawLines | Self::LengthPrefixed => None,
        }
    }
}

/// A line's number, counted from 1, and its bytes.
type Line<'a> = (usize, &'a [u8]);

fn raw_lines(contents: &[u8]) -> impl Iterator<Item = Line<'_>> {
    let lines = contents.split_inclusive(|&byte| byte == b'\n');
    (1..).zip(lines.map(|line| line.strip_suffix(b"\n").unwrap_or(line)))
}

/// The lines that are not blank, without their ends.
fn text_lines(contents: &[u8]) -> Outcome<impl Iterator<Item = Line<'_>>> {
    if UTF16_MARKS.iter().any(|mark| contents.starts_with(mark)) {
        return Err(bad_transactions("the file is in UTF-16; save it as UTF-8".into()));
    }
    let lines = raw_lines(contents.strip_prefix(UTF8_MARK).unwrap_or(contents));
    let lines = lines.filter(|(_, line)| !line.trim_ascii().is_empty());
    Ok(lines.map(|(number, line)| (number, line.strip_suffix(b"\r").unwrap_or(line))))
}

/// A CR byte is surely part of a line's end only if every line ends in CRLF. Any other may be data.
fn check_line_ends(contents: &[u8]) -> Outcome {
    if !contents.contains(&b'\r') {
        return Ok(());
    }
    let lines = (1..).zip(contents.split_inclusive(|&byte| byte == b'\n'));
    let mut lines = lines.filter(|(_, line)| !line.trim_ascii().is_empty());
    let is_crlf = lines.clone().all(|(_, line)| line.ends_with(b"\r\n") || !line.ends_with(b"\n"));
    let end: &[u8] = if is_crlf { b"\r\n" } else { b"\n" };
    match lines.find(|(_, line)| line.strip_suffix(end).unwrap_or(line).contains(&b'\r')) {
        None => Ok(()),
        Some((number, _)) => Err(bad_transactions(format!(
            "line {number} has a carriage return (CR), but not all lines end in CRLF; end all in LF \
             or all in CRLF, or give --format raw-lines if that byte is part of a transaction"
        ))),
    }
}

fn unhex((number, line): Line<'_>) -> Outcome<Vec<u8>> {
    let ([b'0', b'x' | b'X', digits @ ..] | digits) = line.trim_ascii();
    let mut bytes = vec![0; digits.len() / 2];
    if digits.len() % 2 == 0 && faster_hex::hex_decode(digits, &mut bytes).is_ok() {
        return Ok(bytes);
    }
    // This decoder is slower, and says what is wrong.
    hex::decode(digits).map_err(|error| {
        bad_transactions(match digits.contains(&b'\r') {
            true => {
                format!("line {number} has a carriage return (CR) inside; end lines in LF or CRLF")
            }
            false => {
                format!("line {number} is not hexadecimal ({error}); check the file's --format")
            }
        })
    })
}

/// Whether the first lines are surely hexadecimal: each has `0x`, or is too long for a word or a number.
fn is_all_hex(contents: &[u8]) -> bool {
    let is_marked = |line: &[u8]| line.starts_with(b"0x") || line.len() >= 64;
    let is_hex = |line: Line<'_>| is_marked(line.1) && unhex(line).is_ok();
    let sample = text_lines(contents).into_iter().flatten().take(HEX_SAMPLE_LINES);
    sample.map(is_hex).reduce(|all, next| all && next).unwrap_or(false)
}

fn bad_transactions(message: String) -> Failure {
    Failure::bad_input("bad_transactions", message)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_same_transactions_are_the_same_batch_in_every_format_and_from_every_editor() {
        let expected = Transactions::new(["ab", "c"]).unwrap();
        let files: [(Format, &[u8]); 10] = [
            (Format::Lines, b"ab\nc"),
            (Format::Lines, b"ab\nc\n"),
            (Format::Lines, b"\nab\n \t\n\nc\n\n\n"),
            (Format::Lines, b"\xef\xbb\xbfab\r\n\r\nc"),
            (Format::Lines, b"ab\r\nc\r\n\n"),
            (Format::Hex, b"0x6162\r\n63\r\n"),
            (Format::Hex, b"\n0x6162\n  \n63\n\n\n"),
            (Format::Hex, b"\xef\xbb\xbf0X6162 \r\n\r\n\t63"),
            (Format::RawLines, b"ab\nc\n"),
            (Format::LengthPrefixed, b"\0\0\0\x02ab\0\0\0\x01c"),
        ];
        for (format, contents) in files {
            assert_eq!(format.parse(contents).unwrap(), expected, "{}", contents.escape_ascii());
        }
    }

    #[test]
    fn a_file_of_blank_lines_is_no_batch() {
        for format in [Format::Lines, Format::Hex] {
            assert_eq!(format.parse(b"\n\n").unwrap_err().code, "empty_batch");
        }
    }

    #[test]
    fn hexadecimal_is_told_from_numbers_and_words() {
        assert!(is_all_hex(b"0xdead\n\n0xbeef\n") && is_all_hex("f8".repeat(110).as_bytes()));
        assert!([&b"10\n11\n"[..], b"0xdead\n0x is hex\n", b""].iter().all(|it| !is_all_hex(it)));
    }

    #[test]
    fn raw_lines_keep_every_byte() {
        let expected = Transactions::new([&b"\xef\xbb\xbfa\r"[..], b"", b" "]).unwrap();
        assert_eq!(Format::RawLines.parse(b"\xef\xbb\xbfa\r\n\n \n").unwrap(), expected);
    }

    #[test]
    fn a_refusal_names_the_line_and_the_cause() {
        let files: [(Format, &[u8], &str); 6] = [
            (Format::Hex, b"00\n\nzz\n", "line 3 is not hexadecimal"),
            (Format::Hex, b"00\r01\r", "line 1 has a carriage return"),
            (Format::Hex, b"\xfe\xff\x000\x000", "the file is in UTF-16"),
            (Format::Lines, b"a\nb\r\nc\n", "line 2 has a carriage return"),
            (Format::Lines, b"a\rb\r", "line 1 has a carriage return"),
            (Format::Lines, b"\xff\xfea\0\n\0", "the file is in UTF-16"),
        ];
        for (format, contents, cause) in files {
            let message = format.parse(contents).unwrap_err().message;
            assert!(message.starts_with(cause), "{message}");
        }
    }

    #[tokio::test]
    async fn an_endless_file_is_refused_as_too_large() {
        let read = Format::Lines.read_within(Path::new("/dev/zero"), async { Ok(1 << 20) });
        assert_eq!(read.await.unwrap_err().code, "too_large");
    }
}

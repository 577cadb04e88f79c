//! An address as text, with the checksum of [EIP-55](https://eips.ethereum.org/EIPS/eip-55).
//!
//! The checksum is in the case of the letters. `Display` writes it, for people. Serde and `{:x}`
//! write lower case, for programs, which compare addresses as strings. Every reader refuses mixed
//! case with a wrong checksum. Text in one case has no checksum, and is accepted.

use std::{fmt, str::FromStr};

use sha3::{Digest as _, Keccak256};

use crate::{Address, text};

/// Text that does not spell an address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum InvalidAddress {
    /// It is not 20 bytes in hexadecimal.
    #[error("expected 0x and 40 hexadecimal digits")]
    Malformed,
    /// The message leaves out the right checksum, or a user would paste the mistyped address with it.
    #[error("the address has a bad EIP-55 checksum, so a character in it is wrong")]
    BadChecksum,
}

impl Address {
    /// The 40 digits. A letter is upper case if the same digit of the lower-case text's hash is 8 or more.
    fn checksummed_digits(&self) -> String {
        let digits = hex::encode(self.0);
        let hash = hex::encode(Keccak256::digest(&digits));
        let cased = |(digit, hashed): (char, char)| {
            if hashed >= '8' { digit.to_ascii_uppercase() } else { digit }
        };
        digits.chars().zip(hash.chars()).map(cased).collect()
    }
}

impl FromStr for Address {
    type Err = InvalidAddress;

    fn from_str(text: &str) -> Result<Address, InvalidAddress> {
        let bytes = text::read_hex(text).and_then(|bytes| bytes.try_into().ok());
        let address = bytes.map(Address).ok_or(InvalidAddress::Malformed)?;
        let digits = text.strip_prefix("0x").unwrap_or(text);
        let is_mixed = digits.contains(char::is_lowercase) && digits.contains(char::is_uppercase);
        if is_mixed && digits != address.checksummed_digits() {
            return Err(InvalidAddress::BadChecksum);
        }
        Ok(address)
    }
}

impl fmt::Display for Address {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&format!("0x{}", self.checksummed_digits()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Test cases of EIP-55. The checksums of the first two happen to be in one case.
    const EXAMPLES: [&str; 6] = [
        "0x52908400098527886E0F7030069857D2E4169EE7",
        "0xde709f2102306220921060314715629080e2fb77",
        "0x5aAeb6053F3E94C9b9A09f33669435E7Ef1BeAed",
        "0xfB6916095ca1df60bB79Ce92cE3Ea74c37c5d359",
        "0xdbF03B407c01E7cD3CBea99509d93f8DDDC8C6FB",
        "0xD1220A0cf47c7B9Be7A2E6BA89F429762e7b9aDb",
    ];

    #[test]
    fn an_address_is_read_in_one_case_or_with_its_checksum_and_shown_with_it() {
        for example in EXAMPLES {
            let upper = format!("0x{}", example[2..].to_uppercase());
            for text in [example, &example[2..], &example.to_lowercase(), &upper] {
                assert_eq!(text.parse::<Address>().unwrap().to_string(), example);
            }
        }
    }

    #[test]
    fn a_mistyped_address_is_refused() {
        for text in [EXAMPLES[2].replace("Aed", "Ae1"), EXAMPLES[2].replace("5aA", "5AA")] {
            assert_eq!(text.parse::<Address>(), Err(InvalidAddress::BadChecksum));
            assert_eq!(text[2..].parse::<Address>(), Err(InvalidAddress::BadChecksum));
            assert!(serde_json::from_value::<Address>(text.into()).is_err());
        }
    }

    #[test]
    fn json_stays_in_lower_case() {
        let address: Address = EXAMPLES[2].parse().unwrap();
        assert_eq!(serde_json::to_value(address).unwrap(), EXAMPLES[2].to_lowercase());
    }
}

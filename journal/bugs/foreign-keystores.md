# The right password did not open some keystores of ethers and geth

**Cause.** ethers normalizes a password to NFKC, and geth does not, so a password with `º` or `µ` was called wrong. Early versions of geth also left out a key's leading zeroes.

**Fix.** The password is tried as typed, and then normalized if that differs. Always normalizing would lock out the keystores that Coppice and geth have written.
A short key is padded on the left.

**Test.** `a_password_opens_a_vault_that_was_locked_with_it_as_typed_or_normalized`, `a_key_of_31_bytes_gets_its_leading_zero_back`.

# A stranger's give-back was called applied

**Found by** the outside checker, at seed 86003 with `--only kill-all,power-all,pause-all`: 14 breaches of promise 36.

**How it showed.** A prover gave its job back. Another key then signed a give-back in that prover's name, and got `applied`. Nothing changed, but the answer was false.

**Cause.** [The fix for repeats by a revoked key](repeat-refused-for-its-key.md) answered any key, since the market soon forgets which keys it has revoked.

| option | verdict |
|---|---|
| Name the signer in each record of history | Not built. It adds three addresses to a lease's 64 bytes, and old records have none |
| Keep every revoked key | Not built. An account's memory would have no bound |
| **A Bloom filter of the revoked keys** | Chosen. It never refuses a true repeat |

**Cost.** 16 bytes for each account.

**Left.** A stranger still gets that receipt for an account from before 0.3.0, whose revoked keys nobody knows, or with a key that happens or is made to pass the filter. The receipt is public, and grants nothing.

**Test.** `a_stranger_s_key_gets_no_receipt_for_what_the_holder_has_done`.

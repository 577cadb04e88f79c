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

**Accounts from before 0.3.0.** Nobody knows their revoked keys, so the migration filled their filters, and a stranger got their receipts for good. But a key that was revoked before the switch has signed nothing that applied after it.
So the filters now start empty, and each rollup notes its next batch at the switch. Any key is answered only for an earlier batch, or for that rollup's programs. It costs one field of each rollup.

**What has no fix.** For a batch from before the switch, a revoked key's true repeat and a stranger's copy differ only in their signer, which no record names. History has the digest of each order, but of the bytes that a client chose, so it cannot show that a key was never authorized.
One of the two must get a wrong answer. A false refusal could make an operator pay for a batch twice, while the receipt is public and grants nothing. A key that happens or is made to pass the filter gets it too.

**Tests.** `a_stranger_s_key_gets_no_receipt_for_what_the_holder_has_done`, and `cargo xtask upgrade inherited`. `no_stranger_s_key_passes_for_one_of_many_that_were_revoked` is expected to fail.

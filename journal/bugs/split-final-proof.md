# Fetching a final proof never ends

**How it showed.** By reading, and then by a test. With one coordinator lying and no majority without it, `agreed_final_proof`
fetched the proofs again and again, whatever the client's patience.

**Cause.** A download is given up only for lack of progress, and each new copy of the same differing answers counted as progress.

**Fix.** Only a coordinator's first three downloads count (`client/transport/poll.rs`).

**Cost.** A poll can give up on a fourth download that takes longer than the client's patience.

**Test.** `downloads_that_differ_are_given_up`.

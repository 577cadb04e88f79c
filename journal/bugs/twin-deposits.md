# Two equal deposits at once were both called made

**Fixed.** Found by an independent model, testing the command line.

**How it showed.** Two equal `wallet deposit`s from one wallet both ended with status 0, and named deposit 1. Only one was made.

**The cause.** Both signed the same call under the same nonce, so each took the other's transaction for its own.

**The fix.** Each run appends eight random bytes to its call, which the contract ignores. The run whose bytes were not mined ends with `nonce_used`, and names the equal deposit. A repeat with `--nonce` takes any run's.

**What it cost.** Up to 128 gas. A user who kills a deposit and repeats it without `--nonce`, while the first is still in the pool, is told of that one with status 3, where it was 0.

Test: `of_two_equal_deposits_under_one_nonce_only_one_is_called_made`.

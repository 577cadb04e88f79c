# A deployment was sent with less gas than its estimate

**Fixed.** Found by an independent model, testing behind a proxy that played EIP-8037.

**How it showed.** Where deployed code costs 1,530 gas a byte, the bridge needs about 24 million. It was sent with 2^24, ran out, and spent the address that the genesis file names.

**The cause.** Every estimate was cut to 2^24, which under that proposal caps only the gas for execution.

**The fix.** Gas is never less than the estimate. The margin of a quarter stops at 2^24 for an estimate below that, and at the block's limit for one above.

**What it cost.** Nothing.

Tests: `a_transaction_brings_its_estimate_though_that_is_above_the_cap_on_execution`, `gas_is_never_less_than_the_estimate`.

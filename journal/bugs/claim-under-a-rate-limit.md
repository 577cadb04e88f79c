# No claim succeeded under a rate limit

**Fixed.** Found by an independent model, testing behind a proxy that played real providers.

**How it showed.** At 25 requests a second, every `wallet claim` on a bridge with 36 sheets ended with HTTP 429.

**The cause.** No request was repeated, each sheet took two, and a 429 for logs was answered by halving the range, which made more.

**The fix.** Every request waits out a busy provider. The parts of 16 sheets are asked for together, a cap on ranges is remembered, and a read that fails goes on from the last sheet that it has. [The decision](../bad-providers.md) has the options.

**What it cost.** A provider that stays busy is reported after about 15 s, and not at once. That holds for coordinators too.

Tests: `a_claim_is_paid_under_a_rate_limit_and_reads_many_sheets_at_once`, `a_cap_on_ranges_is_learnt_once`.

# The settler sent orphans after a provider's outage

**Fixed.** Found by an independent model, testing the settler behind a provider with outages.

**How it showed.** The provider answered with HTTP 502 for 11 s, and the operator rewound meanwhile. The settler then signed the batches that had been left behind, and they settled for good.

**The cause.** It checked the operator's line before the six requests that price and send a transaction, and each of those waits out a busy provider.

**The fix.** An offer has two halves. A draft asks the node for all that is needed, and handing it over is one request, which the transport never repeats. A busy provider's refusal gives the draft back
after a pause, and the settler checks the line before each try. Failing the whole look would have starved the send under a rate limit, since it comes last.

**What it cost.** One read of the line for each try. A single request that hangs can still arrive after a rewind, and is then withdrawn like any other.

Test: `a_transaction_that_a_busy_provider_turns_away_goes_back_to_its_caller`. It covers the poster, and not the settler's check.

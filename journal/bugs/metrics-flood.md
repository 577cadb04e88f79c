# A flood of requests for the metrics could hold up the market

**How it showed.** By reading: `/metrics` was missing from [the bounds](../../docs/bounds.md), as were the other calls that are not in `proto/`.

**Cause.** Each request walked all rollups under the market's lock, on the public port, for the price of one call.

**Fix.** Those who ask at the same time share the next scrape, and each is followed by a rest nine times as long. The test of the bounds' page covers those calls too.

**Cost.** A request may wait for that rest.

**Test.** `a_flood_shares_a_few_scrapes_and_nobody_gets_an_old_one`

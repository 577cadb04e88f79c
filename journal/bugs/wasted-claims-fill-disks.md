# Claims that were given back at once grew history without end

**Found by** an independent model, listing the tests that were expected to fail.

**How it showed.** One minimum stake added [60 MB a day](lapses-fill-disks.md) to every history, for nothing.

**Cause.** Every claim left a record.

| option | verdict |
|---|---|
| Burn stake for each record | Not built. It is a third kind of slash, which an unprovable job would inflict on honest daemons, and which older audits call theft |
| Rest the prover ever longer, or refuse its claims | Not built. An operator could idle honest provers so, and a sole prover's job would be stuck |
| **A number of records for each account** | Chosen: 1,024, and one more for each win. A new account costs a transfer's fee, which pays for that many |

**Fix.** Beyond that number, a wasted claim leaves no record, like a wasted offer. A job's first 16 attempts are recorded as ever.

**Cost.** A repeat of such a claim, after its own give-back, gets `not_needed` and not its first answer. A field of each prover.

**Test.** `so_does_one_that_claims_each_offer_and_gives_it_back_at_once`.

# `rollup check` passed a rollup that could not pay, while the history store was out

**Found by** an independent model, testing [the check without the store](rollup-check-needed-the-store.md).

**How it showed.** The check exited with 0, and the next batch was refused for lack of funds.

**Cause.** The price of a batch comes from the latest one, which was in the store. No price meant no trouble.

**Fix.** A quote gives the price instead. If there is none either, the check exits with 5. A known trouble still gives 1, and the figures are still printed.

**Wrong guess.** To exit with 5 for any unread history fails a sound rollup in every outage, as the case `outage_commands` showed.

**What remains.** The quote knows neither the data nor any work that a batch states for itself. A late batch in the store [was missed](unread-late-batch-passed-the-check.md) too.

**Test.** `a_rollup_whose_costs_are_unknown_is_not_called_healthy`.

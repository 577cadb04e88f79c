# `rollup check` passed a rollup that could not pay, while the history store was out

**Found by** an independent model, testing [the check without the store](rollup-check-needed-the-store.md).

**How it showed.** The check exited with 0, and the next batch was refused for lack of funds.

**Cause.** The price of a batch comes from the latest one, which was in the store. No price meant no trouble.

**Fix.** With no known trouble and unread history, the check exits with 5. A known trouble still gives 1, and the figures are still printed.

**Cost.** A sound rollup's check does not succeed while it needs a store that is out.

**Test.** `a_rollup_whose_history_is_unknown_is_not_called_healthy`.

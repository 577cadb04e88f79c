# One give-back stopped every coordinator, and again at every start

**Found by** two independent models, one testing the core and one following up leads in the code.

**How it showed.** A prover let its lease of a root expire, and a rival proved the root. The workers were paused for a minute, so the batch was failing with `inputs_lost`, and its operator abandoned it.
The first prover, whose time to make good still ran, gave the job back, as a stock daemon does by itself. Every coordinator panicked with "the market has not closed this batch". The command was in the log, so each start panicked again.

**Cause.** Since leases can be made good, the market keeps a batch for longer than the scheduler does. Three of the scheduler's methods had gained a guard for that, one at a time. `job_ready` had none, and the back-off of a failing job called it.
Without the abandon, the same call put a proved root back into the queue.

| option | verdict |
|---|---|
| A fourth guard | It is all that release 0.4.1 has, since it changes no state. The fifth would be forgotten too |
| A handle for each batch, which the market must get before it says anything | Not built. About 25 callers would each decide what an absent batch means |
| **The only way to a batch's pool gives an `Option`** | Chosen. `system_of` used to answer with the rollup's latest system for a batch that no pool had. The three guards are gone |

**Fix.** Word of a dropped batch changes nothing, and a question about one has no answer. The pool itself ignores `job_ready` for a job that needs no proof.

**Cost.** One more lookup in a map for each call. It was not timed.

**Tests.** `a_failing_root_is_given_back_after_its_batch_was_abandoned` and `a_failing_root_that_is_proved_is_not_offered_again`, in the market's `make_good.rs`.

# A rollup changes its terms

## The problem

[Amendments](amendments.md) could add and retire proof systems, but a rollup could not follow. It had to register again under a new name, and so lost its batch numbers,
its readers and its standing. The same went for a window or a backlog limit. Only the program could change.

## The decisions

They were made by reasoning. None was a question of speed, so no alternative was built.

| question | chosen | rejected, and why |
|---|---|---|
| Which order? | The change of program became `set_terms`, with one list of versions | A second order: two lists by batch number, and a program could outlive its proof system |
| What is signed? | All four terms | Only those that change: the order's meaning would depend on the orders before it |
| Open batches of the old system? | They stay in the scheduler's pool for that system, and are proved beside the new ones | Refuse new batches until the old are final: the first new batch would spend its window waiting |
| How is a batch's pool found? | By a look into each other pool. A network with one system looks at none | A map of the batches that stayed behind: one command could fill it with 10,000 entries |
| After an abandon? | The number decides, as for programs | The latest terms: a verifier could no longer tell the terms from the number |
| The state across systems? | The new system starts from the old one's last state. If it rejects that state, the batch is refused for nothing | A new start in the order: the owner could then jump to a state that no proof has reached |
| Whose word does the SDK take? | `Operator::register` accepts only its own system, or a pin. `Operator::open` takes a majority's word for the changes so far | Always the majority's: whoever held the owner's key could move a rollup to the stand-in, and every check would still pass |
| `Rollup.registration`? | It never changes | The terms in force: a batcher that starts with `Operator::register` would fail after each change |

## Wrong guesses

We took it that open batches already held all their terms. The market read the proof system of a lease, and the window of a panel or a back-off, from the registration,
and the scheduler read the window from the rollup. All of these now come from the batch.

`Operator::open` first asked a majority for each batch's profile. A reader that waited from before the admission then had its checked proof after 2.0 round trips, where 1.5 are allowed.

## Costs

- The estimate for a batch of the new system ignores the open batches of the old one.
- In the new system's pool the rollup starts with no standing, and no learnt correction.
- Three margins of the scheduler go by the window of the rollup's latest batch: the reserve, the wait for a claim, and the time that an outage spares a lease.

## What an operator sees, in full

As of release 0.4.0.

- `--from N` names the first batch, and defaults to the next. A batch's number decides its terms, through any abandon or rewind.
- Without `--from`, every batch that comes after the command has ended has the new terms. Beside a busy batcher that may take a second order, and its fee.
- Open batches keep their terms, and older proofs still verify. Batches become final in order, so shorten the window only when the open ones will be done within it.
- With `--system`, the new proof system goes on from the state that the old one has reached. Both must mean the same by a state.
- The SDK refuses proofs of another system with `profile_changed`, until your batcher calls `Operator::pin_profile`, or `Operator::open` again. `Operator::set_terms` pins what it sets.
- Terms that are in force already are ordered all the same, for the order fee. That shuts out an earlier change which got no answer.
- A rollup's open and future batches can have four versions of the terms in all.

# When the daemon gives a job back

**The problem.** A backend that failed one leaf with "out of memory" was tried again until the lease
expired, and its prover was slashed. If that was the backend's first job, it also became the self-test,
which it could never pass, so the prover never worked again.

## When to report

A late report costs the bond if anybody proves the job. So the choice depends on who is to blame.

| option | a job that nobody can prove | a backend that was killed, or ran out of memory beside another job |
|---|---|---|
| Report every failure at once | one attempt | loses a bond that a second try used to save |
| Report only just before expiry | the slot is held for twice the time to due plus 10 s, on each of 16 panel members | keeps the bond |
| **Report at once if the job is to blame or the report is free. Otherwise try once more** | one attempt if the backend answers `failed`, two if it crashes | keeps the bond |

The job is to blame if the backend rejects its inputs from five coordinators in turn, or answers `failed`
while it has no other job. Second tries run one at a time, so that a job which crashes the backend does
not take the same neighbour down twice. These options were compared on paper; only the last was built.

An offer does not state its due time, and adding it would change the digest of the terms that provers
sign. So the daemon reads `ListAttempts` after a failure. It makes the same read before its last report,
since the lease clock stands still in an outage and a local timer would give back a lease with time left.

## The self-test

Only a job that succeeded is kept. That loses what the failed job was kept for: a backend that passes the
made-up leaf and fails every real job, or every merge, would claim for ever.

- A circuit breaker on any run of failures would let an operator stop the whole fleet with poisoned batches.
- **A breaker that counts only until the first success of that kind of job** cannot: from then on the
  self-test is a real job, and decides. It opens at the second different job, for 10 s, doubling to 10 min.

Wrong guess: the breaker's first test submitted two batches of one rollup, and waited for ever. The market
offers the same merge to a lone prover again and again, so the prover never sees a second job. That is
still so: such a prover gives one job back in a loop, with a self-test between tries, at no cost in stake.
The market ends the loop: from the batch's deadline on it offers a failing job ever more rarely. Until then it must
not wait, or false reports would make sound batches late.

## The cause

`failed` already carries text, and CUDA, Rust and Go all write "out of memory". A new reply in the backend
protocol would need every backend changed for a field that decides nothing, so the daemon reads the text.

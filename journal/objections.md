# A prover runs a leaf first, and an objection costs only that rollup's offers

## The problem

Coordinators run no guest program, so an operator can state a false end state or a low budget. It can also write a program that never ends, takes all
memory, or runs only for its friend. [A give-back](give-back.md) assumes that a job which one prover can prove, any prover can. So it costs a miss, and a late one costs the
bond once somebody proves the job. With a real zkVM, one prover gave one false leaf back 81 times, and after that and an endless job its reliability was 51%.

## Options

Only the last was built. The others were rejected by argument.

| | against |
|---|---|
| Coordinators execute each leaf | every rollup's code runs in every coordinator, and a program can still tell its prover's address |
| Free unless somebody proves the leaf | the friend proves it |
| Free, and not offered that leaf again | a false batch has 1,024 leaves, and a backlog has many batches. A prover could also refuse each leaf that it dislikes |
| Never offered that batch again | if the only other prover proves that leaf and leaves, a sound batch is stuck, and is not shown as failing |
| **Barred from the batch and its successors while the leaf is unproved. Suspended from the rollup if another account proves it** | a farm with one small machine is suspended as a whole |

## Decisions

- **The suspension is the account's,** whatever the cause. Machines' names are free, so a picker would otherwise use one name for each objection.
- **It doubles,** because an objection is free until due, and so is a stall with no miss. In the market's test a prover that objects to every leaf is offered under 12 of 600 jobs.
- **Free until due, and not until expiry.** A hostile program may pass its execution and fail in the proving. But if an objection were free until expiry, no leaf of a program would have a bond.
  So a failure after due can still cost one.
- **An objection names its inputs' digest.** Otherwise one gateway could hand its provers a budget of 1, and have them all object to a sound leaf.
- **The operator hears of the first objection,** as one prover's word. A panel waits for busy members, which can take longer than a minute. `failing` keeps its meaning and its odds:
  members are drawn as before, and an honest member proves the leaf. One objection starts the panel, since a sole prover makes no second.
- **The scheduler passes over a batch with no unbarred machine.** Its usual way, to defer each job by a tick, would cost ten looks a second for each leaf of each false batch.
- **No failure of a program starts a self-test** or counts for the circuit breaker, except one under a claimed lease that may be the backend's own.

`coppice sim` has no programs, so these cases are tested in the market and on real nodes, and not there.

# Abandoning batches, and starting from an earlier final state

## The problem

A backend that fails one leaf with "out of memory" blocked its rollup for good, with the escrow
locked. A reorganisation of the settlement chain did the same: a batch could start only where the last
one ended. The operator needs a way to give up open batches and use their numbers again.

## A number that is used twice

The rollup counts its abandons, and calls the count its *epoch*. It fences old requests as a term does
in Raft.

| option | why not |
|---|---|
| Never use a number again | Settlement contracts want batch n+1 after n. Readers would have to follow gaps |
| Keep the name, and put the epoch in submissions and tasks only | Two batches would share an escrow, lease names and history keys, while leases of the old one are still held |
| **The epoch is part of `BatchId`** | Chosen. Escrows, leases, slashes, tasks and history are apart with no further code |

The hashed encoding has no optional fields, and had to stay the same in epoch 0. So an epoch above 0 is
appended to the rollup's name after a `/`, which no name contains. No signed or hashed byte of the
published vectors changed.

A reader that asks for `kestrel/12` wants the batch that has the number now. A prover that names a job
means exactly one batch. So the field is `optional`, and its absence means "the latest" in the three
reads of a whole batch, and 0 everywhere else.

## Leases that are held

| option | for a prover | for an operator that wants to cheat |
|---|---|---|
| Cancel them unpaid | loses its work in progress | abandons just before the proofs come, and has provers work for nothing |
| Pay for the time that they ran | is paid for stalling too | needs a price for part of a job, from measured speeds |
| **They keep their terms** | finishes and is paid, or stops | saves only what nobody has started |

The last is chosen. It needs no new notice, so provers that were written earlier do the right thing.
It costs the operator at most one reward for each job that was leased. That much stays in escrow and
the rest is refunded at once, so that the operator can pay for the next batch.

A lease that expires after the abandon is cancelled and not slashed. Its prover may have stopped
because the batch is gone, or may hold the very job that nobody can prove. An operator can use this to
spare its own staller. That staller has held up only the operator's own batch, which the operator then
loses, and the miss stays on the staller's record. It cannot spare a forger: the lease stays open, so
a bad proof on its way is still judged.

The outcome is the existing `cancelled`. A new variant would have broken the work stream of provers
that were built before it, and one prover serves every rollup.

## Proving that a state was final

| option | cost |
|---|---|
| The market keeps every final state | 32 bytes a batch for good: 34 MB a year for one rollup at 30 s, in every snapshot |
| The market keeps the last N | a limit on the depth of a reorganisation |
| An accumulator, and a proof in the submission | a new read and a new encoding for every client |
| **Each coordinator looks in its history before it signs its verdict** | one lookup for a batch that rewinds |

The last is chosen. A batch already needs a majority's verdicts, so no single coordinator decides. The
market checks that the named batch is final. A replay of the log alone cannot check the state, and
takes it from the verdicts as it does the manifest.

## What is left

- An `Abandon` that was refused because its batch did not exist yet could succeed later. That has
  [since been fixed](bugs/refused-abandon.md).
- A prover that ignores the epoch *and* states no `terms` delivers bad proofs for a rollup that has
  abandoned. One that states its terms is refused at the claim.
- History keeps no copy of the operator's signature, so `coppice audit` checks an abandoned batch's
  money and not who asked for it.

## What failed

The new move changed the inputs of the market's fuzzer, and one then ended with "a batch is open, a
prover is idle, and nothing happens". The market was right: a checkup had said that the checkers were
out, and the fuzzer never said that they were back. It now does so before it finishes the batches.

## Abandons that come too early

Put the digest of the first batch's data in `Abandon.data`, so that it can drop no other batch. An abandon that comes
before its batch or its epoch is refused, and those very bytes are then void for good: once the batch exists they get
`stale_abandon`. Sign another, with `data` or a new expiry. A rollup remembers the 16 void abandons that are nearest to their
batches. Of any others it keeps the range of epochs and numbers, and within that it takes only abandons that have `data`. A coordinator that lies can skip this, so [confirm a refusal](../docs/api.md#a-final-answer).

`wrong_start` is for good under that number and epoch. A `rewind` to the last final batch stays on the present fork.

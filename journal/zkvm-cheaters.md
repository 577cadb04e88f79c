# Real proofs among cheaters

The OpenVM backend's tests showed that its checker rejects forgeries. They did not show that a network slashes for each, what a false batch
costs, or what Coppice adds to real proving. Each time here is from one run on four cores of an AMD EPYC whose other 28 cores were busy.
The nodes were a release build of `49d2493b`, and the backends of `af9fba8f`.

## Eight Ethereum blocks

`backends/evm-rollup/faults/run` passed, and [its README](../backends/evm-rollup/README.md#under-faults) has the totals. The proof ended in anvil's block hash and state root, `0xc472f2ba…b5c8`.
A leaf had 2.1 to 2.2 million cycles, and took 146 to 183 s. The first took 495 s, beside the forger's proof and other programs' builds. A merge took 225 to 320 s.
The forger was slashed 466 s after the seal. The staller's lease was still open when the batch was final, so the run does not show that it loses its bond.

| how to find Coppice's part | why not |
|---|---|
| The critical path of `coppice batch status` | It follows one chain of four jobs: 1,042 s of proving, 1.2 s of transfer, 0.14 s of checks and 0.03 s of consensus. The other 2,464 s are "waiting" for the one slot, in which any delay of Coppice's could hide |
| A slot for each leaf | Eight jobs need 24 cores and up to 112 GiB |
| **Seal to final, less the times that the honest backend logs, less the time in which only a cheater held a job** | Whatever is not explained counts against Coppice |

With one slot a stall costs nothing, since the prover has other leaves. [The simulation](early-races.md) shows what it costs with free slots.

The five coordinators, which had almost no work, together used about 0.65 of a core. Their log grew by 55 entries a second, 50 of them readings of clocks.

## Five forgeries on a network

| option | why not |
|---|---|
| A cheating backend proves each forgery when it gets its lease | Every proof of the soundness tests is made twice, which is another hour of CPU time |
| Deliver the tests' proofs for any job | They would be rejected as proofs of another task, whatever else is wrong with them |
| **Give the tests the batch name and the prover's address that a new network will have, and deliver their proofs** | The tests' jobs now have one prover. Only the root of the uneven tree merges another prover's proofs |

The cheater finds each proof by the id of the claim that the network requires. So a test fails if its task is not the network's.

| the forgery | its job | honest jobs paid first | slashed |
|---|---|--:|--:|
| Another program | a leaf | 0 | 1,000,000 |
| A wrong root, which the operator also stated | a leaf | 0 | 1,000,000 |
| An execution without its last instruction | a leaf | 0 | 1,000,000 |
| Swapped children | a merge of leaves | 2 | 1,500,000 |
| Another merge key | the root of four leaves | 6 | 2,000,000 |

The last forger was the only prover, so it got the job again. It was slashed seven times in under a second.

A mistake: we ran these tests in several processes at once. They share one folder, so one test removed another's proofs, and that cheater stalled. It passed alone. In one process a lock orders them.

## False batches

`backends/openvm/tests/false-batches` submits these in turn to one honest prover, which shared its cores with two other proofs.

| the batch | the operator has the reason after | which includes |
|---|--:|---|
| A wrong end state | 34 s | loading the program |
| A low budget | 1 s | |
| An endless loop, with the largest budget | 3 s | |
| A program that takes its host's memory | 11 s | |
| A program that runs only for a friend | 55 s | a new runner, since the last batch had the old one killed, and loading the program again |

The honest prover objected once to each, and lost no stake and no record. The friend then proved the last batch.

The last row misses the aim that a false batch costs one execution. A spare runner would hide the wait, for 2.6 GiB, but not save the CPU time. It was not built.

## The guide and the demos

`backends/evm-rollup/demo 1 4` ended with equal roots. `backends/plonky2/demo` passed with nodes of `bf43e125`.
Its first run failed: we had started it at idle priority on a full machine, where the coordinators' queues were 1 to 3 s long, and the submission got no answer in 30 s.

## OpenVM's own aggregation as the merge

It was not built. In a throwaway trial such a merge took 34 to 75 s of CPU time, against about 520, and the root was an ordinary proof of the rollup's program. A second system would need:

- **Leaves that are segments of one execution.** The operator executes the whole batch, and gives each leaf a snapshot of memory. Snapshots repeat most pages, so witnesses need shared chunks.
- **A merge of one child.** OpenVM's siblings must have equal depth, so an odd job cannot move up unchanged.
- **A price for each level of merge,** since their circuits differ.
- **A verifier for a part of an execution.** OpenVM has none, and provers would be slashed on the word of ours.
- **A guard against theft.** Those circuits cannot bind a prover's address. So a prover must log a hash of its proof and address before it sends the bytes, which is a new rule of the market.
  A thief could then earn no reward. But an overdue staller could copy the winner's proof from the parent's inputs, and save its bond.

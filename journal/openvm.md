# OpenVM in a child process, with cycles counted in cells

The figures in this entry are from the first attempt, commit `21b9819`, on a busy machine. [The port](zkvm-port.md) counts cycles anew.

OpenVM came first of the three zkVMs that build from packages alone. In a trial with revm on eight
cores, a leaf of 16 transfers took it 280 s of CPU and 8.5 GiB, and SP1 1,310 s and 27 GiB. Its keys
follow from its source, so nothing is downloaded.

## Cancelling

OpenVM's prover cannot be interrupted, and a guest can make it allocate: one `hint_random`
instruction asks for 16 GiB.

| option | cost | why not |
|---|---|---|
| Unwind the prover's threads, as for Plonky2 | none | It has no hook for that, and no limit on memory |
| A new process for each job | 90 s of CPU for the keys, on a job of 200 s and up | |
| Fork a process that has the keys | none | It needs `unsafe`, and no vendor's thread pool survives a fork |
| **Keep the process between jobs, and kill it to cancel** | 90 s after each cancel | |

Only the last was built. The cost after a cancel is paid in parts. `keys.bin` also pins the
deferral circuit's commitments, so a new process can execute, and reject a false job, after 18 s of
CPU. It builds the aggregation keys for its first proof, and the deferral circuit for its first merge.

The limit on memory is a poll of resident memory every 20 ms. `RLIMIT_AS` counts address space, of
which jemalloc and the guest's memory reserve far more than they use, and a cgroup needs privileges.

## What a cycle is

A count of instructions would let an operator understate the work: a Keccak permutation is one
instruction, and fills as much of the trace as thousands of additions. OpenVM's executor can count
the trace's cells and stop at a limit, in 0.4 s for a leaf that takes 1,556 s to prove. A cycle is
64 cells.

The executor reports success when it stops at that limit. Only the count shows that it did not end.

## One encoding

OpenVM's verifier ignores the first siblings of two Merkle paths, and its decoder takes any byte
but zero as a true flag. Neither lets anybody prove something false. But a merge verifies its children with other
code than the checker's, and a child that only the checker accepts would stop its batch. So the
checker requires zeroes there, and that a proof encodes back to its own bytes. We did not test
whether the merge would have failed.

## Wrong guesses

- *The trial's costs would hold for real blocks.* It gave 4.8 s of CPU for each transfer, in a state of
  17 accounts. With Merkle witnesses and ERC-20 calls a transaction takes 13 s, on a busier machine.
  The first price, 60 s for a million cycles, was a third of the measured 170 s.
- *16 GiB is ample for a job.* A leaf of only 16 transactions peaks at 13.6 GiB. One of 100 takes no
  more. The default limit is 20.

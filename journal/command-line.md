# The command line, and the dev network

These choices were made by argument, and none had its alternative built. The figures at the end were
measured.

## Silence is not a refusal

The SDK repeats a request until it is answered, but a command has to exit at some point. A script
that then runs it again would sign a *new* order under the next nonce, and might pay twice.

- A journal of pending requests on disk would hide this, but gives every command state to lock, to
  expire and to lose with the machine.
- Demanding a nonce or sequence number every time is safe, but tedious by hand.
- **Chosen:** pick the number by default, and give silence its own exit status (5, where a refusal
  is 3). The message names the number that was used: "To repeat it safely, add `--nonce 7`".

## What `batch verify` is given

Reading the difficulty and starting state from a header in the proof file would make the shortest
command. But a proof at difficulty 1 would then pass, which is the very bug that real verifiers have
had. Asking a coordinator is not offline. So every term is a flag, and `batch submit --wait` prints
the whole line. That line holds what the network said at the time, in plain sight. A checker who
doubts it gives `--genesis` in place of `--hash-rate`, and a starting state from its own records.

## `coppice dev` is a drill that never ends

It could have run everything in one process. It uses the lab's cluster and fleet instead, so there
is one way to start a network, and the demonstration has real processes that a curious user can
kill. A killed coordinator comes back after five seconds.

**Leaving nothing behind.** A handler for Ctrl-C does nothing about SIGKILL. The first version had
each child exit when its stdin closed (7619614). That needs the child to be running, and a drill
freezes nodes, so it gave way to the kernel's parent-death signal.

**A newcomer's prover is very fast there.** The dev network's puzzles are easy, so that 600 provers
fit on two cores; they wait out the rest of their time, and a real daemon does not. The worry was
that a newcomer would get either no work, at 38% load, or all of it. Neither happened: with one slot
it won its first job after 3 s, and 9 in 49 s.

**Measured** with `taskset -c 0,1 coppice dev --data-dir kept`, in a release build, on a machine
whose load average was over 200 on 32 cores:

| | |
|---|---|
| From the command to the first final batch | 37 s |
| Seal to final, first four batches | 33 to 40 s (the critical path is 30 s) |
| CPU over the first 57 s | about 49 s: 45 in the coordinators, 4 in the provers |
| Memory, all ten processes | 870 MB |
| Disk after 80 s | 280 MB |

Stopped with batches half proved and started again, it finished them all on time.

## Bugs

- A kept network's config files held absolute paths. Moved, it would not start; copied, it would
  have run on the original's data. They are now relative, and
  `a_kept_network_survives_sigkill_and_a_move_and_leaves_no_process` moves one.

## Corners of the operator's commands

As of release 0.4.0.

- Without `--sequence`, commands that send the same file at the same moment may take one number, and then they all report that one batch.
- With `--sequence`, a full backlog or too little money always gives status 5, and not 3.
- `--work-per-leaf` adds its list to the batch, where it counts as one more transaction.
- The JSON of `batch status`, `watch` and `proof` has `orphaned` and `orphaned_by`.
- If the latest batch is in a history store that is out, `rollup check` judges the balance by a quote for the rollup's terms, with no data. It then exits with 5 if a batch that it cannot read may have been late in the last five minutes.

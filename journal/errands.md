# A job's calls ride on its work stream

**The problem.** A job was three calls (claim, inputs, delivery) and two notices. In a profile of
`coppice bench`, the provers and the coordinators' client threads took 46% of the CPU, and only 8 of
those 46 points were signatures. The rest was headers, a task for each call at each end, system calls
and wake-ups.

| option | for | against |
|---|---|---|
| Tune the calls | no new protocol | no function had 2% |
| A protocol of our own for provers | the least CPU | a second API, with its own limits and failover |
| Claim and deliver in one request | a signature and a log round fewer | only for proofs that are done before their claim, which no real proof is |
| **The same calls, as *errands* on the stream** | same meaning, price and answers | replies arrive only while the stream is read |

**An errand is only another road to one coordinator.** The client races a call as it always did. An
attempt that is bound for the stream's coordinator takes the stream, and any other makes a call. So
hedges, spares and failover have no second version, and other languages can ignore all of it.

**Inputs come with the offer** if they are in the blob cache and fit 32 KiB an update. A read from the
disk or a peer would hold up the notices behind it. They are on one coordinator's word, as before.

**A delivery is answered from its lease's ending.** The ending reaches the stream several wake-ups
before the receipt does. Answered from it, the receipt, the ending and the next offer leave in one
packet. A job is now two packets each way.

A proof over 8 KiB still takes `Deliver`, so a prover of real 130 kB proofs gains on its claims and
its leaves' inputs only.

| `coppice bench`, an idle machine of 32 cores | jobs/s | p99 ms | coordinators' CPU a job | the load's |
|---|---|---|---|---|
| before (`aa36e7a`, three runs of 15 s, an earlier day) | 7,100 to 7,194 | 207 to 212 | 2.58 ms | 0.8 ms |
| `a46862c` (two runs of 6 s) | 9,003 and 9,339 | 146 and 127 | 2.15 and 2.05 ms | 0.56 ms |

## What a hostile stream can do

An errand is charged as a call before it starts, and its memory is counted until it ends. Reports are
not read while 64 are running, or while replies are left unread. Each has a task of its own. Polled by
the stream, which would have been cheaper, an errand could have been frozen halfway by a client that
stopped reading, while it held some of the gateway's room for uploads. The flood is
`errands_without_end`.

The lying gateway of `crates/prover/tests/daemon/lying_gateway.rs` rewrote `Send` and `Deliver`, which
the daemon now seldom calls, so three of its lies would have gone untold. It tells each lie on both
roads.

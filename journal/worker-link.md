# A worker has one link, and a credential that is not a coordinator's

**The problem.** Every coordinator takes in, stores and checks every byte, so with proofs of 1.3 MB the network wins
32 jobs a second on any number of machines. Workers must run on other machines, with no market and no coordinator's key.
The model is Narwhal's workers. The link and the credential are ported from commit `21b98197`.

**Two traits.** A coordinator sees a `Worker`, and a worker sees a `Coordinator` (`crates/worker/src/api.rs`). Only the
link lies between them, or nothing for the built-in worker. They differ from that commit's in three ways:

- `Store` names sources, since workers pull from each other. In that commit, repair pushed bytes through coordinators.
- `Store` can ask for a check that keeps only a forgery. Without that, [late proofs fill disks](bugs/late-proofs-fill-disks.md).
- A result carries no seal. Seals in the market's state would take 178 kB for each full batch.

## The link

Only the first option was built. The others were argued.

| option | for | against |
|---|---|---|
| **One stream that the worker dials, with our own framing** | Adding a worker changes no coordinator's config. It runs over any byte stream, and on tokio's clock, so also in the seeded simulation. One connection is one failure detector | About 350 lines of our own |
| The `yamux` crate | A kept library, with streams in both directions | Version 0.14 times its pings and windows by the real clock (read in its `rtt.rs`), so a seed would not replay. Heartbeats and calls would still be ours |
| A gRPC stream in both directions | No framing of our own | A 64 MiB witness holds up every admission behind it, unless it is cut up and interleaved by hand anyway |
| HTTP/2 calls, on a connection each way | Flow control and cancellation come free | A link can be half up |

Messages take one of three lanes by length, and long ones are cut into pieces of 64 KiB. A cancellation follows its
call in the same lane, since in another it could arrive first.

**Silence is counted in the listener's own heartbeats,** eight of them, and not by its clock. A coordinator that was paused,
or starved of CPU, would otherwise drop every worker when it woke, and start repairs just when it had least to spare.

## The credential

It is a TLS key, derived from the coordinator's key and the worker's name, and a certificate in which the coordinator
signs both under a purpose of its own. A voucher that is moved from a worker's certificate into a coordinator's, or
given another name, recovers to a stranger's address.

A certificate can carry both kinds of voucher: a worker can add one of the coordinators' kind for any key that it
makes. So a port that accepts both kinds must check each voucher again where it acts on it.

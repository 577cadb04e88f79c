# A worker is a process with one link, and only another road to its coordinator

**The problem.** Every coordinator took in, stored and checked every byte, so more machines added nothing: with proofs of 1.3 MB the
benchmark won about 32 jobs a second. Workers had to run on other machines, with no market and no coordinator's key, behind a port that is as open
as a coordinator's. Unless numbers are given, the other options below were argued and not built. Commit 21b98197 has an earlier attempt.

## The link

| option | for | against |
|---|---|---|
| **One stream that the worker dials, with our own framing** | Adding a worker changes no coordinator's config. It runs over any byte stream, so also in a simulation. One connection is one failure detector | About 400 lines of our own |
| A gRPC stream in both directions | No framing of our own | A 64 MiB witness holds up every call behind it, unless it is cut up by hand anyway |
| HTTP/2 calls, on a connection each way | Flow control and cancellation come free | A link can be half up |

Silence is counted in the listener's own heartbeats, and not by its clock. A coordinator that was paused would otherwise drop every worker when it woke.

## Between workers

Pushes and pulls use the link's calls and framing, over mutual TLS. gRPC would add a copy of each blob at each end.
`crates/worker/benches/copies.rs` pushes over one loopback connection. These are three runs each of the test profile, under `perf`, on four cores of a busy machine.
The CPU time is that of both ends and the kernel.

| | MB/s | CPU for a copy |
|---|---|---|
| 250 kB | 1,209, 1,233, 1,297 | 0.43, 0.42, 0.39 ms |
| 1.3 MB | 1,158, 1,125, 1,101 | 2.10, 2.16, 2.18 ms |

Encryption is 21% of that, the digest 14%, the disk's checksum 11%, and copies in user space 9%. Writing to the disk is not included.
TLS asks its socket for 4 kB at a time. A fixed buffer of 128 KiB would take 6 GB over 50,000 connections, so `ReadAhead` has one only while bytes pour in. Its own gain was not measured.

**Who may push.** A first design let in any worker whose certificate a member had signed. A revoked worker could then fill that member's share of every
other worker's memory. So a caller must be on the list that its coordinator announces, and revocation needs no message of its own.

## Direct uploads and reads

| option | |
|---|---|
| **The work stream names a worker, and the SDK's channel to that coordinator sends two of its calls there** | Chosen. Hedges, polls and the check of eras are unchanged, since they never learn of workers |
| A directory, and an upload to a majority of workers | The earlier attempt. It triples a prover's uplink, and needs a second delivery protocol in every client |
| A redirect in the answer to `Deliver` | Costs a round trip, or sends the bytes twice |

The prover keeps an `Attend` stream open, and uses the worker only while that speaks. So a worker behind a closed firewall delays no proof. The same call
shows the prover's stake once. The earlier attempt asked the coordinator before each upload, which was a second call on the link for every proof.
Now a stranger can send a worker no proof at all.

The worker decides nothing. It passes on its coordinator's confirmed answer with that coordinator's era, and its own failures have no era.

**A wrong first version.** The coordinator sent a leaf's transactions with its first reply, before the worker had made room for them. One stake could
so have both machines read 2,048 long leaves at once. A long leaf now comes only with a second call, after the room is taken.

**What still crosses a coordinator:** a batch's data and its leaves, an operator's witnesses on their way in, and any attempt that is hedged to another coordinator.

## The credential

It is a TLS key, derived from the coordinator's key and the worker's name, and a certificate in which the coordinator signs both.

| revoking by | |
|---|---|
| **A list of revoked names** | Chosen. A credential is all that a worker needs. The list must not be lost, so it lies beside the trust anchor |
| A list of allowed workers | Safe if it is lost, but a restore of the coordinator's machine would lock out every newer worker |
| Expiry dates | A wrong clock could cut all workers off |

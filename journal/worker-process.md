# A worker is a process with one link, and a credential that is not a coordinator's

**The problem.** Every coordinator took in, stored and checked every byte, so 32 cores won no more jobs of
250 kB than 8 did: about 650 a second. Workers had to run on other machines, with no market and no
coordinator's key, behind a port that is as open as a coordinator's. The model is Narwhal's workers.

**Two traits.** A coordinator sees a `Worker`, and a worker sees a `Coordinator`. The built-in worker, a remote
one and a simulated one run the same store, checkers and port. Only the link lies between them, or nothing.

## The link

Only the first option was built. The others were argued about.

| option | for | against |
|---|---|---|
| **One stream that the worker dials, with our own framing** | Adding a worker changes no coordinator's config. It runs over any byte stream, so also in the simulation. One connection is one failure detector | About 400 lines of our own |
| A gRPC stream in both directions | No framing of our own | A 64 MiB witness holds up every admission behind it, unless it is cut up and interleaved by hand anyway |
| HTTP/2 calls, on a connection each way | Flow control and cancellation come free | The coordinator must reach the worker, and a link can be half up |

Messages take one of three lanes by length, and long ones are cut into pieces of 64 KiB. A cancellation follows its
call in the same lane, since in another it could arrive first.

**Silence is counted in the listener's own heartbeats,** eight of them, and not by its clock. A coordinator that was paused,
or starved of CPU, would otherwise drop every worker when it woke, and start repairs just when it had least to spare.
The worker runs its link on threads that clients and checks never use.

**A name has one link, and the first stays.** If the last stayed, two processes with one credential would displace
each other for ever. A dead link costs a restarted worker 2 s at most.

## The credential

It is a TLS key, derived from the coordinator's key and the worker's name, and a certificate in which the coordinator
signs both under a purpose of its own. Clients dial by the directory, and demand that name.

| revoking by | |
|---|---|
| **A list of revoked names** | Chosen. A credential is all that a worker needs. The list must not be lost, so it lies beside the trust anchor |
| A list of allowed workers | Safe if it is lost, but every new worker needs a change on the coordinator's machine, in step with its start |
| Expiry dates | A wrong clock could cut all workers off, which is why no other certificate here has a date |

A certificate can carry both kinds of voucher, and a worker can add one of the coordinators' kind for any key that it
makes. The handshake accepts it as a worker's. So the peer port checks each voucher again where it acts on it.

## The port's prices

The token buckets allowed a staked connection 2 MB/s of its own, and 64 MB/s for its address. A coordinator credits a
connection for each offer that it passes on, but a worker sees no offers.

- **An upload is credited in advance, and charged back** unless its bytes match the digest. A credit with no charge back
  would sell 64 MiB for one call. A refund afterwards comes too late, since a connection in debt is not read.
- **A staked prover's read costs a sixteenth.** Free reads would give one stake the whole network card.
- **A credit now wakes a connection that waits for its debt.** It used to sleep until the time that it had computed as a stranger.

With 64 strangers reading without pause, an operator's upload of 64 MiB and a prover's three reads of it wait under 1 s in
all for tokens (`crates/worker/tests/worker/port.rs`, in virtual time).

**gRPC, and not plain HTTP/2 bodies.** gRPC costs one copy more on the way out, about 20 µs for 250 kB. On the way in, a blob
of up to 1 MiB is one message, whose buffer becomes the blob. Plain bodies were not built: clients in other languages
would have needed a second protocol. [What a copy costs](recycled-segments.md) is mostly something else.

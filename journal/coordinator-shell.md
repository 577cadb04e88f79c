# The coordinator's shell: one pulse, one lock, four lanes

These were decided by argument, not measurement.

**A node knows that it is cut off because its readings stop coming back.** It must send clients
elsewhere promptly. Raft's view of who leads would do most of that, but says nothing of a node that
hears the leader and cannot be heard, or that is far behind. A reading that has been applied here
proves the whole loop, and that the market knows this boot, without which no verdict counts. After
2.5 s without one (longer under load: see `overload.md`), requests fail and streams end. One second
was the first thought, but an election takes about that long, and every prover would have reconnected
on each change of leader. Even 1.5 s was too little: see `failover.md`. Safety
never rests on this: reads and refusals pass a barrier.

**A "yes" needs no barrier, and a "no" does.** What a node has applied is committed, so a receipt or
a job's inputs found there are right however old. A refusal may only mean that the node is behind.
So the usual path of a job (claim, inputs, delivery) asks the leader for nothing but its commits.

**History and notices are written under the market's lock.** A welcome is read, and its stream
subscribed, under the same lock, so no notice falls between them. Readers' streams hold only a
cursor into history. A broadcast channel would be quicker by one read, but needs a second path for
readers that lag or resume, and a seam between the two in which to lose an event.

**A silent lease is asked about before it is hinted at.** Heartbeats stop at one node when a prover
moves to another. Hinting at once would race every lease of a node that restarts. Logging each
connection would put 20,000 provers' comings and goings in the log. So the node asks its peers
whether any is hearing the lease, which costs nothing until something goes quiet. A dropped stream
needs no handling of its own.

**Peers speak gRPC, on a connection for each lane** (control, log, proofs, bulk). Streams on one
HTTP/2 connection share a TCP queue, so a 64 MB batch would hold up a Raft heartbeat. Our own
framing would be lighter, but would need its own flow control, pings, reconnection and TLS.
Later gRPC went and HTTP/2 stayed, to [spare a copy for each peer](big-proofs.md).

**A record in an unknown format is garbage, not a reason to stop.** Otherwise anyone who can propose
could halt every replica with one byte. The genesis file's version decides the format, and the data
directory notes its network, so an edited genesis file cannot replay an old log into a new market.

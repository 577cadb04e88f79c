# TLS with no certificate authority

**Problem.** Anybody who could reach a peer port could vote in any member's name, because the sender
was a number in the message. Clients' writes were signed, but answers were not. And the people who
run coordinators do not trust one another to run an authority.

## Who is at the other end

- *A private authority.* One more key that decides everything, and a ceremony for each new member.
- *TLS keys listed in the genesis file.* A second identity to keep, back up and vote on.
- *Noise over secp256k1.* Fine between coordinators, but no stock gRPC client speaks it.
- *A self-signed certificate that the coordinator's own key vouches for,* as libp2p does. **Chosen.**

The TLS key is derived from the coordinator's, and the certificate is signed without randomness, so
it is the same after a lost disk. That lets a stock client use it as its root. Python's `grpcio`
1.86.1 and `openssl s_client` both connected that way.

A client learns which key to expect from its URL, `https://ADDRESS@host:port`. The network's id
would seem enough, since it hashes the founders' addresses, but the client would then have to talk
to an unverified server to fetch them. On loopback any coordinator's certificate will do, which is
why `coppice dev` needs no extra step.

## Who is a member

The genesis file goes out of date, and so does the log of a node that was cut off. If a member joined
meanwhile and now leads, that node would refuse the only peer that can bring it up to date. So a node
that is out of service borrows the rosters of the members that it knows. One lying member can thus
introduce a stranger to a lagging node; it could as well lie inside Raft itself. Membership is
checked for every message, since a connection can outlast it.

## What it costs

`coppice bench --seconds 8`, release builds in turn, two runs each. The 32-core machine was
saturated by other work (load 210 to 360), so throughput ran from 600 to 1,200 jobs/s whatever the
build, and only CPU time says anything.

| build | coordinators, µs a job | clients, µs a job |
|---|---|---|
| no TLS (the parent of f250996) | 2,321 and 2,655 | 798 and 943 |
| between coordinators (f250996) | 2,496 and 2,757 | 903 and 982 |
| the same, just before 98a8b4f | 3,074 and 2,316 | 1,092 and 795 |
| with the limits of 98a8b4f, but `http://` URLs | 2,324 and 2,508 | 700 and 714 |
| with TLS for clients too | 2,702 and 2,682 | 875 and 826 |

One build differs from itself by up to a third, which is more than any two differ. Neighbouring runs
suggest some 5% for TLS between coordinators, and more for clients, but that needs a quiet machine.

# A wrong slash: a job's bytes need time, and bandwidth

**The problem.** Once the lab could play proofs of 128 MiB, the most that a genesis file allows, its first
such drill broke `fair_slashes`. An honest prover began to deliver 8 s before its expiry, and was slashed.
The default limit is 4 MiB, so it was tempting to write the size down as a limit and go on.

```toml
duration = "15s"
work = { leaf = "1s", merge = "500ms", proof_bytes = 134184960 }
rollups = [{ name = "tern", every = "10s", transactions = 10, window = "10m", backlog_limit = 9, depth = 1 }]
provers = [{ name = "fleet", count = 8, slots = 16, stake = 100 }]
```

Three `coppice drill` of that, started 3 s apart on 12 cores of a busy machine, brought it back. A build that logged
when each node first had each delivery then showed two causes. In no case had a majority had the proof in time, so
the market had kept its rule. The fault was in what it asked of the prover.

1. **The port made the prover wait.** Deliveries were read 10 to 20 s after they were sent. An offer paid
   in advance for 512 KiB, under a comment that a working prover is never slowed. Beyond that an address has
   65 MB a second, and a connection in debt is not read. The comment was false for any merge of proofs over
   170 kB, though at such sizes a connection's own allowance covers the rest.
2. **The lease ended before the client looked elsewhere.** A proof sat at its gateway, behind others on the
   way to the peers. The client allows an upload 4 MB a second before it tries another node, which is 33 s.
   The lease was 14 to 18.

| | drills | with an honest prover slashed | breaking `fair_slashes` |
|---|--:|--:|--:|
| before, `7c96c2a` | 9 | 5 | 4 |
| an offer also pays for its job's bytes | 6 | 1 | 1 |
| **and a lease is a second longer for each whole megabyte, `b6b5f5c`** | 9 | 0 | 0 |

The machine's load differed from round to round, between about 40 and 70. Two more drills of the old code,
alone on 2 and 4 cores, slashed nobody. The scenario and the check were not changed.

**Not taken.** Counting the port's waits as strain would earn the grace past expiry, but anybody can make a
port wait. Raising `lease_allowance` in the lab would have mended the test and no real network.

**What it costs.** Whole megabytes leave every shipped scenario as it was: 154 reports of `coppice sim` are the
same to the byte. At the default limits a staller keeps a merge up to 12 s longer, and a leaf that is a whole
batch of 64 MiB 71 s longer. The job is raced when due all the same. A prover can save up 128 offers' credit, at
most 2 GiB, and spend it at any rate. A backend does not say how long its proofs are, so its leaves get nothing
for theirs.

**Left, from a second reading.** The credit comes with the offer and not the claim, so lapses earn it too. And
the market's version was not raised, since no build with this layout had been released. Nothing forces that
when a rule changes without a stored type; the comparison of replicas would stop the odd one out.
These were fixed later: [the credit](bugs/credit-for-lapsed-offers.md), [the version](bugs/rules-change-unnoticed.md), and [a backend's leaves](bugs/leases-too-short-for-the-network.md).

**A wrong guess.** We first suspected the change of the same day, by which a proof counts as received only once
its bytes have been hashed. In six of the seven traced slashes, no node had read the delivery at all.

# Rules and proof systems change by amendment

## The problem

A trial of release 0.1.0 as a foundation would run it found that a founded network could never change. A node with `price = 2000` in
its genesis file refused its data directory, and one with a new backend refused to start. A soundness fix in a circuit meant a new
network, with no way to carry balances over. The README's own remedy for a known issue, `most_standing = 0`, could not be applied.

## The decision

A majority signs an *amendment*, a list of changes, as it signs a change of members. The market keeps every amendment with its consents and
the serial of the first ledger entry that it governs. The genesis file and the amendments then give the rules at any entry.

These choices were made by reasoning. None was a question of speed, so no alternative was built or timed.

| question | chosen | rejected, and why |
|---|---|---|
| What is signed? | Names and values, in a new action | A new field of `Proposal`: its hash is frozen. The whole `Rules`: a consent is kept for good, so that type could never gain a rule again |
| How long is the notice? | The last open lease's expiry, then `slash_delay`, then twice `unbonding_delay` | A constant: a lease lasts from seconds to hours, and no stake leaves under a lease. No cap on leases: an operator could then put any amendment off with one long job |
| Which clock? | The lease clock | Wall time: a prover cannot leave during an outage, so an outage must not count |
| Several at once? | A queue, each checked against those before it | One slot, as for members: a second, unrelated amendment would cancel the first in silence |
| What does a batch keep? | The three rules from which its escrow was worked out | All rules: a new lease's bond must fit the stake that is required now |
| How does an audit date a rule? | By the ledger's serial | By time, which can step back, and which many entries share |
| May a name get new keys? | No | Yes: accepted inner proofs, the evidence for old slashes and clients' pins would each need a version |
| When does a node start a new program? | As the amendment comes into force, under the market's lock | At the agreement: a cancelled name may come back with another identity |
| How does a worker learn? | In each sweep | A message of its own: that needs a resend after a restart of either end |

`max_proof_bytes` and `max_slots` can only rise. Lowering the first would have provers slashed for proofs that a registered rollup asks for, and lowering
the second would stop running daemons at their next announcement. Six rules of timing, and the policy, are fixed, since nodes and provers set timers by them as they start.

## Costs

- The genesis file cannot tell a misspelt `--backend` name from one that is about to be added. So a node runs each such program once, and stops if its greeting has another name.
- The first checks listed the values that may not be zero, and `draws = 0` and `raced_time = 0` passed. Now `ranges.rs` lists those that may.
- A suspension ends leases unpaid, even those whose valid proof is waiting for its check. No verdict of an unsound system can be trusted.
- A client asks a majority once more to learn the pin of an added system. For a system of the genesis file it asks nothing.

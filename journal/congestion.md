# A wrong slash: proofs that cannot get through at all

**The problem.** `scale.toml` on one machine that was busy with other work slashed 21 provers who had
sent a valid proof some 15 s before expiry. The history checker caught it. Typical deliveries took 2
to 3 s just then, and the unluckiest 28 s. [The earlier fix](check-backlog.md) protects a proof that
a majority has *received*. These had not been, in time. We did not find out in which queue they sat;
with clients and coordinators on one starved machine it could be either side's.

**The options.**

- *Call it fair.* By the letter it is. But it punishes provers for the coordinators' overload, and a
  prover cannot tell the two apart.
- *A longer allowance for every lease.* It holds every staller's slot for longer, all the time, and
  no fixed length is enough. Not built.
- *Stretch each offer by the delays seen so far.* The worst leases were offered before the jam was
  visible. Not built.
- *Stretch a lease by its own claim's delay.* Then a prover could push its own expiry back.
- **Be patient afterwards** (`aa36e7a`). Claims are the one journey that the market can time. Once
  twenty times the mean claim exceeds the lease allowance, the excess is a grace past expiry, which
  fades at half the speed of time. Slashes wait for it; reissue does not. With a mean claim under
  half a second there is none, and seven shipped scenarios gave the same figures on ten seeds.

**The result.** `scale.toml` with every count cut to 40%, no fault, `--duration 60s` and
`--provers-per-process 200`, held by `taskset` to too few cores of a machine that ran nothing else.
Each cell is one run, on its own machine; runs were stopped after 500 s.

| cores | before: proofs wrongly slashed | after |
|---|---|---|
| 8 | 0, 0, 0 | 0, 0 |
| 5 | **217**, and one that did not end | 0, 0 |
| 4 | **36**, and one that did not end | two that did not end |

So it is fixed where we could see it, and unknown under a worse overload. The machines differ in
speed, so the table says nothing about throughput. On 4 cores goodput falls to a seventh of the load
or less in the worst runs, with or without this change; that collapse was still open.
It did bring wrong slashes back, and [has since been traced and cured](collapse.md).

**The cost.** Provers who make about half of all claims can bring the grace on by claiming slowly.
That delays slashes by up to five minutes and excuses late valid proofs. It never excuses a forgery.
Slow claims [no longer earn it](bugs/grace-from-slow-claims.md).

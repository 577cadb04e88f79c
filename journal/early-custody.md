# A root's verdicts are its custody

**The problem.** A batch is final once a majority has its final proof on the coordinators' own disks. That took a round of its own through the log, after the root had been accepted.
Where the final proof is the root's proof, the members that vetted the root have just had those very bytes.

| option | verdict |
|---|---|
| Count every verdict on such a root as custody | Not built. A verdict may rest on a worker's disk. To change that, a member whose own disk is short would have to abstain, which puts the prover's bond at risk |
| A new field in a verdict | Not built. Verdicts are evidence, and keep their bytes |
| **One more subject in the same attestation** | chosen. A member adds it only if it has synced the proof on its own disk. Each replica reads it as the `Custody` command that it would have got later |

So the market's rule for custody is as before: present members, their present boots, and verdicts that have not expired. It gained one condition. A member may have taken custody of a root
that a rival then beat, so a final proof counts only if it is the accepted root's. A batch that waits for an earlier one, and any member that lacks space or takes over 100 ms, get the old round.

## What it gains by itself

From a root's delivery at a gateway until that gateway shows the batch as final. Whole coordinators in simulated time, with 75 ms each way and proofs of 50 kB, in networks of three and five:

| the gateway is | before | after |
|---|--:|--:|
| a follower (6 runs) | 775 to 815 ms | 465 to 468 ms |
| the leader (2 runs) | 620 and 708 ms | 311 and 320 ms |

That is two round trips. With workers it costs one read from a worker and one more sync before the verdict, which these runs do not have. It has not been timed in a drill.

## Not built

A tight batch's witnesses still wait for the answer to its submission. A gateway could hold an early witness until its batch is applied, as it holds a proof that was made on a notice.
By arithmetic that saves two round trips, and vetting both in one round saves about six.

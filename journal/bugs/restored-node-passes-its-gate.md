# A restored newcomer ignored the proof of its promotion, and acknowledged payments were lost

**Who found it.** Seed 30300205 broke `gate_holds`. An independent model, testing the boot gate, found the cause and showed the loss on real processes.

**How it showed.** A founder grew to five. The founder and one newcomer were restored, the newcomer to when it was learning. A client showed both the change. The founder stopped. The newcomer took its floor
from the founder alone, opened its gate, and later elected a laggard. Five payments were gone, and the only node that had them was named as the fork. 4 runs of 4.

**Wrong guess.** We had guessed that no client reached the node in time. The simulation ended each run at `gate_holds`, so it never showed the loss.

**Cause.** A proof counted only for a node that had a vote in its saved anchor. But an old disk says nothing of what its node did later. And the founder, which held the proof, still told the newcomer that it knew of no later era.

**Fix.** A promotion counts for a newcomer that it names, while that node's gate is closed. A newcomer that is really being promoted has an open gate.
A node that holds proofs appends them to its answer when it is asked who the members are. It does not withhold the answer, since the members of the later era may need it to start.
[The assurance](restored-founder-forks.md) also stops this case, unless an operator errs.

**Cost.** A node of 0.2.0 cannot read an answer with a proof, and takes it for no answer.

**Test.** `a_newcomer_that_is_restored_to_its_time_as_a_learner_heeds_the_proof_of_its_promotion`.

## The simulation

It used to cut the power of any restored node that could fork. It now spares only [the three limits](../../testing/cluster-simulation/src/faults/machine_restore/limits.rs), and cuts restored nodes off from clients too.
Each machine's backup is from a step of a change of its own. Members sign rollbacks, though only such as lose nothing, since its checks allow for no loss. A run goes on after `gate_holds`.

## Leads from the same report

| lead | verdict, by reading unless a test is named |
|---|---|
| A survey ignores the log of a newcomer whose own roster calls it a learner | No loss. A committed entry is on a majority, so on some disk that is not old. That disk holds the membership under which the entry was committed, so its node counts as a voter |
| A forked founder's log raises the others' floor, or its terms depose their leader | No loss. A higher floor only keeps a gate shut, and nobody votes for or follows a log that contradicts what it has committed. It can stop service until the fork is wiped. Not reproduced |
| The eras change and change back | [Reproduced, and fixed](eras-change-back.md). No loss |
| A large snapshot never arrives on a slow link | No loss: the node stays behind its gate |
| A gateway's second copy of a bundle applies a request that it reported as refused | No loss, but a wrong answer: one more way to [refused, then applied](refused-then-applied.md). Later [reproduced, and fixed](refused-by-its-gateway.md) |

## Leads from the tests of operations and stress, and from the review

All are judged by reading, and none was staged.

| lead | verdict |
|---|---|
| A long pause at the switch; elections and growing memory under load | No loss. They cost time, and a crash in the hand-over leaves the log as it was |
| A rollback to backups of 0.1 is not carried out until the network upgrades again | It loses nothing beyond what the rollback gives up |
| A client takes an unreadable folder of notes for no notes | No loss by itself. That client is like a new one, which only a restore [outside the model](../../docs/limits.md#old-disks-and-restores) or a former majority's keys can mislead. Not fixed |

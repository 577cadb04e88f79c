# A lease that was not honoured cost no stake while the cluster grew

**Found by** the seeded simulation, which `.ci/run` runs.

**How it showed.** Seed 90000020 broke `the_guilty_are_slashed`: "bursty/2/0.2/0, which was claimed at 21.104s, cost no stake".

| second | what happened |
|--:|---|
| 21.1 | A staller claimed the lease. The members were nodes 0, 1 and 2 |
| 21.2 | A change became joint, so those three stopped being a quorum by themselves |
| 32.5 | After a second change, the members were five |
| 45.7 | Node 0's disk rotted and node 1's was wiped, while the lease still had time to make good. Both reported a certain loss |

**Cause.** The market was wrong, and the check was right. Nobody is slashed for a time of which a majority has lost its data. The rule asked that of every set of members since the claim, and for the whole lease.
Two of five are within the faults allowed for, but they were also two of the three that had not been a quorum for 24 s.

**Fix.** A former set of members counts only for its own period, as it already did for denials. Both questions now take their quorums from `SlashRule::periods`.
That is safe, since a gap begins at its member's frontier. If that lies past the period, the log has an arrival for every undecided request that the member had by then.

**Wrong guesses.** That the check did not count rot as a loss, and that the batch's rotten data had excused the lease. The check would indeed report a majority's loss of which rot was a part. No seed has shown one, so it stays as strict.
Marking the seed as expected to fail was written and dropped: it would have passed a failure whose cause was unknown.

**Cost.** None.

**Test.** `the_losses_of_a_former_majority_excuse_a_staller_only_for_its_own_time`, and the seed. No check changed.

# A batch was shown as on time after its deadline, and its mark came seconds late

**Found by** the simulation, at seed 34000383, and by a drill on a starved host.

**How it showed.** The seed's mark came 2.5 s after the deadline, with no fault on the record. In the drill, marks came 2 to 3 s late.

**Causes.**

- The seed had a fault. `restore_across_changes` cuts a founder off long before it restores anything, and recorded only the restore. Here it cut off the leader, 10 ms before the deadline.
  The election took 1.1 s, and the time needed three rounds of readings, of 500 ms each, to step.
- A read went ahead while the market's time trailed by up to 0.7 s. If the log stayed slow for ten rounds, the node took the whole delay for an error of its own clock, and allowed for that too.

**Fix.** A read of a batch or a rollup waits while that rollup has an unmarked batch whose deadline came before the call. It trusts its own clock by the market's `skew_ms`, which a slow log does not move.
The simulation records the moment of the cut. The seed's faults and timing are as they were.

**Wrong guesses.** That the node should stop allowing for a slow log. Verdicts would then wait for it twice, and they need not: a write queues behind the readings that date it.
And that readings could be hurried after an outage. Hindsight dates requests by counting readings, so that could slash a punctual proof, to gain 0.2 s under the usual rules. Neither was kept.

**Cost.** Such a read waits for about one reading. No other rollup's reads wait.

**What has no fix.** A mark is final, so it needs a majority's clocks and a commit. While commits take seconds, or there is no leader, a stream gets it that much later.

**Tests.** `no_read_that_begins_after_the_deadline_shows_the_batch_as_on_time`, and for the seed `a_leader_that_is_lost_at_a_deadline_delays_the_mark_by_its_election_and_three_readings`.

# Twenty seconds without one node jammed the other four for good

**The problem.** `real-bytes.toml` had missed its stretch twice, with idle cores and empty check queues.
Nodes had warned "overloaded", so we suspected the [governor](collapse.md) of cutting offers too far.

**That was wrong.** We ran `1cc2bd1` and read `/metrics` each second. Ten seconds after the kill, wins
had fallen from 510 a second to 130. A minute later, with the node long back, they were at 40 and
stayed there. Five nodes warned once between them. Offers had stopped only because all 6,000 provers
were waiting for a delivery, and each coordinator held over 3 GiB. [Big proofs](big-proofs.md) lists the runs.

## The loops

1. **A dead node was given duties.** The gateway asks the three with the fewest groups in hand, and a
   failure counted as in hand for only 2 s. So as soon as the living took a while, the dead one
   seemed the idlest. Each of its groups then waited for a node that stood by.
2. **Those who stood by learnt from their own waits.** They waited 500 ms plus twice the usual wait,
   a [cure for an earlier swing](swings.md) that had no test. Once half of the waits ran out, each
   made the next longer, up to 10 s. A group holds its room on the link for all that time.
3. **Links filled with copies.** A prover tries another gateway after half a second. That one sends
   the proof by name if it has seen it, but it decided so on forming the group, when the original
   was still in a queue. In a later jam nodes sent 200 to 250 MB a second for 300 to 390 wins,
   against 145 for 510 when all is well. Each copy lengthened the queue that had caused it.

We found these by reading the code against the metrics. The tests below show that each is real, but
no run on machines tells how much the first did without the second.

## What was done

- **A node whose latest part failed has no duty until it reports** (`d002a5d`). It is sent every group
  anyway, so its return is noticed at no risk. Counting a failure for longer would only move the threshold.
- **A node stands by for 500 ms plus twice its own backlog**, and learns nothing (the same commit). An idle
  node may step in needlessly, which gives it a backlog and so patience. We thought of learning only from
  waits that ended well, but two nodes would then learn from each other's timeouts.
- **A group that has waited is abridged again as it leaves.** For that it must wait in our queue, and
  not in HTTP/2's, so a connection now gets only 4 MiB that it has not yet sent (`dd21050`).
- **Checks run at a lower priority.** This was the cure for the wrong guess. At `nice` 10 (`21dc21e`) the
  threads for peers and for clients each waited 1.0 s a second for a core, against 1.5 to 1.9. The governor
  warned once in a run that was saturated for minutes, against 18 and 29 times in two earlier ones on other
  machines. We kept it at 5, since at 10 a check gets a tenth of a core that it shares with a prover.

With the first two and the priority, the four rode out the kill. But the links jammed for half a minute while
the fifth caught up, and the stretch was 2.64. With all four it was 1.23 and 1.36. The hosts were quieter by then,
and nodes reported about a tenth more capacity, so not all of that gain is the third cure's.

## Tests

| in `crates/coordinator/tests/simulated` | before |
|---|---|
| `waits_do_not_feed_on_each_other_while_a_node_is_dead` | a delivery took 8.7 s, against a limit of 3 |
| `a_proof_that_went_round_while_its_copy_waited_for_the_links_is_not_sent_again` | both peers got the bytes again |
| `a_narrow_link_does_not_carry_a_proof_that_has_gone_round_while_it_waited` | written with its cure |

## What is left

- If a peer lacks one proof that was named, it is sent the whole group again.

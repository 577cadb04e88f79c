# Why five busy coordinators swung between saturation and a pause

**The problem.** `real-bytes.toml` missed its stretch in one run of two. After the kill, CPU rose to 8
cores and fell to 5 every 30 to 50 s. We blamed resends, and offers that stop all at once. Neither was
the main cause, and our first cure for the second made a new swing.

To see it at will we made the checks 13 ms instead of 10, which leaves the machines almost no slack.
[Big proofs](big-proofs.md) lists every run. What showed the causes were four new metrics, read each
second: `coppice_check_capacity`, `coppice_check_backlog_seconds`, and the checks made and spared.

## The causes, in the order that they showed

1. **A backlog made nodes report a third less capacity.** Offers are paced to the mean cost of a proof,
   in which a spared check counts as free. But one that waited out the 500 ms, queued, and was skipped in
   its turn did not count at all. So half a second of backlog cut the rate below the load, offers piled up,
   the queues emptied, and the rate came back with a burst. On the paused clock, a node with 40 ms checks
   reported 28 a second, and reports 41 now that they count. Stretch went from 4.87 to 2.30.
2. **Pacing held back a load that fitted.** With no check waiting and a fifth of the CPU idle, 480 proofs
   came each second for a load of 511. Every offer is booked as a check, though about a tenth stall or
   lose a race, and the estimate dipped to 500 whenever checks came in a burst. A node without a backlog
   now offers a quarter more than its estimate.
3. **Slowing by degrees was too steep.** We first let the rate fall to nothing between 2 and 4 s of
   backlog. A cut takes effect when the proofs of those offers would have come, 4 to 10 s later. So the
   backlog reached 3 to 4 s every 36 s, with idle cores in between, and the stretch was 2.97. The rate
   now falls evenly over 12 s. Slashes never depended on that limit: they wait for the proofs in hand.
4. **Saturated nodes made 3.5 checks a proof.** Their queues differed by seconds, so those who stood by
   for a fixed 500 ms stepped in for colleagues who were only slow. They now add twice the usual wait, or
   twice their own backlog. When all is quick, a dead checker still costs little more than the 500 ms.

With all four mended, 13 ms checks ran steadily until the kill. They then missed in a different way, which
[the cure for cause 4 had brought in](standby-jam.md).

## What else fed it

- **Resends.** A hedge at another gateway sent 250 kB to four peers again, and traffic reached 230 MB a
  second for a load of 135. A request that the gateway has examined before now goes by name, and a peer that
  lacks the bytes says so and gets them. Having the *client* ask by digest first would also spare its own
  upload, which is a fifth of a resend's bytes, but adds a round trip to every failover. Not built.
- **Repair.** A restarted node asked for 64 proofs at once, and asked another peer for each that took
  112 ms. It now keeps 4 MiB in flight, and allows for what is queued ahead of an answer.

**"No peer could supply some blobs"** was a stale list. A node that had been away worked through its first
survey to the end, by when 667 of those blobs belonged to final batches and had been pruned everywhere.
Nothing was lost. It now skips what the latest survey no longer wants, and no run of this scenario has warned since.
Runs with faults still do: 2 of 200 simulated seeds. In both the node had been cut off, or had lost packets, seconds before,
and was whole within a second. The warning does not tell a peer that lacks a blob from one that could not be asked.

## A wrong guess, and how it was caught

We were sure that under a backlog everybody checks everything, wrote a longer wait for those who stand
by, and wrote a test for it. With the fix taken out, the test still passed: where queues are equal, the
late check is skipped in its turn. Asking why the fix had helped all the same led to cause 1. We took the
longer wait out, and put it back when real machines showed cause 4. No test shows that one.

## Tests

Simulated checks used to take no time, so nothing ever stood by. `Workers::simulated` gives a node one core
on which a check takes a set time. Half the simulation's seeds use it, and in 23 of the first 40 a node
stepped in for another. `crates/coordinator/tests/simulated/standby.rs` freezes, slows or cuts off two nodes
in the middle of a stream of proofs, slips in a forgery, and then cuts everybody's power. Two of its four
tests fail if nobody steps in, and a third without the cure for cause 1.

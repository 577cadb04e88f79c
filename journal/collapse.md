# The collapse was a queue for handshakes

**The problem.** [The grace past expiry](congestion.md) left two things open: where late proofs had
waited, and why goodput collapsed on a machine that was too small. On four cores the grace did not
hold either. One run slashed 149 valid proofs and another 1.

The rig is `scale.toml` with every count cut to 40% (8,000 provers, 41,400 jobs) and no fault, on
virtual machines that ran nothing else:

```sh
taskset -c 0-3 coppice drill scale-40.toml --duration 60s --provers-per-process 200
```

## The queue, and the loop

`ss -ltn` showed up to 1,877 connections waiting in one coordinator's listen queue. The 8,000
provers held 28,000 connections, and a run opened 430,000 to over 1,300,000.

1. After each job a prover asks two coordinators for a second opinion, and gave each 2 s. On a
   timeout it dropped that connection, **even the one that its work stream was on**.
2. So its next proof needed a new connection. The task that accepts them takes a few dozen in a turn,
   and a turn took seconds. After 8 s the client gave up, and joined the back of the queue again.
3. A failed opinion tried all five coordinators, and started over 2 s later. A stream that was
   2.2 s late was dropped. Slow calls were copied, and a client needed three or more to learn
   better. Each of these cost a handshake, which lengthened the turn.
4. The market saw none of it. Checks were quick, so it made offers as fast as ever.

The grace failed because it is measured on claims, which mostly had a connection already.

## What was done

- **Keep connections** (`7963909`). Calls use the connection that a stream is on, for as long as it
  speaks. A late stream is hedged and not dropped, and so is a slow second opinion. One needless copy
  is enough to make a client patient. A coordinator shakes no hands with a client that has left.
- **Hold offers back** (the same). Each coordinator times its own queues. Above 300 ms it reports a
  lower rate of checks, so the [pacing](check-backlog.md) that was there already does the rest. A
  majority's delay also sets the grace.
- **Slow the pulses** (the same). With no job open, 8,000 idle provers used 2.5 of the 4 cores, on
  pulses alone. A crowded node that is overloaded now spaces them out, and heartbeats too, and says so.
- **Start at leisure** (`7ca06ac`). A new client has had no answer to learn from, and its copies made
  the first minute a storm. Calls on which no bond depends now wait longer.

Seconds until every batch was final. Each cell is one run, and each column one machine. The machines
differ in speed, and other changes lie between the rows, among them claims on the work stream.

| | 4 cores | 4 cores | 3 cores | 2 cores | all 20,000 provers, 8 cores |
|---|---|---|---|---|---|
| before (`a0a5d6a`) | broke down, **149 wrong slashes** | 288, **1 wrong slash** | none final at 582 | | |
| connections and offers | 65 of 81 at 277 | 287 | 35 of 81 at 347 | | |
| and pulses | | 165 | 246 | | 240 |
| and a leisurely first connection | | 186 | 277 | 389 | 170 |
| and leisurely upkeep | 135 | 166 | 246 | 389 | 230 |

From the third row on, every run ended with all batches on time and no broken promise. Extra work was
2.6 to 8.4%, against 29 and 52% before. In the last row the 8,000 provers made 9,000 to 20,000
connections in starting, against some 50,000 in the second.

## A second loop: offers that lapse with their claims on the way

Two other ways of being short of CPU still collapsed. In one, 65% of offers lapsed and were made
again. A claim that came too late was not counted, so the market never learnt how slow claims were.
Now it is, and an offer lasts four times the usual delay (`6aebb8b`). Pulses also slow down when
claims take over 2 s, and a sped-up network counts its quicker heartbeats as a larger crowd.

| jobs won in a real second | before | after |
|---|---|---|
| the rig with `--provers-per-process 4000` | 63, stopped half done | 390, and all on time |
| `storm.toml --speedup 10 --duration 15m` on 2 cores | 19, stopped | about 100; 87 of 90 late, as they must be |

Neither broke a promise afterwards. Nor did the rig with a frozen leader, a killed minority and a
third of the fleet cut off, twice. In `coppice sim`, six shipped scenarios gave the same figures on ten
seeds, and `storm` the same stretch and extra work within 0.3 of a point either way.

## Below the least capacity

The governor never takes its capacity for less than 128 offers a second, since queues may be long for
reasons that fewer offers would not cure. In its model a node that can bear only 50 then swung, up to
2.0 s of delay against a bound of 1.5. We doubled the bound, which was wrong. The cause is that half
of an offer's cost comes 10 s later: while no proofs are coming, it takes 100 offers a second to fill
that node, and when their proofs come it can bear none.

| in the model | worst delay at 50 a second | offers in a minute, at an incurable delay of 1 s |
|---|---|---|
| before | 2.04 s | 2,280 |
| a floor of 64 | 1.05 | 1,140 |
| at the floor, scale by the square of the delay | 1.37 | 660 |
| **at the floor, count twice only the part of the delay that is new** | 1.38 | 2,280, if it comes at once |

Above the floor nothing has changed. The model's bound holds at 50 a second, and is no law: at 40 the
delay reaches 1.54 s where it was 2.24, and at 20 it reaches 2.3 where it was 3.0.

On real processes, three pairs of drills each put both builds' ten coordinators on one core of a very busy
machine, and asked for 300 jobs a second for 90 s. They did about 100, at the floor, and broke no promise.

| | before (`d9f1697`) | now, with [shared syncs](consensus-speed.md#a-slow-disk-stalled-raft) too |
|---|---|---|
| jobs won in the first two minutes | 13,232, 13,487, 13,651 | 13,189, 13,894, 13,687 |
| seal to final, median | 143, 137, 137 s | 136, 127, 135 s |
| the queues' delay, p90 | 0.57, 0.58, 0.58 s | 0.47, 0.44, 0.46 s |
| and worst | 1.4, 1.8, 1.5 s | 1.2, 1.3, **10.4** s |

That last run had three spikes of a second or two, which we did not explain. All but one of the six had an election.

**One part of the first test cannot be met.** It let the capacity fall from 1,000 to 50, and wanted the
delay under 1.5 s after 90 s. A governor that keeps the node over 90% busy, as the test also wanted, has
on average made over 9,000 offers in the last 10 s. Their proofs are 4,500 units of work that it cannot
take back, and the node does 4,500 in 90 s. Asking for one offer a second meanwhile, the least that keeps
it informed, adds 85 units, or 1.7 s. At the 94% that the test wants now, it is 4 s with no offers at all.
So a governor passes only if the fall finds it in a trough. Our first did, with 6,367 offers, and only
against 3 s: with the fall put off by 0 to 59 s it failed 34 times in 60. That fall is tested again,
and judged from 5 s after those proofs could be done, which is 110 s.

## Options not taken

- **Pace by the delay of claims**, which the market has already. It includes distance and the
  provers' own slowness, so a far fleet or a spiteful one could throttle everybody.
- **A window of open leases.** A burst of offers comes back as a burst of proofs, and frees the next.
- **Refuse connections or proofs when busy.** A refusal brings the retry sooner.
- **No races while offers are held back.** It was in the runs of the second and third rows. I could
  not write a test in which it changed anything, and took it out.

## What it costs, and what is left

- For a minute after an overload, provers of a node that has over 500 take up to 13 s to leave it if
  it freezes, and a stall is noticed that much later. No lease is at risk: proofs are still hedged
  within 5 s. ([That proved too slow](bugs/two-paused-coordinators.md).)
- Whoever can keep a majority's threads busy can slow the offers, and bring on the grace.
- A proof that never leaves a starved prover is still late. Slow claims earned a grace then, and [no longer do](bugs/grace-from-slow-claims.md).
- `real-bytes.toml --duration 10s` on 4 cores ended on time, but fell from about 30 jobs a second to 10
  for a minute and a half while checks were queued. That was before `423a583`, and was not rerun.
- Second opinions still cost a handshake for each job of a prover with one slot.

**A wrong guess:** that jobs were the load. Idle streams were most of it.

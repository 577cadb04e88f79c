# Slow witnesses throttled offers, and broke spans up

**The problem.** [On separate machines](the-target-on-separate-machines.md) the governor allowed 3 offers a second, blocks took 17 s, and 57 proofs were stored for a batch.

## Two rigs

- **The simulator:** eight minutes of `drills/quarter-target.toml` with seed 2, an outage from the second minute to the fifth, 12 workers, tuned TCP and lines of 350 Mbit/s. So only `giant`'s own line is too thin.
- **A drill:** half of that load for 70 s, with three workers and two of five sites dead. One worker of each site is stopped for 1.8 s in every 2 s. It ran on eight cores of a machine whose load was over 100.
  Stopping it for half of each second, as we had planned, showed nothing: every batch was on time.

## Causes

| cause | change |
|---|---|
| A leaf waited for its row's witnesses for a quarter of its batch's spare time. A late batch has none, so each leaf left alone as its witness came. Once half had, the merges went alone too | The wait no longer shrinks. It is 1.5 times a leaf's time but at most an eighth of the window, or half the batch's age if that is more |
| A tight batch's leaf waited for about 2 s, and a merge for half the window. A block that one stall had made late then climbed its crown in single jobs, and held up the next block | Both wait for up to the window. The last job of the row has to climb the same levels anyway |
| The wait of long proofs' pushes counted as a queue of offers, though witnesses fill those links | The governor sees only the threads, the log, the pulls and the parcels. The pushes' wait still makes the market patient, and goes to [the bound on bytes](full-lines.md) |
| That wait also spaced out groups by 150 ms, and confirmations by 75 ms. Fewer signatures do not shorten a link's queue | The spacing follows the governor's queues |
| The bound on bytes fell to as little as an eighth of all that was carried, and leases are about a third of that | The market counts witnesses apart, and the cut spares their part |
| A tight batch passed the queue for the coordinators, but not that for the lines | It passes both, with a quarter of the rate at most |

The bound on bytes used to need pushes to two peers, and the governor covered the rest. Now one peer is enough, if no majority can do without it.

## What each gained

| simulated, one run each | proofs a batch | MB a leaf | `giant`'s median |
|---|--:|--:|--:|
| On separate machines, for comparison | 57 | 8.2 | 585 s |
| Before | 53.6 | 7.7 | 154 s |
| A wait that does not shrink | 9.4 | 5.0 | 155 s |

The simulator has no governor, so that is the gain of the wait alone. With lines that are fat enough the report did not change.

| the drill | a block's median, s | late blocks | `giant`'s median, s | proofs a batch | the fewest offers a second |
|---|--:|--:|--:|--:|--:|
| Before, three runs | 39, 58, 40 | all | 104, 137, 117 | 85, 80, 85 | 3, 2, 4 |
| These changes alone, but with fixed waits of 5 s, once | 14 | 6 of 8 | 66 | 39 | no warning |
| `75777596`, where workers also get bytes by their pace, three runs | 25, 8.8, 9.9 | 8, 0 and 4 of 8 | 62, 24, 30 | 59, 21, 35 | no warning |

The runs were not in strict turn, and the machine's load went from 100 to 390. The first run of the last row had six cores. The governor's changes were not timed one by one.

## Floods

One run each, on real processes and that same machine. None had an election, a slash or a late batch of a small rollup.

| | small rollups' median; slowest |
|---|--:|
| The burst on lines of 10 Mbit/s | |
| Three times what lines of 20 Mbit/s carry | 15 s; 33 s |
| The CPU: the whole network on two cores, and 26,600 jobs in 15 s, which is 3.5 times what it can take | 3.7 s; 8.3 s |

The second script expects a reward for each job. We ran a copy that expects one for each root, and none twice.
Under the flood of the CPU the network won about 490 jobs a second, against 530 under a flood of 1.4 times. The script's one sender could not reach ten times. A small batch takes 0.1 s on the idle network.

## A jam that no gauge saw

On separate machines `75777596` kept up while all was calm, and collapsed in the outage. Spans fell apart there for another reason, and about 250 proofs came in a second.

| seconds into the run; the outage began at 180 | 220 | 250 | 270 | 290 | 310 |
|---|--:|--:|--:|--:|--:|
| A claim's median, s | 0.6 | 0.6 | 0.6 | 0.7 | 0.8 |
| A delivery's median, s | 1.8 | 6.6 | 8.7 | 25 | 6.5 |
| Deliveries that awaited an answer, with 3,340 slots | 575 | 1,139 | 1,249 | 2,046 | 3,023 |

From 290 s to 330 s the coordinators mostly reported delays of about 0.1 s, so offers went on until no slot was free. The rest is from reading the code, and we did not reproduce the collapse.
A gateway has room for 128 MB of proofs on their way to one peer. With three sites that is about 510 proofs in all. No gauge timed the wait for that room. After 250 ms such a group is set aside and pulled, so it has no push to time either.
Only proofs fill the room, so its wait now counts among the governor's queues, unless a backend's checks are behind. Its gain is not measured.

The coordinators' own traffic also rose from 10 to 130 MB/s. We guess that provers left workers which had too many uploads in hand.

## Wrong guesses

- **That the bound on bytes would hold back a jam of proofs by itself.** It needs pushes to time, and a bad jam has few. Before these changes the pushes' wait would have cut offers at an earlier stage.
- **That returning machines broke the spans,** by their stale records or their trials. The jobs won rose fivefold when the sites returned because `giant`'s uploads rose fourfold, and nearly all its jobs were single.
- **That a late batch's spans were refused as too risky.** A late batch may take any span. It never had a whole row waiting.
- **That a fixed wait would do.** With a worker that hardly runs, a row's witnesses come tens of seconds apart.

## What is left

- Nothing in the market slows witnesses. Only their sender's window does.
- **In the drill, spans are still small.** In the run with 35 proofs, whole rows were waiting, and were first offered in spans of two and four leaves. Our reading of the prices is that the network's delays count as the
  provers' noise. A wide span then seems to wait long for its slowest slot, and a narrow one is due too late to be safe. We did not confirm that.
  With jitter and loss that make deliveries about as slow as on separate machines, the simulator stores under 10 proofs a batch.
- **A block has little time to spare on such a network.** With 5% of packets lost, the simulated delivery takes 1.0 s at the median and 1.7 s at the 90th percentile. Blocks alone then took 9.3 s at the median, and 9 of 38 were late.
  Those that we traced had a stalled span, or had lost their machines. That was before the wait of merges grew.
- Thin lines carry no more than they did.

# The network measures what its lines carry

## The problem

Five coordinators had lines of 10 Mbit/s, and three rollups each sealed 256 leaves with proofs of 100 kB. All were leased at once. With no fault there were 20 terms in 120 s, and 44 jobs were won.
On lines of 20 Mbit/s, a flood of three times their capacity made 8 of 58 small batches late, and races added 16% of second proofs to the jam.
The [governor](governor.md) counts offers and not bytes, acts only once queues are long, and forgets its limit after a quiet minute.

## What was chosen

[The data plane](../docs/data-plane.md#full-lines) has the rules. Coordinators measure, and put one number in their readings. The market bounds offers by a majority's number.
So the bound is replicated state, no one coordinator can set it, and the estimator can change without new rules.

| other option | why not. These were argued, and not built |
|---|---|
| Start every network low, as TCP does | The burst above is 60 MB, and a first block is 48 MB. Without a measurement they look alike, and each doubling would cost a proving time |
| Probe idle lines | A short probe passes a shaper's burst at once, and across an ocean it measures only slow start. A long one costs every network bytes for ever |
| Measure in the market, from the times in verdicts | They are good to 100 ms, and one coordinator's false date would look like a jam |
| The log's delay as the signal | A slow sync looks the same, and so fat lines would get a limit |

The price is that **lines which have not lately carried a long proof have no limit.** One batch of 16 leaves was enough to find it.

## What each step gained

These are single runs on real processes, on twelve cores that other work kept 85 to 100% busy. The first row is of 0.3.0, on idler cores.

| | the burst: new terms, and jobs a second | the flood: small batches late, and the slowest |
|---|---|---|
| Before | 20, and 0.4 | 8 of 58, and 108 s |
| A leaky bucket, and fair turns | 15 | 1, and over 60 s |
| And a window of the bytes under lease, a calmer estimate, and no races on busy lines | 1, and 7.2 | not run |
| And 5 s for a silent leader, and no growth without evidence | 0, and 6.9 | 0, and 40 s |

The flood ran with single jobs. With spans it no longer fills the lines.

## Wrong guesses

- **That a rate would do.** The bucket alone went on pouring while nothing was accepted, and 250 leases piled up. Only a window stops by itself.
  A window alone would not do either: it must cover the proving time, and all those proofs would come at once.
- **That the best second, doubled while pushes are quick, is a safe estimate.** Proofs are accepted in bunches. It gave 14 MB/s, where the lines have 6.
- **That bounded bytes would end the elections.** A few full connections are enough to lose packets, and two losses in a row outlast the 0.9 s that a leader had.
- **That a full window may stop all offers.** Silent leases look like a jam. One server that died on 16 witnesses of 8 MB stopped every rollup for 562 s, and an offer that was only renewed did so with no bond.
  Now a lease leaves the window 10 s after it is due, and a window that has been full for 10 s only slows offers to a quarter. Without those 10 s, the simulated burst had an election again. A cap on one lease's bytes was argued and not built: long honest leases would then overfill the lines.
- **That a rate should outlast any quiet.** One stall of the CPU could then bound fat lines for good. It lapses after 10 minutes, and a wait that the threads' queues explain is not counted.
- **That the congestion grace could go.** It also covers a jam of the CPU, and a burst on lines that were never measured. It stays, as does the governor.
  The turns that only a backend's checks had now serve the lines and the CPU too.

## What is missed

The aim was to keep the lines 80% busy. They are about half that. On real processes the best machines get all the jobs, so one or two gateways carry them: one node's pushes waited 9 s while others had none.
Placement does not know a machine's gateway. Those runs still had a gain of 1.2.

With gateways in even use, in simulated time, a burst of 1,023 jobs takes 65 s. The copies of its proofs alone need 49 s, so that is 76%, before inputs and the log.

| one simulated run each | seconds | elections |
|---|--:|--:|
| A fixed rate of 5 MB/s, and of 8 | 85, 66 | 0, 0 |
| **The best rate carried, with no gain while pushes wait.** Chosen | 65 | 0 |
| That rate times 1.05, 1.1, 1.2 and 2 | 87, 69, 82, 139 | 1, 0, 1, 3 |

The guess had been that the estimate was too low. It was too high: a slow push is widened to every member, and the lines then carried up to twice the bytes. The margin is thin.

A flood of the CPU gets the same fair turns, which only a test of the market shows.

## The test of a burst passes by its seed

`a_burst_on_thin_lines_causes_no_election_and_few_races_and_delays_only_its_sender` failed once [the time could be in doubt](time-in-doubt.md). We guessed that doubts or held verdicts had made the lines fuller, and were wrong.
With four seeds of the runtime, one had an election in each of four builds: with both changes, with either, and with neither. The only doubt before the election was at the network's first reading, and it merely changed the run.
A network that has no time yet now has no doubt, so the test's own seed passes again. The fault is older, and is open: about one such burst in four has an election.

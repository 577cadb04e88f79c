# Pushed confirmations, reads in one round trip, and what an idle node does

**The problem.** After it had applied an entry, a node asked every peer for its digest, with one question in flight to each.
So an offer waited for one to two round trips. A follower's read took two more, because it asked the leader, and the leader then asked a majority.

Commit `c8c44736` has a switch for each change to the log, and `49f819c5` for the later ones too. The figures "alone" come from those.

## Confirmations

| option | wait after the local apply | cost |
|---|---|---|
| Ask, one question at a time | 1 to 2 round trips | none while nobody waits |
| Ask, with many questions in flight | 1 | a call for each entry and peer |
| Push every entry | 0.5 | 1,000 more calls a second on an idle network of five, by arithmetic |
| **Push entries with news, and the rest on subscription** | 0.5 | a round every 5 ms at most |

A push still follows the sync of the commit point. A read subscribes when it begins, so its confirmations travel beside its barrier.
Digests of the whole state are still asked for, since they come only every 5 s.

Not built: followers could tell each other what they have synced, and so learn of a commit half a round trip before the leader's word.
That would be a second rule for commits, which the boot gate's model does not cover.

## The log

Five simulated nodes, round trips of 150 ms, and 200 writes and reads a second on each. Medians of 41 calls on a follower, with the worst:

| | read barrier, ms | write, ms |
|---|---|---|
| before | 333 (383) | 340 (374) |
| The reader asks the voters itself, alone | 176 (224) | 343 (395) |
| Appends 5 ms apart, with 40 in flight in place of 16, alone | 330 (375) | 329 (361) |
| Bundles on a long wire widen the gap to 15 ms at most, alone | 320 (352) | 338 (410) |
| **all three** | **164 (181)** | **326 (353)** |

Two round trips are 300 ms, so a write had little to gain. We had guessed that the commit point waited for a heartbeat. It does not: openraft sends it at once.

## An idle node

Five debug builds with nothing to prove, for 4 s, once each, on a busy machine:

| | share of a core, each | syncs a second, all five | context switches a second |
|---|---|---|---|
| before | 20% | 276 | 7,700 |
| pushes and hashed pages | 21% | 302 | 8,500 |
| and readings on multiples of 100 ms | 12% | 157 | 5,700 |
| and paced appends | 14% | 163 | 6,000 |

Each reading was a round of its own: nine calls, five syncs and some 150 wake-ups, fifty times a second. Readings that come together share most of that.
The price is a lease clock that moves in steps of 100 ms on a short network, where it moved in several smaller ones.

The first version moved a reading to the nearest multiple, also forwards. That was wrong: `replica/hindsight.rs` counts each reading as a whole interval,
and would have dated a request up to 75 ms late. A reading is now only ever delayed, by a quarter of an interval at most.

We had suspected openraft's debug checks of its own state. They take about 6%, and stay on.

## A receipt that depended on a slow refusal

`a_proof_is_not_slashed_if_it_never_was_in_two_places_and_its_last_holder_dies` began to fail. It wipes a proof's only holder 300 ms after that holder has refused the delivery,
and a receipt took 250 to 450 ms. A gateway whose vetting fails now gives its receipt in the next round, without the 250 ms.

## A read that outran its peers

`a_node_with_no_space_stays_up_while_the_others_go_on_and_catches_up_afterwards` failed too. A node without history asks its peers, and they refused a search
that reached an entry which they had yet to apply. Slower reads had hidden that. A search now waits for that entry, for half a second at most.

## A status read

Fifty readers beside 600 provers and three rollups, with 30 ms between coordinators, on four cores of an overloaded machine. One run each:

| | median | p99 |
|---|---|---|
| `5f755797`, optimized | 271 ms | 614 ms |
| `49f819c5`, a debug build | 121 ms | 434 ms |

## Tiny proofs: no gain

`coppice bench` on 32 idle cores, in turn, three runs each. The goal of 1.3 times `5f755797` **is not met.**

| | jobs/s | coordinators' µs a job |
|---|---|---|
| `5f755797` | 6,612, 6,382, 6,557 | 2,958, 2,998, 2,993 |
| `c8c44736` | 6,182, 5,706, 6,282 | 3,137, 3,294, 3,109 |
| without paced appends | 6,299, 5,618, 6,429 | 3,076, 3,256, 3,073 |
| with the old gaps between bundles | 5,597, 5,747, 6,511 | 3,247, 3,281, 2,999 |
| with pushes 10 ms apart | 5,893, 6,514, 6,201 | 3,110, 2,937, 3,148 |
| with appends, pushes and bundles all 10 ms apart | 6,301, 6,676, 5,994 | 2,976, 2,865, 3,252 |
| `5f755797`, later, under `perf` | 6,463, 6,545, 6,030 | 3,002, 2,853, 3,050 |
| `49f819c5`, with hashed pages too, under `perf` | 6,124, 5,510, 5,523 | 3,109, 3,210, 3,254 |

We had guessed that calls and syncs for each entry were the cost. No spacing changes more than the noise, so the cost is for each job, and streams between peers were not built.
The profile is flat: signatures take 24% and the kernel 21%. Memos now stay out of the blob cache, and a group's memos share one write of the watermark. Neither change has been timed.
Still untried: one memo for each group, and keeping a request decoded from its vetting to its entry.

## A node that was paused

One node was stopped for 10 s during the same benchmark. Seconds from its waking until its log said that its data was whole:

| | the first time | the last time |
|---|---|---|
| `5f755797` | 12, 8, 10 | 28, 39, 10 |
| `49f819c5` | 8, 10, 13 | 12, 41, 13 |

The new build's later episodes were repairs of a single blob. It fetches tiny blobs 1,024 to a request, and opens no parcel while it is out of service.
These runs show no gain from either. They had no network delay, where a call for each blob costs least.

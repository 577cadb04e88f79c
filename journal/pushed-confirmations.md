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

# A proven farm's new machines

## The problem

In a trial, 28 of a farm's 39 new machines waited 2 to 8 minutes for a first job. One owner's first trials are 30 s apart, so that names buy no trials.
A spot machine cannot afford that.

## The decision

When the best idle machine for a job has a confirmed pace and no misses against it, and its owner has a machine that has never had an offer, the job goes to that one as a trial.

| guard | why |
|---|---|
| The owner's proven machine must be the best for the job | The job was the owner's anyway. A farm that is too slow to get work gets none by new names |
| The new machine's turn may be at most 64 turns away | Turns still come every 30 s. So renaming for ever brings one such job in 30 s at most |
| Its inherited score must be within a quarter of that machine's, or of the usual pace | One fast machine cannot vouch for a stream of slow ones |
| The deadline must leave time for the trial to fail | As for any trial |

The idle machines have one more index, of the untried ones by owner. A first offer costs one look-up in it.

| option | result |
|---|---|
| Seek the sibling among the machines with no score ([the first try](farms.md)) | It missed those that inherit a score: 2 of 39 |
| Give a proven owner's new machines their turns at once | Not built. A batch has one trial for eight leaves, and fewer with spans. Lifting that limit would let any account that has proved one job take 64 from its rivals |
| **The sibling, by its own index** | Chosen |

## Numbers

New machines, of 39, that have had an offer after 30 s. In the market's test a batch of 64 leaves comes every 10 s.

| rivals | the farm's speed | at work |
|---|--:|--:|
| 60 of 2 slots, or 15 of 8, or none | 1 | 39 |
| 60 of 2 slots, or of 8 | 1.5 | 39 |
| 60 of 8 slots | 1 | 13 |
| 60 of 2 slots, or of 8 | 0.5 | 0 |

On `coppice dev`, beside eight servers, 39 real daemons each ended a first lease within 1.8 s of announcing themselves. Before the change one had done so after 38 s.
The tests of trial-farming, of floods and stocks of names, and of posing as servers or as small provers pass unchanged.

## Limits

- In the third row the fleet is mostly idle, and the farm's own machine is seldom the best. Its new machines then wait as it does.
- A farm's new machines beyond about 60 still start 30 s apart.

## A wrong guess

`note_offer` changed a machine outside the indexes, which was harmless while no index read `is_offered`. The check of consistency caught it at once.

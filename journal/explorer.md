# The explorer: a crown of 511 jobs, from reads that write nothing

**Problem.** An operator whose batch is late, or a prover with no work, could only ask the command
line for totals. The explorer has to show why, with 20,000 provers, at no cost to proving.

## Where a tree comes from

| option | cost to every job | cost to a reader |
|---|---|---|
| Keep ended leases in the market until the batch closes | memory, snapshots and digests | small, but nothing after finality |
| Write a summary of each tree at finality | a second copy of every lease, for good | one row |
| **Look each lease up by name** | **none** | about 1,100 lookups for a final tree |

Attempts count from 0 with no gaps, and history already finds a lease by name, so the first name
that it lacks ends a job's list. Most trees are never looked at, so readers pay. `WatchTree` is a
stream because it can then remember what it has told, and look up only what has ended since.

The one thing added to history is two pointer rows for each slash, of 11 and 31 bytes of key. A
chapter with no slash has the rows that it had. Lists that run backwards use this node's pointers
only to guess where a page starts, and read it forwards by the search that already knows about gaps.

The price: history never recorded when a lease fell due or an offer lapsed, so a past timeline shows
neither. And provers are listed by address, since any other order is a scan, or an index to keep up.

## What reads cost

**The market's lock**, from `cargo bench -p coppice-lab --bench market` on a very busy machine:

| provers | a command, for scale | a prover's report | 100 provers | one look at a tree |
|---|---|---|---|---|
| 600 | 5.6 µs | 1.1 µs | 12 µs | 13 µs |
| 20,000 | 12 µs | 4.7 µs | 49 µs | 38 µs |

**Answers**, during four minutes of `scale.toml` without its fault: 19,700 provers and 1,700 jobs a
second, on five coordinators and five machines of provers, each of 8 cores, [set up as before](scale.md).
Another machine asked one follower for JSON, 24 times for each read. All but `/v1/cluster` first
wait for the log, as `/v1/market` does.

| read | median, ms | worst | | read | median, ms | worst |
|---|---|---|---|---|---|---|
| market | 48 | 153 | | 15 of an account's entries | 58 | 264 |
| cluster | 16 | 69 | | 25 slashes | 83 | 281 |
| 100 rollups | 44 | 629 | | 24 batches | 62 | 116 |
| 50 provers | 35 | 388 | | a job | 37 | 138 |
| a prover's report | 30 | 361 | | | | |

| a whole tree, 220 to 290 kB | open: median, worst | final |
|---|---|---|
| one lookup after another (9 to 11 reads) | 1,200, 2,102 ms | 1,709, 4,705 ms |
| **16 jobs at a time** (13 to 15 reads) | **210, 634 ms** | **346, 1,150 ms** |

*Wrong guess:* one after another took under 100 ms on the dev network, and looked good enough. But
each lookup waits for history's write in progress, and under load there always is one. The two were
measured in the same run, on odd and even batches.

| readers, all from one address | that coordinator's cores | the other four's mean | `/v1/market` from that address |
|---|---|---|---|
| none, before and after | 3.63, 3.41 | 3.17, 3.02 | 27, 28 ms |
| 50 live trees and 10 overviews | 3.69 | 2.95 | 87 ms |
| 32 loops that fetch final trees | 3.98 | 3.03 | 167 ms |

The port's allowance held the loops to 6.7 trees a second, and made the 50 that opened together wait
2.4 s for their first picture. Nothing was refused and the leader stayed. That coordinator asked
for less work once in each of those two spells; two that had no readers also did, once each.

The first version charged for a tree after reading it, and outside the bound on long reads. A
stranger could have opened thousands and hung up before the bill. It now pays first, and takes turns.

**Pages**, from an empty cache to the first paint with data, in headless Chromium without a GPU,
against `coppice dev` with 20,000 provers and three coordinators, all on 32 cores with a load average
of 85 to 120. Medians of 7: overview 393 ms, provers 302, a prover 476, a job 264, the cluster 256, a
final batch 498 and an open one 545. A live tree takes 13% of the page's thread, and the overview 4%.

## The drawing

In a row, 256 leaves have 1.4 px each on a phone. Around a rim they have 3.3, and the tree looks like
one. A job is the branch that carries its proof inwards, so the crown turns green from the outside in.

Overdue is not marked as a stall until another prover has had to win the job, since one honest proof
in ten runs over. Forgeries were red crosses, until Chromium's emulation of deuteranopia showed
them vanishing among the green branches. They are now the only solid discs.

## No framework, and no markup

A bundler would be a second toolchain, and a vendored library more code than the 60 lines of
`lib/dom.js`. Text only ever becomes a text node, and the policy's trusted types make any other way
an error. Recovery is one rule: a page that fails keeps its picture, and starts again. It noticed a
frozen coordinator in 5.1 s, and was live 1.4 s after that woke.

The test drives Chromium over a pipe in 200 lines, which spares the build a WebDriver or Node.js.

**A rollup may be named `..`**, which no browser will send in a path, even escaped. So the query
string now overrides the path. That name is among the nine hostile ones in the test.

## The overview's verdict

It first judged only the six rollups that it draws, and said "On time" while a seventh was expected six
hours late. Reading every rollup's batches from the browser would take 100 calls a second for 100 rollups.
Counting in `GetMarket` would make every status read walk every open tree under the market's lock. So it
is a read of its own, `ListBatchesAtRisk`: two calls for 100 rollups, paid for by the rollup. Of a backlog of
more than 8 it estimates the 7 oldest and the newest, so a batch between those can be missed until it
is among the oldest.

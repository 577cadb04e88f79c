# The market in checksummed pages

**The problem.** A read waited until the whole market had been encoded and hashed, and the log stood still meanwhile. That took 119 to 170 ms with 20,000 provers,
and 1.1 s with 100,000. A snapshot's copy took 19 to 23 ms and 122 ms more. So a backlog lowered the capacity that should have worked it off.

**The design.** `crates/pages` has four containers with the methods and the encoding of the plain ones. The market itself is one `Page`, so a field that somebody adds is covered with no further step.
A coordinator reads it only through `CheckedMarket`, which checks each page at its first use. An entry's digest covers the change in the root's checksum.
A copy is digested whole every 5 s, off the log's thread.

## Numbers

The market alone, on one thread, with entries of 16 commands and a copy every 5 s. Times are that thread's CPU time, with one reading of that clock in each.
Compilers kept the machine busy and its caches cold: **one program's runs differ by up to half.** Three runs, except where one figure is given.
The new figures include [the scheduler's changes](backlog-cost.md) of the same day.

| provers / rollups | 600 / 3 | 20,000 / 100 | 100,000 / 1,000 |
|---|---|---|---|
| A command before, **without** its digests, µs | 18, 19, 20 | 30, 33, 38 | 110 |
| One digest before, while the log waited, ms | 3 to 4 | 119 to 170 | 1,100 |
| A command in pages that are never sealed, as in `coppice sim`, µs | 16, 20, 20 | 37, 44, 51 | |
| **A command with its hashing,** µs | 24, 25, 25 | 42, 62, 65 | 77, 81, 82 |
| The same with one command in each entry, µs | 30 | 59 | |
| Words of 8 bytes hashed for a command | 614 | 1,006 | 1,247 |
| The same with one command in each entry | 1,581 | 1,727 | |
| A copy: before, now | 0.7 ms, under 0.1 | 22 ms, under 0.01 | 122 ms, 0.01 |
| The longest command now, ms | 5 | 7 to 10 | 55, 58, 78 |

By their budget, the old digests cost about 70 µs more for each command at 20,000 provers. So the log's thread does about half of the work that it did.
The checkpoints take 4% of another core at 20,000 provers, and 27% at 100,000.

**The aim was 25 µs at 20,000 provers, and it is missed.** So is a ratio of 2.5 between the largest market and the smallest: it is 3.3. In a profile, hashing was 19% of the time, and finding and
changing entries in the trees was 44%. No function had more than 7%. The likely cause is cache misses, since the words hashed grow far less than the time. The next step is fewer searches: a command looks
up the same rollup, batch and machine many times, and a job moves its machine through the idle indexes about fifteen times.

## Options

| option | what it gave by itself | kept |
|---|---|---|
| Nodes of 32 slots in `Vec`s, with a binary search | unsealed, 2.1 times a command in `BTreeMap`s, at 20,000 provers | no |
| Nodes of 16 inline slots, with a scan | 1.16 times in the same test, together with the next row | yes |
| A lease remembers the digests of its terms and inputs | a checked preview of a claim takes 3 to 5 µs, and 11 to 16 without. In a command, no change above the noise | yes |
| An inlined output for postcard, with the same bytes | a digest of terms takes 0.51 to 0.91 µs, and 0.71 to 0.94 without: a median of 0.70 against 0.87 | yes |
| Splitting a node at 14 when keys come in order | 49, 62, 71 µs against 48, 56, 64 | no |
| That, and a search without branches for short keys | 53, 55, 60 µs in the same runs | no |
| An `Arc` with no weak count, so that a write takes no locked instruction | 56 to 67 µs against 52 to 62 | no |

The first two and the last three rows are wall time, and the first two are single runs. The last three may gain a tenth, which that machine could not show. These were decided without building both:

- **No cryptographic hash for a page.** A page's checksum guards against accidents. Records and checkpoints, which a liar could choose, have BLAKE3. The canonical encoding runs at about 200 MB/s,
  so it would cost tens of microseconds a command. `Checksum` takes one multiplication for each number.
- **A command checks only the pages that it writes.** All that comes of its reads is in the entry's digest, which now covers refusals too. So the scheduler's searches hash nothing.
- **The scheduler is paged too,** since estimates, quotes and provers' reports read it. Its indexes could be left out, but hashing them was about 3% of the profile, and a snapshot would then have to wait for a checkpoint.
- **A node's checksum is a sum over its entries.** A replica that has loaded a snapshot has trees of another shape, and must have the same digests.
- **The digest covers the change of the root's checksum, and not that checksum.** So a false snapshot is still judged by BLAKE3, under [the rules for a borrowed state](bugs/one-peers-word.md).
- **A manifest is one page,** of 20 kB for 256 leaves. It never changes, so only readers hash it. It is probably most of the 11 µs above. [It was split later.](cpu-for-each-job.md)

## Traps

- **Laundering.** A damaged page that is written would get a valid checksum. So a `Page` is checked before its first write. A tree subtracts the entry's present hash, which leaves the mismatch in the node.
  A split could still move the damaged entry to a fresh node, so a split reports whatever is left of the sum. `no_write_gives_damage_a_valid_checksum`
- **A restart would wait up to 5 s for its first checkpoint.** A member's first reading after a start, or after 2 s of silence, makes one. That needs no message.
- **Digests of the state were a chain,** so that damage which was overwritten still stopped the node. A write now finds such damage itself, and the chain is gone.
- **The task that digests checkpoints first ran beside the heavy work.** A restarted node under load then answered nothing. `the_log_and_the_clock_go_on_while_no_heavy_work_gets_a_turn` caught it.
- **The tests damage a market by decoding changed bytes,** which would give it valid checksums. `Page::with_damage` keeps the old ones, as a flipped bit does.

**What it costs in promises.** Damage that nobody reads or writes stops its node within 5 s and one digest. In a small market that took about one second. No answer comes from it in either case.

## A second try at 25 µs

The variants ran side by side on a busy host, and ended with the same digest of the market. Each figure is one run, in µs a command.

| variant | 600 provers | 20,000 provers | kept |
|---|---|---|---|
| Before | 25.0, 23.6 | 49, 50, 51, 49 | |
| Each node starts a search where its last one ended | 22.0 | 49, 52, 56 | yes |
| That, and an `Arc` with no weak count | 23.3, 19.4 | 50, 52, 53, 50 | yes |
| Both, and a prefetch of a whole node when a search moves to it | 24.3 | 49 | no |
| The first two with huge pages | | 39.5, against 49.0 | no: they cost [30 to 55% more memory](saturation.md) |

*We guessed that repeated searches were the cost.* That holds only in a small market. With 20,000 provers, the hottest instructions are the first load from each node or page.
A job touches about ten trees, and no caller had more than 7% of the time. The next step is one page for a prover's stake, machines and scores, found by the prover's number.
That changes the stored layout, and was not built.

On a quiet AMD EPYC at `0dc0747e`, `coppice bench market` gave these figures. **Both aims for a command are still missed:** the ratio is 3.6. The stall meets its floor of 70 ms.

| provers / rollups | 600 / 3 | 20,000 / 100 | 100,000 / 1,000 |
|---|---|---|---|
| A command, µs | 16.7, 16.9 | 32.1, 30.1 | 59.9 |
| The longest stall, ms | 4.6, 4.6 | 7.1, 6.1 | 43.7 |

Earlier runs, not in turn with these, gave 17 and 34 µs for the first two sizes. So the gain of the two changes is not confirmed on a quiet machine.

A lower bound on the offers of one command would shorten the longest stall. But the last leaves of a large batch would then wait for a later command, so the bound stays at 512.

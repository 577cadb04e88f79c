# Spans in the market: money job by job, one lease by its top

## The problem

Real provers are servers of 8 or 16 GPUs, and the market leased them one job at a time. So each partial proof was uploaded, stored three times, checked
three times and downloaded again. A throwaway prototype that leased subtrees proved six times the leaves, and took one block from 5.8 s to 3.5 s.
It also showed how the market can go wrong: it named a span by its first job, so a leaf and a span shared a name, and it paid two premiums for one job and overdrew an escrow.

This entry is about what a span is to the market. Choosing spans is the scheduler's job.

## What was chosen

- **A lease stays in the contest of its top,** with a height and a count of slots. Alarms, attempts, arrivals, making good and the slash rule did not change at all.
  "Some job of the lease is unproved" is the same as "its top is unproved", since every job under a proved one is proved.
- **A covered job is one flag.** Its proof is that of its lowest ancestor that has one. To copy the proof into each would have cost 62 pages, each with its checksum, for a span of 32 leaves.
- **Money is summed over jobs, and never stored for each.** A win pays the offer's reward, less that of the jobs which are proved already. So a premium goes only with a new job.
- **Finding the leases on a job** walks up at most `max_span_height` ancestors, and none while the batch has no open span.

## The decisions, and what lost

### The bond

A staller must lose what its jobs would have. Until now no bond was above half the minimum stake, and the audit of 0.3.0 calls any larger slash unfounded.

| option | |
|---|---|
| The sum, cut to half the minimum stake | 32 leaves of 20 s have bonds of 1,830,000, and would stall for 500,000 |
| No span whose sum is larger | Built, and landed. It allowed 32 leaves of 5.4 s, but only 2 of OpenVM's, whose bonds are at their cap, however rich the prover |
| The sum, if the free stake covers it | A span locks 3 to 6 times as much for each slot. With the minimum stake and leaves of 4 s, a farm of 64 slots would fill 32, where single jobs fill all |
| **The sum, if it leaves a single job's bond for each other free slot** | Spans never idle a slot, and grow with the stake. The old audit is kept off a network that has spans |

A bond above half the minimum stake must also leave half of the stake free. That is all that a daemon risks by default, so it would decline the span, and its record would pay.

### A forgery

It costs ten times the summed bond, and at least the minimum stake. The sum of its jobs' slashes would have that floor 63 times. That was not taken: a slash cannot exceed the stake, and a forger
chooses its stake, so only the locked bonds deter it. The higher floor would fall on large honest farms with a faulty card. So for a rich forger one span is cheaper than 63 forgeries, and dearer than one.

### Running out of time

A late give-back for lack of time costs the bond only if the winner was quick. A span's jobs may have 63 winners.

| option | |
|---|---|
| Judge by the top's winner | That is one quick merge, so an honest span with one hard leaf is slashed |
| Free if any winner was late | Some job of 63 is nearly always late, so stalling is free |
| Lose each quick job's bond | The honest span with one hard leaf loses 62 of 63 |
| Time the span again, with the work by which each winner was late, and slash if it fits in the lease | Built first. With jobs of three times their declared work, an honest fleet of `heavy.toml` lost 56 million: its machines differ in speed, and a span that only just fits for one does not for another |
| **The same, and slash only if that adds at most an eighth** | Noise among many winners excuses nothing, and a hard job excuses all |

One bond waits for each prover and job, and a newer give-back frees the older. With spans, a staller could have swapped a span's bond for that of its top merge. So a lower span frees no higher one.

### The handling fee

A batch burns its fee at admission, when nobody knows how many proofs it will store. The figures are for 256 leaves, 6 MB of data and proofs of 250 kB, in 32 spans and 31 merges.

| option | burnt | |
|---|--:|---|
| As before | 1,275,539 | Operators gain nothing |
| Burn for the proofs that are expected | about 212,000 | An operator with one-slot friends stores eight times what it paid for |
| Escrow it, and burn for each accepted proof | about 212,000 | It needs an entry from escrow to burnt, which the audit of 0.3.0 rejects |
| **Burn for all, and take what was not used off the next fee** | 1,275,539 once, then about 212,000 | Every byte is paid for beforehand, and the ledger has nothing new |

The price is that a rollup never gets back what its last batches saved, and that a quote's handling fee can fall before the batch comes.
Disk space is still reserved for every job at admission, since an open batch must be able to finish on machines of one slot. A span's win frees its jobs' part.

## What it costs a single job

Cachegrind counted the instructions of the market's benchmark, with 600 provers of one slot: 28.97 billion before spans, and 29.05 billion with the market's part of them.
With the scheduler's part, the prepaid fee and the work scale it is 31.17 billion, and nearly all the rise is in the scheduler and its maps. Timings on that machine varied by more.

## Wrong guesses

- **The scheduler and the market count a job's leases alike.** The scheduler counts a lease against its row, and the market against every job that it contains. Once rivals had proved two leaves
  under a stalled span, the scheduler proposed their merge, and the market refused. Thirty stories passed, and the test of random overlaps found it on its first run.
- **So the market can count rows too.** Then the seeded simulation found a merge in three live leases under `duplicate`, which promises two. Now such a merge waits, tick by tick.
- **An unclaimed span can stay open after a rival proves one of its jobs,** since the reward falls. But then a lease begins on acknowledged work. A win now cancels such offers.
- **The first format's default can serve a new rule.** Spans must be on in a new network and off in an old one, with one id and no new key, which old clients refuse. So the file's format decides.

## Left open

- An objection names its leaf by the digest of its inputs. Where two leaves of a row have the same, it falls on the first, and is overruled when that is proved.
- An objection frees the bond of a whole span, and counts once towards its prover's suspension, where sixteen single jobs would count sixteen times. If the lease is overdue it is still a miss.

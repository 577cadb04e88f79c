# Every rule of the scheduler, at release 0.4.0

[The manual](../docs/scheduler.md) has the main rules. These are the same five questions with their rare cases. [An earlier entry](scheduler.md) has what each rule gains.

## 1. How long will this job take on that machine?

```text
expected = overhead + declared work × correction × pace
due      = expected × (1 + 1.3 d + 5 d²) + network margin
expiry   = 2 × due + lease_allowance
```

A span's declared work is its time on its slots, longest job first, and a margin for the slowest slot. Where jobs can count on spans, a critical path has the overhead once for each [tier](../docs/scheduler.md#5-which-other-jobs-go-with-it).

*Pace* is a machine's time over the reference prover's, as a moving mean of 24 proofs. `d` is the relative mean
deviation of proving times, and the overhead is twice the mean claim delay. *Correction* is 1 unless a rollup's
declared work is wrong by over 25%. It is learnt from winning proofs only, and is at most 4, since proofs that are held back
look like hard jobs. A rollup can lower a pace only after 24 of its jobs have been compared with
machines of known pace. An unmeasured machine is due by other machines' first proofs, and expires after 10 × due.
A program's declared work is only a budget, so no lease of its jobs is shorter than an unmeasured machine's.
Under `timeout` and `duplicate`, that floor is at most half the time that the job has to spare, until its batch is late.
Before any proof, a lease is due by its declared work, times 1 + log2 of the leaves that are out, up to 8. While three provers or fewer hold a batch,
each job's first lease gets no such factor.
Slow first proofs lengthen that to at most 4 times what the declared work gives, or to 2 × due if that is more. In a fleet whose best machines
have proved to be over 4 times slower than declared, their pace takes the place of the 4.
A first proof counts as, and is expected to take, at most 16 times the quickest one, or the declared work. Each lease of a job that expires, or is given back for lack of time,
adds half to its next, up to 16 × due. If a [panel](../docs/leases.md#jobs-that-nobody-can-prove) runs out of that too, the members of the next get *overtime*: 64 times as long, up to the
rollup's window. Under `timeout` and `duplicate` a give-back for lack of time counts twice, and a panel's longest leases run side by side.

A rollup's overtime holds an equal share of the fleet, or else what the other rollups leave. All of it may pass half of the fleet by one slot.
Beyond that a rollup gets only its first slot, up to 75%. The fleet's first is always allowed.

A lease of a program's job is a newcomer's, unless the machine's merges show that less is enough. It then has five times as long as their pace needs, and at least the declared work. Without races the job waits for it for at most half of its time to spare, and is then offered again.

## 2. Does the job want another machine?

A job whose lease is overdue or silent gets another at once. In a window of under 100 s, so does a job whose offer has had no claim or renewal
for 0.35 s longer than claims take, and for 2% of the window. The first valid proof wins. Otherwise:

```text
target    = start of the leaves + 1.04 × critical path + the time to detect one stall
last call = target − (time of this job + time of the merges above it)
```

From its last call a job is *raced*: it gets copies until the chance that all miss is below 0.2%, up to 3, and more
if it is still behind or keeps failing. Every job on a slow machine gets one fast copy before any gets a second. Races may waste 4.9% of the winning work. A span that loses counts as the slots that it held. Beyond that budget, targets move
later, but not past 85% of the window. That is *hurry*. With *thrift* the target is at 85% of the window, and a job
takes any machine that has time for it, so slow machines earn. Hurry buys races, and no priority.

Each job of a span's row is raced as the whole span is. A batch that goes in spans has its target later by the time that they add, and its stall is a span's.

Each rollup also has an *allowance* for races: 15% of its declared work, less what it has understated. Beyond that a job is raced
only if somebody has let it down, or to save its deadline.

A copy's proof needs the same links, disks and checkers as the proof that it races. So a job is not raced for 12 s once a majority has
received its proof. If a proof takes longer to move at 20 MB/s than to make, its job is not raced until the lease expires or falls silent, as far as the batch has time to spare.

Offers are *scarce* while the coordinators' pace holds back over 2 s of waiting jobs. A copy would then take the offer of a job that has none. So a first lease that starts
then, on a measured machine, runs alone until 5 s after it is due, or twice its due time if that is sooner. Silent leases are still replaced, and a tight batch, or a window of under twice the critical path, keeps its races.

After an outage of the coordinators, provers come back up to 2 s apart. So a lease that was on time when the outage began is not raced
for three steps of the lease clock, which is 3 s. That ends a tenth of its window after its expected end. One that was already overdue or silent gets no such time.

A job whose proof has a majority's [arrivals](../docs/leases.md#arrivals) is not raced while that proof waits for its check. The wait ends when verdicts stop for 2 s, when a proof that came
2 s later has its verdict, when the arrivals are withdrawn, or at the lease's expiry. The proof may be junk, so the job is also raced if only a copy could still save the deadline.

Beyond the allowance, a job *seems hard* once two of its leases have outlasted their time without going silent. It then gets one lease
of 8 × due, from a prover drawn by head, and no copy while that runs. This holds while ordinary machines could still finish the batch by 40% of its window, and only while the fleet seems sound:
some rollup has at most a quarter of its leases go overdue. For a rollup that is alone, it is enough that few such jobs turned out to be stalls.
Once three quarters of a rollup's latest such jobs were proved in the usual time, the others get copies like any job.

## 3. Which rollup goes first?

```text
capacity   = the sum of 1 / score over all slots
standing   = 1.25 × its mean use over 15 minutes, up to 31.7% of the capacity
fair share = an equal part of the capacity; among seven names or more, see below
need(x)    = work left / (time until x of the window − critical path − one stall)
```

A rollup whose `need(75%)` is above both its fair share and what it holds goes first, and next one whose `need(40%)`
is. Among equals, the one that holds least for its share goes first. So a rollup with slack *lends* its share, for
merges as for leaves, until half of its backlog limit is open. A rollup borrows at most the shares of rollups with
longer windows, and nothing if it would be late even with the loan, as when its window has no room for its path and a likely stall.
Among rollups with time to spare, one that understates its work goes last.

While a backend's checks are booked for over a second ahead, they are shared instead of the machines. Among the first 32 rollups in turn, the one whose offers
have booked the least declared checking time goes first, as in fair queueing. Coordinators also let each rollup's checks pass the others' backlogs.

A [tight batch](../docs/real-time.md) that is not yet late passes such a queue, and one for offers or lines. All of them together may do so with a quarter of the coordinators' rate. Beyond that they take turns.

Names are cheap, and *standing* is what cannot be bought at once. It grows only into capacity that no other rollup has booked, up to
95% in all. It fades if the rollup's backlog outgrows its share, or is over three quarters of its limit and at least four batches. It holds no machine idle, and does not fall while the rollup has a queue.

Among seven names or more, the capacity is divided in three steps:

1. A rollup that an equal share keeps in time gets all that it needs of that share. What small rollups leave raises the equal share.
2. Standings come next. Where they exceed an equal share, they shrink to fit.
3. What is left is divided equally.

A rollup is left out of the first step if its latest batch needs more than an equal share: by itself, or behind earlier ones that
would hold it up for a quarter of its window even on that share. So is one that sends faster than that share and keeps filling its backlog.
Batches that come within one critical path are one burst, and do not count as sending faster.

Jobs are not preempted, so long jobs leave *room* for the rollups that cannot wait for them to end: their mean usage,
and headroom for one batch. Headroom is at most 25% of the capacity, and is kept for at most 30 times as long as that
batch would use it. A rollup that cannot wait itself leaves others no more than their fair shares, and leaves headroom only
if its jobs are four times what they can outwait. Headroom is rounded to the nearest slot, but never to none.
`coppice prover status` shows a machine that is idle for room, or for the reserve below, as `kept_free`.

A tight batch needs whole servers, so some are on *standby*: 2.4 slots for each leaf of each such rollup's latest batch, besides those that earlier leases still hold there, and at most an eighth of the fleet.
Other batches get them only if their rollup is narrow. Servers of up to 1.25 times the usual pace take turns of 30 s, by lot where they are idle, and one relieves another only once it is wholly idle.
Headroom and standby last for 30 times the rollup's proved work over its need. A new batch takes over what is left, for at most its window, and for less if it needs more.

A rollup's *reach* is the machines that are [willing](../docs/scheduler.md#who-may-take-a-job) to take its jobs, less those whose objection was overruled lately. If that is less than the fleet, the rollup goes by the pace of its reach,
lends only while its share of that reach is enough, and has its room there too. The 16 such rollups that use most have room of their own.

Very long jobs also leave a *reserve* for rollups that have had no batch lately. A job that takes over 30 s, and over half of
a shorter window that is registered, leaves what the open batches can spare: from 10% to 25% of the capacity. A job of
over 10 minutes leaves up to 25% even if no such window is registered yet. Jobs of up to 10 minutes leave only what can be spared,
unless their rollup would be late even with the whole fleet. Slots that hold short jobs count as part of the reserve.

Proof systems that run on the same machines are *neighbours*. The one with the fewest leases gets a free slot first. On those machines, long jobs also leave
a neighbour's rollups their room and their reserve, and overtime counts for both. That room is at most an equal part for each system that has had a batch lately.

The first 32 rollups in turn are asked for every free slot. If they want none, the rest are, 96 in a command, each about every 250 ms.
Among seven or more, a rollup that has declined is asked again only when time passes, a better machine is idle, or it has another job.

## 4. Which machine gets the job?

```text
score = pace × (1 + 6 (m − 0.35) m / (1 − m))      for a miss rate m above 0.35, and otherwise pace
```

The oldest batch goes first, and in it the job with the longest path to the root. It gets the idle machine with the
lowest score, unless faster machines that may take it will come free and finish the queue in 85% of that machine's time.

A machine is *slow* if it takes 2.5 times as long as those that have most of the fleet's capacity. It is *too slow* for a job
if, by the time it is due, a fresh start would end after 85% of the window. A job waits for any faster machine rather than take one
that is too slow, and if its machine turns out to be one, it gets a fast copy at once. Except:

| job | machine |
|---|---|
| a merge or crown of [a tight batch](../docs/real-time.md#notices) | the one that had its leftmost child, and so its notice, if that has the free slots |
| a batch's first merges, one for 8 leaves | one that is owed a *trial*: it is new, or has long been idle. The deadline must leave time for the trial to fail |
| a job that finds only slow machines idle | on trial, one that was fast before its misses, or a new one if the job has to wait anyway. While jobs queue, such a server has trials on a quarter of its slots, as long as they go well |
| a job that the trusted machines would make late | a far faster one, whatever its misses, for its first three leases |
| a job that has failed three times, or seems hard | that of a prover drawn by head, whatever its score, if it has few misses and time for the job |
| a merge with slack | a random one of about the usual pace |
| a second offer | the best of another prover, unless that is 2.5 times slower |
| a third or later offer | the best of a random sample, so that no prover can count on holding every copy |

Leases that fail together count as one miss, until that is a habit. A job that is claimed and given back counts as a second miss
if another machine then proves it on time.

## 5. Which other jobs go with it?

A *server* is a machine with several slots and the capability `spans`. The offer of one job is *widened* into a [span](../docs/leases.md) around it, perhaps on another server
that is up to 1.5 times slower and has more free slots. A span's row has at most two jobs for each slot of its machine. A fleet without servers gets single jobs. So does a batch whose leaves take over 30 s, where servers have under half of the slots.

**Tiers.** The tree is cut for the fleet's usual server. With 8 slots the lowest tier has subtrees of 16 leaves, or 8 in a tight batch, and each higher tier has crowns with rows of 8 merges.
No span ends in the middle of a tier that it did not start in.

**The price.** Of the spans whose rows are waiting, on each number of slots, the cheapest wins:

```text
price = (delay + 10 × excess) / critical path + (1.5 × crowding × slots + 2 / √jobs) / 2^level of the row
```

| term | meaning |
|---|---|
| delay | by how much the span lengthens the batch's critical path, from when its last leaves can start. A batch that has waited longer, or a thrifty one, divides by its age, or by 40% of its window |
| excess | by how much a hurried batch is then slower than with single jobs, its likely stall included |
| crowding | the fleet's busy capacity over its free capacity, at most 4. The batch's own queue counts as busy. A tight batch counts none |
| slots | the time for which the span holds slots, over that of the same jobs leased singly |
| jobs | how many its one proof covers. That term counts 16 times while offers are scarce, and down to a quarter where a leaf takes over 12 times the overhead |

So a batch spends on a second wave of leaves about what it saves in round trips. Where merges take many round trips, spans save little time and idle many slots, and a busy fleet proves hurried batches mostly job by job. It always does so if a merge takes over 8 times the overhead, and the batch will probably have a stall.

**Limits.** The batch must be in time if the span is lost, and if it is lost twice where it is slower than single jobs. Where even a single job's loss would make it late, a span may be no slower than single jobs.
A span counts as the slots that it holds, for as long as it holds them, in shares, room and the reserve. It takes no more than an equal part of the fleet for each rollup that is waiting.

**Gathering.** A leaf waits for the witnesses of its row, for at most 1.5 times a leaf's time and an eighth of the window, or for half its batch's age if that is more. A tight batch's leaf waits for at most the window, and so does a merge for the rest of its crown's row. [The reasons](slow-witnesses.md).
Neither waits unless servers have half the fleet's slots, have taken the batch's leaves in spans, and a merge takes at most 8 times the overhead.

**Dealing.** A subtree is *dealt* to machines that are smaller than the usual server, leaf by leaf, once enough of their slots are idle that rank before the server which would get it. That is one for each leaf,
or a sixteenth of their slots if that is less. One crown then merges it. While batches queue, servers take what is left of that subtree last. Nothing is dealt in a tight batch, or while offers are scarce.

**Gaps.** A server has a *gap* if fewer than 4 of its slots are free, and fewer than are busy. While batches queue, one with 8 jobs waiting at one level takes no gap, so gaps close up again.
That holds where the fleet frees a server's worth of slots within the overhead, and not for a tight batch or a narrow reach.

**[Rows](rows.md).** A fleet is *large* if it can prove 128 of the batch's leaves within the overhead. It is then *crowded* while batches queue, or while over two thirds of it are busy and several rollups are active.
A smaller one is crowded while batches queue, and the rollup's waiting jobs, times the rollups that wait, are more than its slots. None of this is for a tight batch, a narrow reach, or jobs that cannot count on spans.

- Among the shapes of at most four waves and a quarter of the window, the tallest wins, whatever its price. It gets the fewest slots if over half of the fleet is busy, unless it is a copy. It leaves the room that as many single jobs would.
  While its rollup has several batches waiting, it need only be in time if it is not lost.
- With 4 jobs waiting at one level, none goes to a machine without spans, and with 8 none takes a gap. That holds for copies too, but only where gaps are waited out, and not once a prover has objected to the rollup.
- A subtree is dealt only to machines without spans, which may be 1.5 times slower than the server. The rest of it goes next, to any of up to twice the usual pace. One that is cut short needs twice as many idle as a whole tier.

**Failure.** A span that lapses, stalls or is forged is replaced by spans. Its jobs go alone once two leases have failed (four in a tight batch, and unless they are nearly all overhead), one has expired, or a prover has objected or given the span back. Before a fleet's first proof, jobs of over 30 s go alone or as a whole tree, and a span of over 30 s is overdue when a single job would be. A span's miss counts as two in a row.
Trials take single merges. For them every fourth batch keeps its root out of its span, and every sixteenth tight batch gives up its crown, if a machine is owed one.

## What one command does

The log waits for each command. So a command does a bounded part of what is due, and the next commands do the rest.

| work | bound |
|---|---|
| Offers | 512 |
| Jobs reviewed for their alarms | 512 in each proof system, and twice that in a reading of the clock |
| Needs, every 250 ms | every rollup with up to 8 batches. Longer backlogs take turns, about 256 batches at a time |

Leases that lapse or expire are never put off, since money depends on the moment. `coppice bench market` measures the result.

## The main formulas

[The scheduler's page](../docs/scheduler.md) has these in words.

| term | meaning |
|---|---|
| overhead | twice the mean delay of a claim |
| declared work | the job's. A span's is its time on its slots, with a margin for the slowest |
| correction | 1, unless the rollup's declared work is wrong by over 25%. It is learnt from winning proofs, and is at most 4 |
| pace | the machine's time over the reference prover's, as a moving mean of 24 proofs. Lower is faster |
| `d` | the relative mean deviation of proving times |

An unmeasured machine is due by other machines' first proofs, and expires after 10 × due. A program's declared work is only a budget, so its jobs get leases as long as an unmeasured machine's, unless the machine's merges show that less is enough.
Without races, such a job waits for its lease for at most half of its time to spare.

Each lease that runs out of time adds half to the job's next, up to 16 × due. Beyond that, [a panel](../docs/leases.md#jobs-that-nobody-can-prove) gets overtime: 64 times as long, up to the window.

A copy does not always help. These jobs are raced later, or not at all:

| the job | because |
|---|---|
| A majority has [received its proof](../docs/leases.md#arrivals), or that takes longer to move than to make | a copy needs the same links, disks and checkers |
| It began while offers are *scarce*: the coordinators' pace holds back over 2 s of waiting jobs | a copy would take the offer of a job that has none |
| It was on time when an outage of the coordinators began | its prover needs up to 3 s to return |
| Its rollup has used its *allowance* for races: 15% of its declared work, less what it has understated | the job may just be hard. It is still raced if somebody has let it down, or to save its deadline |

```text
capacity   = the sum of 1 / score over all slots
fair share = an equal part of the capacity
need(x)    = work left / (time until x of the window − critical path − one stall)
```

A rollup whose `need(75%)` is above both its fair share and what it holds goes first, and next one whose `need(40%)` is. Among equals, the one that holds least for its share goes first.

So a rollup with slack *lends* its share, until half of its backlog limit is open. A rollup borrows at most the shares of those with longer windows, and nothing if it would be late even so.
When the coordinators' checks or lines are the bottleneck, those are shared instead of the machines. A [tight batch](../docs/real-time.md) passes that queue, with up to a quarter of their rate.

**Standing.** Names are cheap, so a flood could shrink every share. A rollup's *standing* cannot be bought at once: it is 1.25 times its mean use over 15 minutes, up to 31.7% of the capacity. Among seven names or more, the capacity is divided in three steps:

1. A rollup that an equal share keeps in time gets all that it needs of that share.
2. Standings come next. Where they exceed an equal share, they shrink to fit.
3. What is left is divided equally.

A rollup that only part of the fleet is [willing](../docs/scheduler.md#who-may-take-a-job) to serve is judged by that part, its *reach*. Proof systems that share machines leave each other room too.

```text
score = pace × (1 + 6 (m − 0.35) m / (1 − m))      for a miss rate m above 0.35, and otherwise pace
```

The oldest batch goes first, and in it the job with the longest path to the root. That gets the idle machine with the lowest score. It waits instead if faster machines will finish the queue in 85% of that machine's time, or if the idle one is too slow for its deadline.

The main exceptions:

| job | machine |
|---|---|
| a batch's first merges, one for 8 leaves | one that is owed a *trial*, being new or long idle, and the longest owed first. The deadline must leave time for the trial to fail |
| a merge or crown of [a tight batch](../docs/real-time.md#notices) | the one that had its leftmost child |
| a merge with slack | a random one of about the usual pace |
| a second offer | the best of another prover, unless that is 2.5 times slower |
| a third or later offer | the best of a random sample, so that no prover can count on holding every copy |
| a job that has failed three times, or seems hard | that of a prover drawn by head, if it has few misses and time for the job |

A *server* is a machine with several slots and the capability `spans`. The offer of one job is widened into a [span](../docs/leases.md#spans) around it, whose row has at most two jobs for each slot. A fleet without servers gets single jobs.

The tree is cut into *tiers* for the fleet's usual server. With 8 slots, the lowest has subtrees of 16 leaves, or 8 in a tight batch. Each higher one has crowns with rows of 8 merges.

A span saves round trips and stored proofs, but its slots idle during its merges, and a stall costs more. Of the spans whose rows are waiting, the cheapest wins:

```text
price = (delay + 10 × excess) / critical path + (1.5 × crowding × slots + 2 / √jobs) / 2^level of the row
```

| term | meaning |
|---|---|
| delay | by how much the span lengthens the batch's critical path |
| excess | by how much a hurried batch is then slower than with single jobs, its likely stall included |
| crowding | the fleet's busy capacity over its free capacity, at most 4 |
| slots | the time for which the span holds slots, over that of the same jobs leased singly |
| jobs | how many its one proof covers |

- **Deadlines come first.** The batch must be in time if the span is lost. Where even a single job's loss would make it late, a span may be no slower than single jobs.
- **A row is gathered.** Where servers have half the fleet's slots, a leaf waits briefly for the witnesses of its row, and a merge for the rest of its crown's row.
- **Small provers get work.** Once enough of them are idle, a subtree is *dealt* to them leaf by leaf, and one crown merges it. Nothing is dealt in a tight batch, or while offers are scarce.
- **A span that fails is replaced by spans.** Its jobs go alone once two leases have failed (four in a tight batch), one has expired, or a prover has objected or given it back.

A span counts as the slots that it holds, in shares, room and the reserve.

| if | that ends, by the default rules |
|---|---|
| its prover has objected that a leaf's inputs are invalid | after 85 minutes |
| it has objected to a leaf for another cause | when it restarts, or after 20 s. Each earlier report on that leaf doubles the wait, up to 85 minutes |
| another account has proved a leaf to which its prover objected | after one lease's length, which each repeat doubles, up to 128 times |

An objection also ends when its leaf is proved or its batch is abandoned. One machine's first failure starts no panel, unless it calls the inputs invalid.

```text
time = wait + critical path × slowdown × 1.06
wait = (work up to the batch's last leaf − what can start at once) / the rollup's capacity
```

*Slowdown* is the mean, plus the mean deviation, of time over critical path in the rollup's latest 12 batches.
[A quote](../docs/api.md#quotes) is an estimate, and changes no decision.

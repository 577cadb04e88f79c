# How a daemon runs a span

## The problem

The daemon knew one job for each lease. Its `Job` held the offer, the inputs, the execution and the timing, and the risk policy judged whole offers.
A span has up to 63 jobs under one bond. The prototype showed what goes wrong if they are simply run in turn: with 3% of jobs stalling, and each able to stall its
span, a block took 7.9 s in place of 3.8 s in the simulator, and 52% of the work was lost.

## One path

`Job` is now one leaf or merge, with the way to its inputs. `HeldSpan` is what the session holds for a lease: its row, its finished proofs and its execution.
A single job is a span whose row is its top, and takes the same code. The device gives a turn to each job, so its retries, restarts and limits on slots needed no change.

| option | why not, or why |
|---|---|
| Give the executor the whole span | Each executor would schedule for itself: the stock one, the lab's and a dozen in tests. The lab would not test the daemon's retries |
| Make up an `Assignment` for each job | Nothing would have had to change, but `lease.job` would have lied, and a notice's later offer would have had to reach every copy |
| **Give the executor one job at a time, with `prove_span` as a hook** | Only the lab overrides the hook, to draw one conduct for each lease |

A proof is checked once, when it is made, and that gives the id which its parent's task needs. Checking both children again before each merge, as for proofs from the network,
would be three checks for each merge in place of one, of bytes that have not left the process. Inner proofs are not hashed either.

The terms do not say what tree a span is in. The daemon takes the tree that ends with the span's row, in which the span has the same jobs. A test compares the two for every span of every tree of up to 40 leaves.
An offer that fits no tree is declined, and its gateway left. A *lease* that fits none is given back: the market refuses that for its false terms, which the daemon already knew how to handle.

## A stuck job

| option | what it costs |
|---|---|
| Wait for the lease's end, as for a single job | The span is raced whole: the figures above |
| Stop the job after a time, and start it again | A job that is only slow loses its work each time. An operator can understate one leaf |
| **Start a twin on a free slot of the span, and take the first proof** | Only slots that the lease holds anyway |

A job gets its twin after twice the time that the span's slowest finished job explains, and at least 200 ms. The span's own jobs are the measure, since they ran on this machine just now, under this load.
If stuck jobs fill every slot, the oldest is stopped after its share of the lease. Each further try has twice the time. A wait for the device or for inputs does not count, and time is counted in ticks, so a paused machine starts no twins.

In the unit test, four leaves and three merges of 1 s on four slots take 3 s, and under 5.5 s with any one job hung for good.

## What it costs

In `coppice bench --slots 8`, all the provers and operators together took 216 µs of CPU a job, against the coordinators' 513 µs. The daemon's own functions were 1.3% of all samples.
Waking threads was about 5%, in all processes, so a job keeps its own blocking thread. That is one run of 8 s under `perf`, in the dev profile, on an overloaded machine.

## Cheating

In a drill of 40 s with 30 forging servers, the lab delivered spans that skipped a job (8), swapped two (4), had one made with too little work (4) or stated false children (4).
All were slashed as forgeries, but for two whose leases a rival's win cancelled. With Plonky2, three short drills drew each of the four kinds, and every forgery that they delivered was slashed.

## What else a span changed

- **A covered job has no winner among its attempts.** The daemon learnt that a job which it had given back needed a proof by finding `won` there. Under a rival's span it would have waited for its last
  chance, and had one try. We saw this only by reading. `OpenLease.is_proved` now says so, and the search through earlier attempts is gone.
- **Strikes and limits on memory are against the job that failed,** and not its span. A span's `work` is its time on its slots, which says nothing of what fits in memory.
- **Speed is learnt from the jobs' own times,** summed and scaled to the span's work. The span's wall time would count downloads, since its first leaves start before its last have come.
- **Downloads follow the slots.** A job's inputs are fetched when those of the job one round earlier have come. All at once, every leaf would start only when the whole row had.
- **The stock limit on risk is half the stake, and that is a promise.** It cannot stretch for a span. So the market offers no span that would pass it, and `prover init` stakes for two leaves and their merges on each slot.

## Not done

- Finished proofs are not kept on disk. After a restart the span begins again, which the time to make good allows for.
- A span's leaves are all executed before any is proved, since the claim waits for that.
- A span that is given back is offered as single jobs, and the same daemon proves them again from the start.

## Wrong guesses

- The first test of a failure inside a span saw no failure. The job took long to fail, so its twin had proved it by then.

## What a prover sees

As of release 0.4.0.

- A job that takes twice as long as the others explain is started again on a free slot, and the first proof counts.
- If one job fails for good, the span is given back, and its jobs are offered singly. The finished proofs are kept for making good. A restart loses them.
- The row's inputs stay in memory until the lease ends: 256 MiB for each slot at most. An offer that would pass that waits.
- The log and `coppice prover status` give each span's size. `coppice_prover_jobs_won` counts jobs, and `coppice_prover_leases` leases.

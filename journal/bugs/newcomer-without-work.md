# Two more ways in which a new prover got no work

**How it showed.** On seed 83006 of the outside check, a prover announced itself and was told of no offer for over a minute.
That run's record is lost. Reading found two causes, and a test of the market shows each. The first fits that run, whose provers set no conditions.

**Cause.** While machines are idle, a new prover gets work mostly through a trial.

1. A fault of its coordinator can hide its first offer: a client waits 2.5 s for a silent stream, and an offer lapses after 2 s. The scheduler took the overdue offer
   as a sign that the machine was four times slower than the time that it had had. The next trial then came after up to an hour.
2. Each trial went to the machine that had been owed one for longest, or to nobody if that machine was barred from the batch. An idle machine that refuses
   the busy rollups stayed first in line, so all trials stopped.

**Fix.** A new machine's first unclaimed offer still counts as a miss, but says nothing of its pace. So the machine is still owed its trial.
If the first machine in line is barred, the trial goes to the one that has waited longest among 32 drawn by lot.

**Cost.** A name that never claims gets one more offer. While a barred machine is first in line, trials are only roughly in order.

**Wrong guesses.** A price floor seemed to block trials too, but a machine whose floor excludes every batch has no slots.
The queue for trials seemed too long, but on seeds 84001 and 84002 the median wait for a first offer was under 1 s, and the longest was 20 s.

**Test.** `crates/market/tests/market/newcomers.rs`.

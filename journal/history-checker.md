# The checker folds a history into stories, and forgets the settled ones

**The problem.** The report and the checker may know only what clients sent and got back. A
28-hour simulation has 5.15 million jobs and about eight observations of each. A drill's come from
hundreds of processes, so a reward is often read in the ledger before its prover hears of it, or an
hour after.

**The options.**

| option | memory | trouble |
|---|---|---|
| Keep the history, and search it for a linearization | gigabytes | Exponential in what is concurrent, and needless: the system already numbers its ledger entries, events and attempts |
| A state machine for each promise, stepped by each observation | open work | Each has to cope with every order of arrival, and each keeps its own copy of every lease |
| **Fold observations into one story for each job, and judge it when it has settled** | open work | A story must not be closed too early |

With the third, a promise is a plain function of a finished story, and most fit on one screen. A
story closes when the job is paid, the ledger agrees with every prover about how its lease ended,
and 20 s have passed in silence. One bit a job remembers that it closed, so a second reward or a new
lease an hour later still shows. If the ledger is read only at the end, nothing closes until then:
that costs memory and changes no finding. `coppice sim scenarios/stragglers.toml --duration 28h`
peaks at 57 MB, market included. What does grow is four bytes a ledger entry, to catch one that
changes between readings, and about a kilobyte a batch.

**Only what is certain counts.** A checker that cries wolf gets ignored.

- One thing precedes another only if it was answered before the other was sent. So a job is
  *redone* if a claim *sent* after the acknowledgement is granted. Seeing an offer late proves
  nothing, as it may have sat behind a partition.
- The lease clock cannot be seen from outside. The checker uses the earliest that a lease can have
  expired, and subtracts only the outages in which a majority was certainly down.
- Faults excuse slowness and never a wrong answer. Checks against an outside clock allow two real
  seconds plus the network's delay, and stand down once a majority's clocks have been moved.

Each promise is tested by taking a true history from the simulator, telling one lie in it, and
expecting that promise to name it (`crates/lab/src/checker/tests`).

**Bugs in the checker itself.**

- It called deserved slashes unfair, twice in a million jobs of `scale.toml`. A prover had vanished
  with a proof in flight, come back, proved again and been refused as late. The checker paired that
  refusal with the first proof. It now pairs it with the one that it answers (13db40f), and tests
  hold both that case and the real violation.
- It closed a story in which a prover had been told "won" and the ledger had not paid, if it had
  not seen that prover's claim. The test with two winners found it (2bbf39d).

**What it cannot see.** Under the race policy nothing outside says how many leases the policy
chose, so the report gives `most_live_leases` and sets no limit. Under `timeout` and `duplicate`,
more than one or two is a violation. Whether deadlines are met is left to `[expect]`.

# When a checker gives no answer

Abstaining was already there, and was not enough. A slash for expiry waits while a majority holds a
punctual proof, but for 10 minutes at most. After that an honest prover would have paid for the
coordinators' broken checker, and meanwhile every other slash on the network would have waited too.

## What the market is told

| option | why not |
|---|---|
| A third verdict, "unchecked", from a majority | Two say valid, two abstain and one is down: no majority says anything, and the lease expires |
| Excuse every lease while a system is reported out | Poison crashes a checker that is back in a moment. And each staller of the time goes free |
| **Each coordinator names the leases that it could not check** | |

The last is the `Checkup`, which also gives each backend's rate of checks. A network without backends
sends none. A lease with any abstention is slashed only if a majority has neither abstained nor still
holds its proof. So a minority shields nobody while the rest are up, and two abstentions with one
node down do save the bond. Such a lease stays open for 12 slash delays, in case the checkers come
back, and is then excused.

## Poison

Some proof will crash every checker. Its sender may be a staller who would rather not be slashed, or
an honest prover who has met a bug. Nobody can tell which, so slashing is out. What is left:

- **Others must not wait.** A crash does not say which call caused it. All the senders of the moment
  go to a second process, one call at a time, and the innocent are cleared there. (Now
  [no process has two senders](bugs/new-accounts-restart-checkers.md).) A sender is a
  prover and not a proof, or it would only change a byte. Each system has its own queues and threads,
  and a group waits 2 s at most for one hung check, since otherwise its report would hold the rest.
- **The sender must not gain.** It gets no more of that system's jobs while the lease is open, and its
  bond stays locked. If other proofs got verdicts meanwhile, the fault was not a general one: its
  record then suffers as for a forgery, and its next such wait is twice as long, from 2 minutes to 2
  hours. The market sees that by itself, so no coordinator is trusted to call a proof poison.

A bug, found by `a_poisoner_is_sidelined_for_twice_as_long_each_time`: when a rival won before the
poisoned lease fell due, the lease was cancelled without blame. It now stays open.

What remains is that a new account with the minimum stake can restart the main checkers once, and
dodge a slash for each slot that it has filled. Enough accounts can keep one system's checkers
restarting, until the backend's bug is fixed. That needs no new identity.

## Two systems on one network

A prover has a record, a turn for trials and its strikes in each system, and keeps them when it
stops announcing one. Job times were already kept for each rollup. But offers went to the systems in
alphabetical order, so a prover that ran two would always have served the first. Systems now take
turns by slot time, as rollups do.

With one system nothing changes. `coppice sim` gives the same figures as before for calm, stragglers,
sabotage, storm, bare-majority, overload and heavy, on seeds 1 to 10, and all 70 meet `[expect]`.
`Market::apply` ran 12.44 billion instructions before and 12.35 after, counted by callgrind over
`benches/market.rs` cut down to three fleets of 600 to 2,000 provers.

## Under load

`coppice drill` ran five coordinators, 26 provers of the example backend of which two forged, and 60
of the stand-in, in a debug build on a very busy machine. For 85 s, a script killed or froze both
checkers of one to five coordinators every 2 to 6 s: 20 faults, 17 of them on a majority, 9 of them
freezes, which take 10 s to notice.

| rollup | batches, all final | slowest | honest provers slashed |
|---|---|---|---|
| on the backend | 33 | 41.4 s | 0 |
| on the stand-in | 34 | 4.5 s | 0 |

The forgers were slashed, and no promise was broken. It was one run.

## The rules in full

As of release 0.4.0. A checker process checks for one prover at a time. Each line of a backend's standard error becomes an event in its host's log, with the target `coppice_backend::output`.

| what happens | what follows |
|---|---|
| A checker crashes, hangs, is missing or has another identity | That coordinator abstains, and says so in its log and in `coppice status`. The program is started again, with pauses of up to 10 s |
| A majority cannot check | That system's offers stop, and its batches are turned away to be sent again. Other systems go on. A proof that came in time is paid if the checkers are back within 2 minutes of its lease's expiry. If not, the lease is *excused*: unpaid, with its bond intact |
| One proof crashes every checker | The same, for that lease alone. Its prover gets no more of the system's jobs meanwhile, its record suffers as for a forgery, and each repeat doubles the wait, up to about 2 hours |
| A prover's backend crashes, hangs, fails a job or makes a bad proof | The prover sends nothing bad, and [mends it](../docs/backends.md#a-provers-device) |
| A proof crashes a checker | Only its prover's checks fail. For 30 minutes, or until that proof passes, they go to a process that is kept for such provers. Other checks use the other processes, or wait for one to start. One process is kept for provers with more good proofs than all such provers had together |
| A killed program is slow to go | Another is started beside it, up to eight. A prover first waits 5 s |
| A cancel is ignored | The program is killed, with its process group. Its other jobs start again |
| The machine runs out of memory | On Linux a backend's `oom_score_adj` is 500 above its host's, so the kernel prefers to kill the backend. That is a crash |
| The host stops | Every backend is killed, with its process group, even one that is still starting. After a SIGKILL of the host a watchdog does that, which needs `/bin/sh` |

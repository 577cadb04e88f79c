# One state machine for the lease, and making good

## The problem

An honest prover lost its bond for a pause, a reboot, a cut line or one error of its device. Two rounds of excuses each closed one case and let a staller through another.
The market asked *when* a proof came and *whose fault* the delay was, and the log cannot answer the second question.

The lease had grown to 30 fields: a phase, three optional parts and six flags. Ten files ended it, and each chose the outcome, the money and the record for itself.

## First the shape

The lease is now its `Terms`, one `State` of seven, and what the coordinators have said of it. `Lease::settle` is a pure function from a `Cause` to a `Settlement`,
and `Market::end_lease` alone applies one. `enter_state` asserts each transition. A lease of several jobs changes what `Cause::Proved` pays, and nothing else there.

| check, before any rule changed | result |
|---|---|
| The fuzzer of `752e4b5f` against both markets: 4,000 seeds, 10.5 million commands | every answer and event is equal |
| That release's state after each move of 260 seeds, migrated, against the new market's at the same move | 17,958 states, all equal, with 14 shapes of lease |

Eight of the 4,000 seeds failed the fuzzer's own referee, on both. Those that I traced were leases that are excused because a majority had lost data since the claim, which the referee did not know.

## Then the rule

| option | verdict |
|---|---|
| More excuses | Each is a new way out for a staller |
| An allowance of missed bonds, earned by rewards | It does nothing for a first lease, deletes nothing, and an operator can buy it by proving its own batches |
| No slash for an expiry | The record alone deters most attacks, but cheats would lose no stake |
| **A valid proof saves the bond for a while after the expiry** | Chosen. A staller loses its bond, or does the whole job, nearly always unpaid |

**A lease is judged twice, by the same slash rule.** Applied to the expiry, it puts the miss on the record at the very moment at which the old rules slashed. Applied to the last moment, it slashes.
So the scheduler hears what it heard before, and a doubt about the first deadline ends the lease as it did.

**A late give-back bars no proof.** A daemon can then free the job at once after a failure, and still save its bond. And a give-back is taken until the last moment,
or a daemon that woke after the expiry could not report a job that nobody can prove. That opened one hole, which is closed: a staller whose job was proved could wait for an abandon, and give back for free.

**The genesis file has the key only if it is not the default.** So every old file keeps its id, and programs of 0.3.0 can use any network that leaves it alone.
Zero gives no time at all. Without that, a test with leases of an hour could never see a slash, and one that finds no slash would prove nothing.

## Results

All are of the simulator, whose honest provers make good when they return.

| | release 0.3.0 | now |
|---|--:|--:|
| Slashes of 504 honest provers in 30 minutes, of which 200 go down every 10 minutes, and 40% are cut off for 90 s | 5.1 million | 0.39 million |
| `stragglers.toml`: median, longest, extra work | 48.7 s, 52.0 s, 5.1% | 48.7 s, 51.4 s, 5.1% |
| `storm.toml`: the same | 51.8 s, 103 s, 3.4% | 51.4 s, 101 s, 4.9% |
| `overload.toml`: late batches | 201 of 406 | 201 of 407 |

In twelve more of `scenarios/` no batch was late under either, and no median moved by a second. After a storm the returning provers make good, which is the extra work.

On seed 1 no attack by provers earned more than honest work, and none made a batch late. `fake-progress` lost 10.9 million in slashes, as before.
`withheld-root` holds each root for four minutes past its expiry, and then makes good. It loses no bond, and earns 18.5 million where honest work earns 24.3. The mean batch is still quicker than with no attacker.

## Wrong guesses

- **That the grace for congestion would be needless.** A late batch has no time to make good, and an overload is what makes batches late. Without the grace, honest proofs in a queue would be slashed just then.
  A narrower exception, only for leases that had expired at the deadline, would make withholding free in any batch that is late already. The grace stays. It also keeps those misses off the record.
- **That the timing rules for missing inputs would go.** They are now one closure in `settle.rs`, measured from the last moment. A late batch needs them as before, and daemons of 0.3.0 never make good.
- **That the scheduler would not notice.** A stalled lease now keeps its final batch for five minutes, and the scheduler counted such batches as open work. Extra work in `stragglers.toml` rose from 5.2% to 5.6%.
  It now forgets a batch once every miss is recorded.

## What it costs

A slash comes five minutes later. So long the bond is locked, the batch stays in the market's memory, and a leaf's data stays on the disks. An abandoned batch keeps its escrow for as long, and an amendment waits for it.
Provers do unpaid work to save bonds. In `late/gpus-and-cpus-thrifty.toml`, whose machines come and go within one leaf, extra work rises from 26% to 33% over 21 seeds.
For release 0.4.0 that scenario set the rule to zero. It has the shipped rule again, with which the same seeds now have 19 to 26%.
A network that an earlier release founded can lower the rule only by an amendment.

## What is left, and why

| case | now |
|---|---|
| A prover runs out of time, and the winner is quick | Closed if it finishes by the last moment. A machine that needs over twice its lease, and five minutes more, looks like a staller |
| Every holder of a valid proof fails before it has told anybody | Closed if the prover or a holder is back by the last moment. Otherwise the log is that of a stall |
| A cheat shows a valid proof to a minority after a fault | It gains nothing outside a late batch, since it has done the work, and could have made good. The log is that of a proof that reached a bare majority |
| A staller is excused after two coordinators have failed | The same doubt. To slash it would be to slash a proof that a majority had. It goes only when receipts do |
| A silent staller whose inputs were missing | Closed, unless they come back too late to make good |
| A staller gives back after inputs were missing, or pleads lack of time beside a slow accomplice | Open. Daemons of 0.3.0 send the same reports honestly, and cannot make good. A capability would not help, since a staller would not announce it |
| A staller objects to a program's leaf | Open. An operator can write a program that runs only for a friend, so no proof shows that an objection was false |
| A forger's lease ends before the verdict | A rival's win now ends no lease whose proof a majority has logged, and no offer with any receipt. That leaves about 250 ms |
| A forgery crashes the checkers, or is lost with full disks or a reboot of all | Open. No verdict exists, so there is no evidence |

**Slashing a lease that has ended was not built.** Its record is final and public, and would say `cancelled` beside a slash for forgery. A repeat of the delivery would get another answer than the first,
every loser's bytes and check would have to outlive its lease, and nothing would keep the stake within reach. Keeping the lease open for its verdict needs none of that.

## The lease's rules in full

As of release 0.4.0. [Leases](../docs/leases.md) has the outline.

A lease lasts at least 10 s and twice its prover's usual time, whatever the rollup's window, and a second more for each whole megabyte that its job moves. While stalls choke an overloaded fleet, one and a half times the usual is enough.
All these times are on [the lease clock](../docs/replication.md#two-clocks), which stands still while the coordinators are down.
In `market/lease/`, `state.rs` has the states, `settle.rs` decides what each end pays and costs, and `end.rs` applies that.

An overdue lease stays binding after a rival has won its job, or a race would excuse every staller. So does one whose proof a majority has logged, until its verdict. [Arrivals](../docs/leases.md#arrivals) decide whether a proof came in time.

A lease is *excused*, with no reward and no slash, if the fault may be the network's: a checker was down, the proof system was suspended, or no coordinator had the inputs.
Missing inputs excuse a give-back. They excuse silence only if they came back too late to make good.

| | |
|---|---|
| The last moment | The expiry, and then the lease's length again, or the rule `make_good` if that is more. The rule is five minutes. Zero gives no time at all, and is for tests |
| In a late batch | If the batch goes late while any job of the lease is unproved, the last moment is then, or the expiry if that is later. Otherwise a prover could hold a finished proof back for nothing. From 0.5.0 on, [outages since the claim are added](bugs/outage-took-the-time-to-make-good.md) |
| The job | Waits for nobody. It is raced when it is due, and offered again at the expiry |
| The record | Counts the miss as soon as it is known that no proof came before the expiry. Making good does not undo it |
| A late proof | Is checked as any other, also after the batch is final or abandoned. It is paid only if it is the job's first. It binds its prover, so the winner's is of no help |
| A give-back | Is taken until the last moment. A late one bars no proof |
| Meanwhile | The lease takes no slot. Its bond stays locked, and its inputs can be fetched |

### Spans

The market offers a higher span only if all of these hold:

- The proof system's final proof is its root's proof, and the machine has announced `spans`.
- The height is at most the rule `max_span_height`, as it was at the batch's admission. That is 5 on a new network, and 0 on one that began before release 0.4.
- Every job of the row is ready and unproved, and none of the span's jobs has been given back.
- The machine has the slots that the offer names. The lease holds them all until it ends.
- The prover's free stake covers the sum of the jobs' bonds, and then a single job on each of its other free slots. A bond of over half the minimum stake must also leave half of the prover's stake free.
  A row of 16 leaves and its merges bond 44 times what one leaf does.

| | for a span |
|---|---|
| Inputs | Those of its row, each as for a single job. If any is missing, the span is excused |
| Delivery | It names the ids of the two proofs that the top merges, under the prover's signature. Without them it is refused, and nobody is slashed |
| The check | Also requires that every inner job is the prover's own, over exactly the row's inputs. Otherwise a staller could merge its rivals' proofs. [OpenVM cannot tell](../docs/known-issues.md#wrong-answers-and-wrong-slashes) |
| A win | *Covers* each job below the top that has no proof yet. It pays the rewards of those and of the top. Leases on them end as if a rival had won |
| A rival wins one of its jobs | That proof stays, and its reward comes off the span's. An offer is cancelled. A lease goes on, with its whole bond |
| A give-back | Is of the whole span. It counts towards no panel, but no later span contains its top. So a job that nobody can prove soon stands alone |
| A late give-back | Costs the bond if the top is proved. One for lack of time does so only if its jobs' winners were in time, or so nearly that they add at most an eighth to the span |
| An objection | Names one leaf. The whole bond is safe, and the other jobs are offered again |

### Give-backs and large inputs

| the report | costs |
|---|---|
| is early: within a quarter of the time from claim to due, or an eighth of that from offer to due if that is more | no stake. It is a miss, and two if the job was claimed and another then proves it on time |
| is later | the bond, if anybody proves the job while the bond waits. That is for the window, or less if the window is long (`Rules::bond_wait`). Making good, or an abandon before that proof, saves it |
| is later, and pleads lack of time | the same, but only if the winner was quick. The job's next lease is longer |
| is an *objection*: a leaf of the rollup's own program was run, and failed | no stake, until the expiry. It is a miss only if a claimed lease is overdue. The prover is then [kept from that batch and the rollup's later ones](../docs/scheduler.md#who-may-take-a-job) for a time |

A plea of lack of time counts for `slash_delay` longer, since an election or a silent coordinator can hold it up. It counts from when a majority had it, so a slash waits one more round of the log, until a majority has said that none came.

A give-back undoes no forgery. Unless a majority has just signed that it is checking no proof of the lease, the job goes on, but the bond stays locked for `slash_delay`, or while arrivals for a proof last.
An offer that is unclaimed, or whose claim was declined, is shown as lapsed for as long, and locks nothing.

1. The prover *renews* the offer, once. It states a time: up to a second for each 8 kB of inputs, and at most the lease's length times the number of the job's offers so far. That risks no bond, and the job still goes to a second machine when it is due.
2. The prover fetches the inputs, and checks their digest.
3. The claim states that digest, and any *extra time* for a second download: up to a second for each 8 kB of inputs and program. That delays only the slash, and not the next offer.

### How many leases a job has

An offer goes to one machine, so claims do not compete. A job has at most 18 live offers and leases under the policy `race`, 2 under `duplicate` and 1 under `timeout` (`Policy::most_live_leases`). A span counts for each of its jobs.

- A lease that has had [the time that its job can wait](../docs/scheduler.md) is no longer live, though it has not expired.
- Once a job's leases have grown as long as they can, it may have 18 under any policy.
- A renewed offer has no bond, so once it is due it keeps the job from nobody. Any policy may then have 18 offers, and its leases go to those who claim first. If all 18 are overdue, a renewed one lapses to make room.

### Panels

A prover that calls a job unprovable may be lying. So the market offers that job to a *panel* (`market/panel/`): 16 provers drawn by stake, 16 drawn by head, and two more for each that stays silent. One honest member proves a sound job.
A prover does not count if no machine that it has run for ten minutes may take the batch.

| when | the batch is shown as *failing* once |
|---|---|
| before the deadline | every member has had the job, and given it back. One that is busy, stopped or cut off holds the verdict back, and the batch is listed as at risk |
| in the second half of the window: its last minute at least, and its last ten at most | the same, but a member that claimed the job and let the lease expire is outvoted |
| from the deadline on | the silent are outvoted: by 16 and 16, or by most provers if there are fewer. If the panel was drawn for a batch that was already late, they first get half a window, within those bounds |

After any report that speaks only for its machine, such as lack of memory, the panel is a *search*: every machine of every prover must have had the job.
A give-back that names no cause does not count if its daemon is stopping, or has restarted since the offer.

A slow job looks like an endless one, so running out of time counts only on a lease as long as the window. If a panel runs out of time, a new one gets *overtime*: longer leases, up to the window.

A failing job is still offered: as fast as any other until its deadline, and with exponential backoff afterwards. Only the operator can abandon its batch.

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
That scenario bounds the scheduler's waste, so it now sets the rule to zero, and keeps its limit.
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

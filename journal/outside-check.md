# A check from outside

**Problem.** The lab's checker was written beside the code, and speaks through the same SDK. A
misunderstanding that they share would pass. So a second, separately written checker was made from
the README, `docs/` and `proto/` alone: Python with `grpcio`, `eth-account` and `blake3`, against
the release binary. It is not in this repository, so that it is not adjusted along with the code.
Its list of promises became [the guarantees](../docs/guarantees.md).

## What was recorded

Five coordinators over TLS on loopback, and eight prover daemons, of which one is killed. Every
call of the checker's own clients is recorded, with its times, its node and its answer.

- Three rollups: full trees, small ones, and one with a 2 s window and a backlog of 2. Batches and
  transfers are sent twice at once, raced by other content under the same number, given up after a
  few milliseconds, and sent again minutes later. Some are signed by the wrong key.
- Provers that stall, forge, pass off a child's proof, or never claim, and then try to unbond.
- Readers that pick a node for each call, and streams resumed elsewhere every few seconds.
- At the end, the whole ledger, every event and every final proof, from each node. Each proof is
  verified offline, and must fail once one bit of its transactions is flipped.

The faults: two nodes killed, cut off or wiped; the leader paused, stopped or rolled back; a
rolled-back node left with the two that missed what it forgot; a majority paused; all five killed
for 22 s; all killed with one wiped and one rolled back; a dead leader replaced while another node
restarts. The first run took no snapshot, so later ones have small snapshots, clocks an hour fast and
an hour slow, and a minute of random faults on two nodes at a time.

| build | faults | calls | batches (late) | rewards | transfers | slashes | violations |
|---|--:|--:|--:|--:|--:|--:|--:|
| a little before `07d0f3c` | 13 | 20,175 | 277 (7) | 5,451 | 1,188 | 27 | 0 |
| `07d0f3c` | 46 | 22,087 | 351 (7) | 7,665 | 1,412 | 25 | 0 |
| `f854b92` | 25 | 19,711 | 281 (24) | 8,071 | 1,139 | 46 | 0 |
| `f854b92` again | 40 | 21,575 | 351 (7) | 7,649 | 1,442 | 32 | 0 |
| `aa36e7a`, after the last fixes | 47 | 23,138 | 373 (7) | 8,923 | 1,545 | 29 | 0 |
| in all | 171 | 106,686 | 1,633 (52) | 37,759 | 6,726 | 159 | 0 |

The load average was 170 to 490 on 32 cores (about 20 in the last run), so no timing is judged but
deadlines. Only the 2 s window was ever missed, and only cheats were slashed. Over the 22 s outage
the lease clock moved 1.1 to 1.9 s.

**It can fail.** Each run ends by doctoring its record in 20 ways, such as a lost transfer, a job
paid twice and a stale read, and each must break the right promise. A real binary built with
`testing/mutants/stale-read.toml` gave 425 violations. It also showed a hole in the checker, since closed: a
false `nonce_gap` stopped the run instead of being judged.

**Not covered then:** power cuts, lying coordinators, floods, fairness, scale, the limit on live leases,
costly checks, and a valid proof delivered at or past the edge of its lease. The checker could not make a proof.

## What it found

No wrong answer. Three things would have misled a newcomer:

- A node that joins, or has lost its disk, logged "never founded, or lost" while it waited. Founding
  it is the one thing not to do. The message is changed.
- The API page did not say that proofs, `terms` and `verdicts` are defined only by the Rust code.
- The economics page promised a lease of twice the usual time, which a choked market shortens.

## Again, with a prover of its own and on five machines

Errands, backends, JSON, lists and a new peer transport came later, so another author listed the
promises afresh and extended the checker, again without reading the code. Every earlier check, client
and fault stayed. From [`docs/api/`](../docs/api.md) and [the backend page](../docs/backends.md) alone came
the stand-in's prover and final check, the check of a slash's verdicts and of a certificate, and a
whole backend. All agreed with the test vectors and the binary at the first try.

- **Provers that can prove,** by errand or by call. Some are prompt, some aim at moments from 3.5 s
  before expiry to 10 s after, and some are one nonce short or name another prover.
- **Two more rollups:** bursts of padded proofs with costly checks, and one on that backend. Four of
  its five checkers crash, hang or fail for about 165 s, while other faults go on.
- **Every lease of every batch** is read back, and held against the ledger, the receipts and the
  provers named in the final proof. JSON, its events and the lists are judged as gRPC's reads are.
- **On five 2-core machines,** with clients on a sixth: power cuts to one, two and all five, with
  disks wiped or rolled back; partitions in two, in three, one way, and from the clients; a pause;
  and each disk in turn held to 20 operations a second, so the leader's too.

There were 35 ways to doctor a record, and 36 at the end. The load average was 60 to 190 in the runs
on one machine. `d9f1697` is the code after the last fixes; its run on five machines also delays one
node's packets by 0.9 s.

| build | checker | machines | faults | calls | batches (late) | rewards | slashes | excused | violations |
|---|---|--:|--:|--:|--:|--:|--:|--:|---|
| about `d22111a` | old | 1 | 41 | 21,414 | 337 (10) | 8,055 | 26 | | **1**, a read without a majority |
| `d22111a` | new, a short trial | 1 | 2 | 10,883 | 171 (0) | 8,373 | 26 | 0 | **2** claims with wrong terms not refused |
| `d22111a` | new | 1 | 45 | 61,024 | 670 (21) | 29,914 | 256 | 18 | **4** reads without a majority |
| `d22111a` | new | 5 | 4 | 58,993 | 843 (3) | 27,437 | 126 | 0 | 0, but most faults were never started, so it failed for lack of coverage |
| `663ecdd` | new | 1 | 45 | 59,731 | 688 (15) | 28,568 | 179 | 21 | 0 |
| `663ecdd` | new | 5 | 17 | 63,380 | 731 (13) | 30,093 | 308 | 18 | 0 |
| `663ecdd` | old | 1 | 47 | 22,433 | 359 (6) | 7,265 | 36 | | 0 |
| `d9f1697` | old | 1 | 47 | 21,982 | 342 (4) | 7,538 | 25 | | 0, but no backlog ever filled, so it failed for lack of coverage. Not run again |
| `d9f1697` | new | 1 | 47 | 69,080 | 812 (4) | 32,268 | 141 | 23 | **2** slashes too small, by a wrong check; 0 when the same record was judged again |
| `d9f1697` | new | 5 | 18 | 68,028 | 792 (15) | 33,088 | 259 | 24 | 0 |

Two more attempts stopped before any fault, by the checker's own mistakes: it gave settings to the
example backend, and tripped over the genesis file's new comments.

**Found.**

- A node that was cut off went on answering `GetBatch` for a final batch, for the two seconds until it
  left service. The answer was right, but the guarantees make no such exception. The check was kept,
  and `5f2f420` fixed the node, with a test.
- The schema said that a claim with wrong terms is refused. Once the offer has ended it gets `not_needed`,
  which grants nothing. The comment was wrong and is changed. The new check allows that one answer, and
  only if the offer never became a lease.
- A forger's last two slashes were 999,550 and 450, where the new check wanted 1,000,000. They were the
  last of its 50,000,000, and the economics page says that a slash comes out of what is staked. So the
  check was wrong. Now a slash may be short only if it takes at least the bond and leaves nothing but
  other open leases' bonds, and a discount of one unit is a new way to doctor the record.
- A disk held to 20 operations a second stalls its node's Raft thread, for 11 s at worst, and the node
  then logs `to-Raft tx send error` up to 17 times. A leader so struck is replaced. The market's clock
  never stood for more than 1.7 s, and no answer was wrong. The cause was
  [a sync for every write](consensus-speed.md#a-slow-disk-stalled-raft), since mended.
- The example backend takes no settings, which no page said. Nor did any say how soon `/readyz` turns,
  or that standing by can last 10 s.
- One doctored record was missed once, because the doctor picked a forgery where it meant a valid proof.

**At the edge of a lease.** No valid proof sent 2.5 s or more before expiry was slashed. Two sent 0.1
to 0.2 s before were: each went to a node that was cut off or gave no answer, and was sent again too
late. One that came 0.35 s late, a second after two nodes were paused, was taken, as the grace allows.

**Still not covered:** lying coordinators, floods, fairness between rollups, scale and the breaking
point, full or damaged disks, `max_at_risk`, and whether the grace was due when it was given. Wrong
clocks and a change of members were tried on one machine only. The load is about 85 jobs a second.

## Tests that were changed after they failed

| change | finding |
|---|---|
| The membership power-cut sweep resends a failed delivery | **Weaker:** any retryable error passed. Allowing it only from a rebooting gateway showed a second cause: the change goes joint in mid-delivery, and needs a node that the test keeps proofs from. That refusal is right. (A wrong guess first blamed the rebooting leader.) Now only those two are excused |
| The one-round gate's failure is replayed, not searched for | **Weaker:** nothing checked that the steps were legal, or that the real gate stops them. Both are checked now, and it fails if the gate ignores a reboot between rounds |
| A node that stops at unknown rules need not answer | As strict. That answer was never promised, and the reason for stopping is still checked, twice |
| The rogue hints at offers too | Stricter: more hints, and the same bound |
| The daemon's tests use cleartext | As strict, as they must alter bytes on the way. `tests/cluster` runs the daemon over TLS |
| The floods moved away from `tests/cluster`, where honest provers had been slashed | **This hid a real fault:** slow coordinators shrank short leases to about a second. `37613e9` fixed it, with a test. Run side by side again, all 32 and 13 tests passed (once; load average 245). A prover starved for over 10 s would still be slashed, fairly, and fail them |

A second reader, who wrote none of the code or the tests, then went through these:

| change | finding |
|---|---|
| The sweep's two excuses (`4f78424`) | Stricter than what it replaced. An excused error must still be retryable, the proof is sent again, and the count of synced copies is untouched |
| The gate's replay (`29e4a69`) | Stricter. The old assertion stands, every step must be legal, and the last one can be refused only by the real gate's own `conclude` |
| The simulation finds a victim when none can be spared (`0b65bf1`) | As strict. Only a case that panicked in the harness differs, the random draws are the same, and the fault still strikes |
| The simulated operator names the members at each disk swap | **Kinder than the manual was.** It names all of them, after a rollback too. The manual asked for one, for an empty disk, and only if no founder was left. The manual now asks for what is simulated. No promise is checked less, but no seed now has a wiped node find later members from its genesis file alone |
| The first power-cut run passed only with `--clock-error 10ms` | **Sound, and blind for those milliseconds.** Stamps 0.3 to 1.5 ms apart say nothing on clocks 8 ms apart. The flag moves only provers' requests earlier, so a claim granted within 10 ms of a win (18 with the skew) would be missed, and so would an expiry that much too early. Money, order and durability are judged as before. The market cannot grant such a claim: the command that accepts a proof also ends the job's offers and takes it from the queue. Runs on one clock still allow nothing |

The same reader found no lost data or wrong answer in the last changes to the code (`44bf6e5`,
`4a4c517`, `4933ff8`, `aa36e7a`), by reading. Standing by is the least tested of them: its rota and its
trigger have unit tests, but it needs checks of 2 ms, and in the seeded simulation they take no time.

The second checker's author then read every change to an existing test, scenario, mutant, fuzz target
or the simulation since `a0a5d6a`. No scenario or limit that existed then has changed. These were more than mechanical:

| change | finding |
|---|---|
| A restarted node lets go of uncommitted bytes once it is in service, not after a verdict's life | **Weaker.** The rule is sound, but rests on the log having voided the old verdicts by then, and nothing tested that. A node that swept while out of service passed all 83 storage and whole-node tests. `a_restarted_node_keeps_what_it_vouched_for_until_the_log_has_voided_its_verdicts` fails on it. (A first version cut the node off, and missed the planted bug: its market's time stood still) |
| The governor's model, loosened twice before it was committed | **Weaker, and it hid a swing.** Its bound of 1.5 s was doubled below the least capacity, where the governor gave 2.0, and a fall from 1,000 a second to 50 was taken out. Since then [the governor is mended](collapse.md#below-the-least-capacity) and gives 1.4, so that bound is back. So is the fall, but with 110 s to settle and not 90, which is shown there to be too few for any governor. Elsewhere it now wants 0.45 s and 94% busy, and a fall from 3,000 to 50 too. While it settles, a tenfold fall still queues 30 s of work |
| The checker's reported rate, and the backlog test's floor, lowered from 2,000 to 1,750 ms | As strict. The floor is the first one, 1,400, times the headroom, which went from 1.4 to 1.25. The unit test gained a point on the slope |
| A slow network gets copies `[3, 1, 1, …]`, not `[3, 2, 2, …]` | Stricter, and still exact |
| The lying gateway | Stricter: every lie is told both in calls and in errands |
| Blobs go a retention after finality, not after the final proof is safe | As strict. Only the name changed, and the test that they stay while a minority has the final proof is untouched |
| The market's fuzzer does not replay old checkups | As strict: the command is new, and treated as hints are. It is still repeated at once |
| The simulation gives checks a duration in half its seeds | Stricter. It is the last draw, so the others are unchanged |
| The dashboard's queries look back ten minutes | Slightly kinder, and right: the prover's series end when the test stops it. Each query must still give data, and the alerts are judged as before |
| `log-not-synced`, and the config template's test | The same bug in the new line; one more example-only setting |
| `breaking-point.toml` lasts 11 minutes, not 9 | As strict, though changed after it had failed. The seed, the steps, their end at 5:30 and `[expect]` are the same; two minutes at the base load are added, and judged too |
| An eager read is answered at 30 ms, not 55 | Stricter, and still exact |
| The whole-node tests' network copies each message and lets one proof wait unsent; the rota's tests follow its new type | As strict. No assertion about a node changed, and new tests use both |
| The conformance kit also counts a thread that never rests as busy | Stricter: the old threshold still applies |

A third reader then judged the two checks that were corrected after they had failed. Each original was
wrong, and **each replacement was too weak**. The one for a short slash also counted the bonds of offers
and of leases that had just settled, and now does not. The one for a claim with wrong terms never checked
that the offer had ended, and now does. Both records of `d9f1697` pass the tightened checks, and catch 37
doctored copies of 37. Twice a document moved to fit the behaviour: `lease.proto` had said that such a claim
is refused, and the economics had not said that a forgery spares the bonds of the prover's other leases.

## The last changes, read a second time

A fourth reader compared the name and the body of every test at `ab73db6` with what they are now. None
has gone, and no scenario or limit has changed. These were more than renames:

| change | finding |
|---|---|
| Fees in `every_kind_of_request_applies_once`, `a_full_tree_is_proved_paid_for_and_forgotten` and the rogue's trial | As strict: balances are still exact to the unit, and the ledger's reasons are still listed in order. The probe's larger funds only pay its fees |
| `too_little_money_or_stake`, `an_oversized_proof` | Stricter: each has one more refusal |
| The ledger's model knows the order fee | **Weaker.** Its round amounts used to empty a balance exactly, and with a fee on top no transfer could. It now also draws the most that can be paid, and one unit more |
| The explorer's right-to-left name | As strict. A name with an override can no longer reach a page, and the market's tests check that it is refused |
| `--speedup` shortens retransmissions | Right: it is to divide every duration, and the checker assumed so. `crowd.toml` is eased, as a loss now stalls it for about 55 ms and not 205. Its assertions are the same, and it has no faults. The drill that has faults has no loss |
| A reader of events comes back after a failure, and JSON reads ask again after a 503 | The original was wrong, since a node that lags may end a stream. The replacement was **weaker** than it had to be: it also excused a node that could not read its history. Now only slowness is excused |
| The governor's bound of 1.5 s | The bound is back, and the capacities are the first test's, but **110 s to settle is kinder than 90**, where the delay is still 19.7 s. The argument holds that no busy governor can meet 90 at every moment of the fall, so the first test was wrong. But 110 fits one moment too. With the fall put off by 0 to 59 s, the proofs under way take 77 to 123 s, and 90 s is too few 42 times and 110 s 23 times. The queues are short again 2 to 7 s after those proofs, every time. Only the one moment is tested, and its allowance of 5 s would fail at 11 of the others |

By reading, the same changes lose no data and give no wrong answer. The log still acknowledges a
write only after its sync, and the split of `Node` kept every task, barrier and step of stopping. Two
narrow cases remain in when a proof counts as received. A gateway with no room for an upload notes its
arrival without hashing it, so wrong bytes count there. And a proof of 16 KiB or more is not noted if
its call is cancelled while it waits to be hashed, so only the resend counts.

## On the final code

The checker grew a second part: fairness in a short fleet, `max_at_risk`, poison, every burnt fee, full and
damaged disks, a flood while nodes fail, and replacing a live leader. It found **one crash**. A node whose log had
a second file, and a hole in it, panicked at every start (`31530cf`). A power cut can leave such a hole, and 53
real ones had not. Tearing real files at random then found two more tears that had a sound disk set aside.

| build | where | faults | calls | batches | violations |
|---|---|--:|--:|--:|---|
| `7c96c2a` | one machine, two parts | 62 | 119,491 | 1,668 | 0 |
| `7c96c2a` | five, with power cuts and disks of 20 IOPS | 18 | 90,718 | 1,229 | 0 |
| `b6b5f5c` | five | 18 | 87,318 | 1,160 | 0 |
| `b6b5f5c` | one machine, second part | 18 | 50,502 | 918 | 0 |
| `b6b5f5c` | one machine, first part | 48 | 68,500 | 818 | 0, but nothing was sent to a full backlog, so it failed for lack of coverage |
| `b6b5f5c` | the first part, with a rollup added that fills its backlog on purpose | 51 | 70,096 | 857 | 0 |

That workload had met a full backlog only by luck. Another reader found it as strict as before, with nothing taken out.

Three of its new checks failed at first and were replaced: a poisoner's lease may also be cancelled, a forgery
also spares the bonds of unclaimed offers, and silent connections are timed outside the flooder. Once more a
document moved to fit the behaviour, for those offers. A second reader found all three too weak and tightened
them, and a third agreed.

At 20 IOPS, acknowledgements paused for 1.1 s at most, but one slowed node gave none for 6.2 s.

**Not checked from outside:** lying coordinators, scale, upgrades, `--trust-disk`, the port's exact allowances, when
the grace is due, the caps on leases under `duplicate` and `timeout`, freeing blobs, and the brief's stragglers,
sabotage and claim storms at full size. The lab's drills and the simulation are all that those have.

## After the anchor, the clocks, disk space, abandoning and the watermark

These were written side by side. A reader who wrote none of them ran the whole check at `e734720`, and read
every change to an existing test, fuzzer, simulation check and checker rule since `0c25fbc`. No scenario has changed.

| change | finding |
|---|---|
| `time_never_goes_back` is gone, and the tests read the clocks up to three times | Right: the time must now follow a majority back. A minority still moves nothing, and `wrong_clocks.rs` checks that the lease clock, late marks and the ledger's order never go back |
| The fuzzer's rule for moving the time | **Weaker.** Any negative skew, even 1 ms, counted as consent, and no clock had to have reached the new time. Now a clock must be off, and one must have reached it |
| The fuzzer gives up on a failing job with a long backoff | **Weaker:** it then excused every open batch of every rollup, and the escrow. Now the operator abandons that batch, and the rest must finish |
| The fuzzer reports sound checkers before it finishes, and sees the end of time in monotonic clocks | As strict. No offer is due while a majority's checkers are out, and leases now run on those clocks |
| Late marks are excused while a majority's clocks are wrong | Stricter. Before, skews on different nodes at different times excused a whole run |
| The simulation's clients wait out `out_of_space` | **Weaker:** nothing checked that a disk was short. Now no node may say so unless its disk has been. A full disk's exit and liveness are judged more strictly than before |
| Three vetting tests strand valid batches | As strict. A malformed batch no longer reaches the disk, so it would have tested nothing. The counts and times are the same |
| A resend renews no holding | The old assertion was the bug |
| `watermark = false` in the gate's tests | As strict: each restart is a reboot, as it was |
| The consensus harness keeps the watermark through a wipe or a rollback | **Weaker:** the tests of old disks were told that the disk was old. They reboot again, and the watermark's own tests keep the memory |
| The audit allows one partial refund | As strict for every batch that was not abandoned, with three more doctored ledgers. It does not check that the rest is refunded later; the fuzzer does |
| The checker accepts `Abandoned` and `GivenBack` | As strict. Each must follow its owner's request, and the order within and across epochs is checked |
| A false roster is now a false anchor | Stricter: two peers tell the lie, with forged consents |

Four tests failed in that run, and each was replaced. A later reading found the first two easier than they had been.
`a_running_daemon_that_is_too_slow_loses_no_more_than_its_limit_and_can_read_why` has their first form again, on a paused clock.

| test | why it failed | now |
|---|---|---|
| Two of a prover that is too slow | The daemon gives the job back, nobody proves it, and rightly nothing is slashed | The daemon is frozen while it holds the leases, whose allowance is 20 s and not 2. The assertions are the same |
| The explorer shows a node catching up | With its watermark the node serves at once | It restarts without one |
| `coppice dev` after SIGKILL, once | A port was still taken. The likely cause, not reproduced: a process counted as gone when its first thread had | It waits for every thread |

**Three faults where the parts meet,** each now with a test:

- A process that restarted by its watermark forgot what was committed after its last snapshot, so a fork could
  overwrite entries that clients had seen. [The watermark](watermark.md) now holds the last applied entry.
- A prover whose proof stopped the checkers could give the lease back, and so avoid its strike. That is refused
  once the lease is stuck. A report that reached the log before the abstentions cost only a lapse, [until later](bugs/give-back-avoids-the-strike.md).
- An abandoned batch did not count against its operator's share of the disk, though a held lease kept its data there.

No way was found past the anchor by a watermark or a fence, or past the verdicts by a gateway's false rewind.
Each of those now has a test too.

With those fixes, `cargo xtask simulate --seeds 1000` found no violation in 13,845 faults. `coppice drill` passed on
`scenarios/drills/restarts.toml`, where writes paused for 4 s at most, and on `scenarios/poison.toml` with `--speedup 4`.

## With spans and the bridge, for release 0.4

A model that wrote none of the code listed the bridge's promises (180 to 190), and added them to [the checker](../testing/outside/README.md). It read the contracts, the command line's options, and the market where it had to trace a failure.
Half of the seeds now found their network on a local anvil. Each of the 25 new assertions has a doctored record that it catches.

| choice | why |
|---|---|
| A block a second, each 180 s long | A sheet is cut every 20 s and is mature 20 s later, so a run has some twenty under faults |
| A process of its own mines, and logs when | The clients' process stalls under load. The log dates each block's finality, which anvil does not |
| Lines to Ethereum fail beside the other faults | An absent Ethereum node is no failure of its coordinator. So every limit on pauses and recoveries must hold meanwhile, and none was changed |
| A false Ethereum node is one of the faults | It does count as a failure. It is a fork with 20 other deposits, which may be frozen, or a week ahead |
| The tokens are counted by the token's events | The bridge's own could be wrong in the same way as its payments |

**What it found in the product.** No money was lost, made, or paid twice.

| seed | finding |
|---|---|
| 1004 | Seven stallers were excused. A member's fifth gap merged its two oldest, under the worse loss. So a power cut to all, and lost disks in turn later, looked like a majority's loss at one time. Five minutes to make good brought that within reach |
| 1004 | `wallet claim` gave up with status 1 when a reorganisation took back the block in which its sheet had matured |

**Where the checker was wrong.** Each of these wants a review by somebody else.

| assertion | it failed | why it was wrong | now |
|---|---|---|---|
| `P42`, and `new_price` | 23, 31, 4 | [Nothing bounds a machine's wait](bugs/farm-on-an-idle-fleet.md), nor how long outages put an amendment off | Both are unchanged, and the run supplies the work that they need |
| `P44` | 1009, 1015 | Every worker was paused or killed, so nobody could fetch long inputs. Promise 100 then forbids a slash. Seed 23 has workers too, so this may be its lost failure; a third run of it passed | Such a lease may be excused, if the outage came near its last moment and its prover had no proof in time. Seed 1004 still fails |
| `P44` | 2001 | A valid proof raced its key's revocation while two nodes came back on old disks. [No rule can slash that](bugs/withheld-proof-in-doubt.md) and keep promise 7, and no majority vouches for it. The checker knew this case, and failed it on purpose | It may be excused. This and the row above are **weaker** than before, by just what 100 and 110 state as their limits |
| `P121` | 4, 1004 | It took an offer to be open for 2 s, though a rival had won the job | An offer is open until that, a win of one of its jobs, or an abandon |
| The doctored record of `P25` | 1004, 1007 | Its made-up outage could fall in the five minutes of rest, when nobody fetches inputs | It covers the load |
| `P189`, which was new | all four of the first | It had the settler of the rollup that rewinds catch up. The documents say that it cannot | Only its safety is judged |

**The case `meetings`** was corrected three times by its author, and is now reviewed. All three stand.

| correction | finding |
|---|---|
| The daemons stand still during the backup, and each batch that was open in it must end | Stricter. Before, such batches were left out |
| A failing batch is abandoned | As the runbook says. Every batch before it must still be final, with a valid proof |
| `not_awaited` is right for a final batch | As the API says. The batch is read after the refusal, but one that lacked the witness could not have become final |

One check in it was weak. The part `mishaps` counted the others' wins from the moment of a stop, so their leases in hand could satisfy it. It now counts from the end of the pause.
The part `old` prints what six commands of 0.3.0 say, and asserts nothing of them.

**The price.** Its author let the judge accept any fee in the band. That alone would pass an overcharge of two thirds, so `P31` now also requires that readers were shown such a price.
The fleet here is never busy enough to move it, so a price above the rule's has not been met from outside.

**The runs.** Each is 420 s, but for 4 and 3001, of 100 s. The load average was 120 to 440 on 32 cores.

| program | seeds | result |
|---|---|---|
| `a1c5e507` | 2002, 2004, 3001 | passed |
| the same | 4, 1007, 1009, 1015, 2001, 2007 | failed on the checker's own errors, above. In 2007 the freeze overtook the last deposit, so no refund was tried. 2001's wait for the price counted against the rest. Seed 4 also failed `P17`: in 100 s, four machines of the plain stand-in had no offer |
| the same | 1004, 2012, 2013, 2014 | 7, 10, 40 and 7 leases were excused, each 30 s after its last moment. All four seeds have time to make good |
| `75777596`, with both fixes | 1004, 2012, 2013, 2014 | passed. One lease was excused, in doubt after a revocation |
| later debug builds | 4003, 4004, and 4007 with the moving price | passed |
| the same | 4001 | **failed `P44` and `P24`,** as below |

Of the 40 in seed 2013, the new exception for missing inputs at first hid twelve, since a power cut came near their last moment. It now applies only to a lease that was settled in the usual time.

**Seed 4001 is open.** A prover sent its valid proof 12 s before its expiry, during a storm with one wiped disk, and no node answered until the lease had expired. The lease was excused 211 s later, and so outlasted the rest.
By its times that is [a proof in doubt](bugs/withheld-proof-in-doubt.md), which is a stated limit; the nodes' arrivals were not read. The judge was left as it is, so a seed can fail that way.
`P17` has the flaw that `P42` had, since nothing bounds a newcomer's wait. It has held in every run of 420 s.

## Six new seeds on the release's code

`090cd014`, as `cargo install` built it, three seeds at a time beside a load of about 200. **Three of the six failed,** and no check was changed for them. No stake was wrongly taken, and nobody was paid twice.

| seed | result | cause, from the record |
|---|---|---|
| 584644 (spans and a bridge), 584646, 584648 | passed | |
| 584645 | `P44`, for one lease of 7,875 | As in seed 4001. A valid proof came 2 s before its expiry, during a storm and a change of members. Twelve tries got no answer, and the lease was excused 293 s later |
| 584647 | `P14`, for one job | The judge counted 19 live leases. One had been given back 0.1 s before the last was claimed, and only its bond was waiting. So the judge is wrong |
| 584647, 584649 | `P182` and `P186` | The accounts that send the claims had no ether, in 584647 from their first claim on. We infer that a reorg undid `anvil_setBalance`, which is no transaction. So these runs did not show that every cash-out is paid |

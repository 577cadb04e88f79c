# Can the tests fail? Fifteen planted bugs

**The problem.** A test that has only ever passed may be unable to fail.

**The form of a mutant.** A feature flag for each bug would put the bugs in the shipped source. A
unified diff breaks when any line near it changes. So a mutant names one piece of text and its
replacement, and goes into a scratch copy. Whatever catches it must then pass without it. A whole sweep
of the simulation as that control took minutes, and the one seed that caught the bug is as good.

## Results

From `cargo xtask mutants NAME...`, in several runs over a few neighbouring commits, so seeds will
differ. The simulation runs seeds 0 to 199 and stops at a failure. A blank was not tried.

| bug | simulation | fuzz targets | other tests |
|---|---|---|---|
| `blob-not-synced` | seed 2, `on_a_majority` | | `storage` |
| `log-not-synced` | seed 2, `on_a_majority` | | |
| `history-not-synced` | seed 33, `progress` | | |
| `no-gate` | seed 35, an assertion in openraft | | |
| `stale-read` | seed 3, `sound_answers` | | |
| `stream-skips` | seed 11, `sound_answers`, once strengthened | | |
| `no-history-repair` | seed 24, `progress` | | `storage` |
| `no-blob-repair` | **missed** | | `storage` |
| `no-checksum` | | `storage` | `storage` |
| `paid-twice` | seed 5, `paid_once` | `market` | `market`, once strengthened |
| `final-out-of-order` | seed 9, `coverage` | `market` | `market` |
| `one-verdict` | | `market` | `market` |
| `leases-run-in-outage` | **nothing** in ten CPU-minutes, then stopped | the market's referee | `market` |
| `never-late` | | the market's referee | `market` |
| `bond-escapes` | | `market` | `market` |

## What that showed

- **The simulation never resumed a stream of the ledger.** Its auditor reads pages. One client now
  keeps a stream open through every fault, and checks each serial.
- **The market's stories could not see a second reward.** Their losers delivered after finality, when
  the escrow was empty. One now delivers while it still has money.
- **The simulation does not see missing blob repair.** A node that repairs nothing still becomes whole,
  as the batches that it lacks close. We tried demanding that after the heal no node lacks a blob for
  10 s. That missed the bug too, presumably because no such batch stays open so long, and was dropped.
- **It does not see leases run through an outage.** Our guess is that its outages are shorter than the
  slack in a lease and its slash.
- **It catches a missing gate only weakly**: at seed 35 on one commit and 137 on another, and both times
  through a debug assertion, which `cargo xtask simulate` compiles out. The gate's real guards are its
  model and `boot_gate.rs`.

One whole `cargo xtask mutants` at `b6b5f5c` caught all fifteen, in under a quarter of an hour.

## After the fixes

The first whole run on the fixed code, with sixteen bugs, had two misses and one near miss. Each instrument was strengthened, and no
mutant was changed.

- **The fuzzer missed `bond-escapes`.** Of its 530 random orders about 45 came from a bonded prover, and none of those unbonded too
  much. Now a prover that has just claimed asks for a little more than is free.
- **The simulation missed `stream-skips`.** The SDK has learnt to refuse a page with a gap, so the planted bug only stopped the stream,
  and nothing noticed a stream that had stopped. Now a run ends only when the stream has reached the end of the ledger.
- **It caught `watermark-not-compared` only at seed 143,** because a gate that opens too early does harm only if the right election
  follows. Any change deals the seeds anew, so that was luck. The check `gate_holds` now sees such a gate as it opens.

## Forty bugs in one build

**The problem.** A whole run was estimated at 5 to 7 CPU-hours, with a build for each bug. And only staged tests caught a bug for five of the ten invariants of the data plane.

**One build.** Each site is now a `match` on an environment variable. The price is that a mutant must be a whole expression of the same type, or whole statements.

| invariant | planted bug | seed | check |
|---|---|---|---|
| 1 | `verdict-counts-twice` (new) | 50000000 | `on_a_majority` |
| 2 | `verdict-before-worker-syncs` | 50000000 | `on_a_majority` |
| 2 | `worker-failure-is-forgery` (new) | 50000008 | `verdicts_are_true` (new) |
| 3 | `watermark-passes-receipt` | 0 | `watermarks_are_true` |
| 4 | `no-gap-after-reboot` | 1 | `gaps_are_told` |
| 5 | `no-last-call` | 60000003 | `last_call_is_made` (new, with the fault `stranded_proof`) |
| 6 | `sweep-omits-placed`, `drain-ends-early` | 50000000, 50000001 | `on_a_majority` |
| 7 | `lost-worker-not-repaired` | 50000000 | `on_a_majority` |
| 8 | `space-for-a-share` | 0 | `space_is_reserved` (new) |
| 9 | `worker-told-unconfirmed` | 50000002 | `answers_are_confirmed` (new) |
| 10 | `remote-worker-passes-forgery` (new) | 50000000 | `coverage` |
| restores | `later-era-ignored`, `restored-memory-votes` | 30000020, 30000002 | `gate_holds` |
| failed syncs | `blob-not-rewritten`, `history-not-rewritten` | 40000007, 40000019 | `whole_is_durable` |
| failing reads | `failed-read-is-damage` | 40000013 | `progress` |

In all, 39 of the 40 bugs were caught, in 57 of the 59 runs. Each seed or test that caught one passes without it. The runs used two builds of neighbouring commits,
and most called the built programs directly. With no bug on, 161 seeds of all eleven kinds pass the new checks. `restored-memory-votes` was not tried on `cluster`.

**Not shown: `watermark-not-compared`.** In its new form it kept, by mistake, the comparison of incarnations, and dropped only that of the log and the vote.
That narrower bug survived about 20 CPU-minutes of the seeds from 0, which is under half of them. The file has its old meaning again, and has not been run so.
The narrower bug may show a blind spot of the simulation.

**Later, for 0.3.0.** In its old meaning `watermark-not-compared` survives all 200 seeds from 0 too. We guess that sightings now find the old disk first. So `gate_holds` now also judges the watermark's own verdict, before any peer speaks, and catches it at seed 2.
`drain-without-evidence` survives its 20 seeds, and fails three staged tests. That is a blind spot of the check's seeds.
The simulation caught `final-on-one-copy` at seed 10, `silence-is-consent` at 30000028 and `whole-before-inventory` at 130000018.

**What went wrong.**

- `worker-failure-is-forgery` first survived all 20 seeds, since the market outvotes one false verdict. The simulation now looks at each node's own findings.
- `answers_are_confirmed` first failed seed 30000009 with no bug. It counted majorities only when a ledger grew, but the end of a change of members can make one too.
- `space_is_reserved` compares a node's own figures. No seed fills a disk with proofs that it has promised to hold.

## Tests that are gone since 5f755797

Of 1,641 tests then, 46 names were gone at `27cb6e8c`. Most were renamed. The others went with the inquiry, or demanded what a new rule replaces, and have successors.
One promise had no story of its own any more, and now has `a_gap_saves_a_lease_only_until_a_majority_can_deny_without_that_coordinator`.
One is weaker by design: a frozen minority once delayed no proof, and may now delay a long one by 250 ms.

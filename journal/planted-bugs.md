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

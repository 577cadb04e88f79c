# The first ten minutes, from the README alone

The tests run the guides, so the happy path was known to work. What they cannot show is what happens
to someone who leaves it. So we took a fresh clone and an empty `COPPICE_HOME`, read no source, and
played each of the three users, slips included. The machine was busy (32 cores, load over 100): the
release build took 2 min 46 s, and `coppice dev` had its first batch final 27 s after sealing it.

## What we tried

- **Operator.** Submitted a file, and verified its proof with no network, then with a changed
  transaction, the wrong depth and the wrong file. JSON and a stream by curl. `--sealed-at` in the
  past and the future. A late batch and a refused one. `sim --size-fleet --html`.
- **Prover.** The whole guide: init, earn, a hot key, withdraw. Then again on a second `coppice dev`.
- **Coordinator.** The guide and the runbook: found three, replace one, restore a backup, lose a disk,
  lose and regain the majority. A network of one with `--burn`, started before it was founded.
- **The explorer**, in screenshots: every page in light, in dark and at phone width.
- **The rest.** The examples. `backends/plonky2/demo` (43 s once built). `backend test` with a flaw, a
  missing program and `cat`. The Python loop in `docs/backends.md`, as printed, with handlers that pass
  each call to the example backend: 30 of 30. Keystores to and from `eth-account`. Completion in bash.

Every documented command worked as written, and no exit status contradicted `--help`.

## What stumbled, worst first

| stumble | now |
|---|---|
| **A dead end on the second day.** `prover.toml` pins its network, and each `coppice dev` is a new one. `prover run` said "check the URL and genesis", and `prover init` said to use `prover run` | Both `run` and `init --force` name the file, and print the line that starts afresh |
| With no network, a command hung silently for 30 s, and then never mentioned `coppice dev` | It says so at once. It still waits, since `dev` may be starting |
| `batch watch` printed a command to paste with the rollup's name unquoted. Strangers choose names | Quoted |
| Ctrl-C during `submit --wait` said nothing, which invites paying for the batch twice | It says that the batch goes on, and how to watch it |
| `status --rpc-url localhost:7400` showed six coordinators, two of them leaders | One row for each |
| The genesis file can be edited only once, yet had no units or comments | Each rule has its meaning beside it |
| A node started before `genesis found` waited for good, and spoke of a "boot gate" | It names the command, and when not to use it |
| "Fund the account first", "deposit more stake" and the like named no command | The command line adds one. The network's messages stay as they are, for other clients |
| `prover run` with no wallet or stake never mentioned `prover init` | It does |
| A forgotten `--depth` in `verify` gave only "10788 bytes instead of 177828" and general advice | It spells out the terms that it assumed |
| A third of each log line was a Rust module's path | Shown only with `--json` or `COPPICE_LOG` |
| `wallet new && wallet faucet` in the guide skipped the faucet on a second visit | Two lines |
| `--sealed-at` took a closed window without a word, and did not say what it wanted of `5m` | It warns, and gives an example |
| The first consent to a change of members did not say who acts next | It does |
| `coppice submit` suggested `audit`; `batch show` and `rollup status` did not exist | `batch submit`; aliases |
| `node --config north` and `--coordinator north.card` failed obscurely, and `node`'s usage hid `--config` | A folder will do; the error shows `$(cat …)`; both forms are shown |
| The Python prover ended in a traceback on Ctrl-C, and the operator without a name | Quiet, and its usage |
| With every coordinator down, the error quoted the last one's "try another coordinator" | It quotes only the reason |
| `prover status` gave a pace (0.01 times the time) where the explorer gave a speed (83×) | A speed in both. `prover.toml` keeps the pace |
| `sim` said that "[expect] holds" of a scenario that has none | It says only that no promise was broken |
| The explorer's search box cut its hint short on a phone | One word there. Four were still too many at 360 px |
| Small things: no newline after curl's JSON, "in 27 s" for a batch that was over, "several rollups" unnamed, `--html` silent, "choose another --out" where there is none, nothing on why a newcomer wins so much on `dev` | Mended |

We considered letting `prover init --force` drop the pin. But the file may also name an owner who
never authorized the hot key on the new network, and a pin that a flag for recalibrating removes
protects little. Deleting the file is one line, and always right.

## Left as it is

Amounts have no separators on the command line, so that they can be pasted back.

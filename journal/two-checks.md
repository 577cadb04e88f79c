# One check for each commit, and one for each release

**Problem.** CI for 0.3.0 took 30 minutes. Six to twelve of them ran scripts whose verdicts were printed and ignored, and it built four earlier releases.
The outside checker, its guards and the planted bugs ran nowhere, so two planted bugs stopped compiling unnoticed. Several checks had also been eased, one failure at a time.

**Decision.** `cargo xtask check` has only what can fail a commit. `cargo xtask release-check` has the rest, and each of its steps can fail a release.

| option | why not |
|---|---|
| Everything in CI | The guards and the outside checker run in real time, and need idle cores and root. On a shared machine they would be flaky |
| Fixed seeds for the release | They only find what was found before. The seeds now come from the commit's hash: new for each commit, and the same on a second run, so that running again cannot make a failure pass |
| Linting every script | The scripts of 0.3.0 have thousands of findings of style, and mending them risks the checker. Only files that are newer are linted |

## The eased checks

| check | was | is |
|---|---|---|
| `one_holder` | excused a lease across any fault | [only across a rollback or a suspension](bugs/excused-lease-counted-as-live.md), from the tick in which it applied |
| P15 | let an open offer stand for its record | [exact](bugs/lease-records-at-rest.md), after a wait for the last offer |
| `the_guilty_are_slashed` | excused a staller if the market said that its inputs were missing, after any trouble in 30 s | the simulation must have seen a blob of that batch on no sound node in reach |
| the same | never saw the leases that were open when the load ended | runs until every bond is settled. Seed 60000002 then showed a slash 54 s late, in the grace after a jam, which the check did not know. It now works that grace out from the coordinators' readings |
| `a_majority_suffices` | began afresh at each kill, so kills every 7 s hid a hang for ever | a restart takes 4 s off the idle time. A node that applies its log again makes no progress |
| the same, on slow hosts | 8 s and ten syncs of the slowest host that the run had ever had: 23 s | 8 s and four syncs of the majority's own hosts in that idle time: at most 14 s |

Eight seconds cannot hold on hosts whose syncs take 1.5 s: [one election and a commit took up to 9.2 s](bugs/elections-on-slow-disks.md). Every other majority has 8 s again.

One test stays as it was eased. `a_node_alone_with_gaps_answers_only_what_they_cannot_affect` expects `Unavailable` for what a node had before a snapshot, where 0.2.0 read the ledger.
Generations do not make that read safe: a history store keeps a lost generation's volumes, and a restore that ends in `resume` starts none. The test beside it shows that peers answer meanwhile.

# The smaller changes of each release

[The changelog](../CHANGELOG.md) has what needs action, and the main changes. This is the rest, as it was written at the time.

## 0.4.0

### Spans

- A machine of several slots leases [a row of jobs and their merges](../docs/leases.md#spans) as one, and delivers one proof. An upgraded network turns that on with `coppice rules set max_span_height=5`.
- The scheduler [chooses each span](../docs/scheduler.md#5-which-other-jobs-go-with-it) by its time, slots and proofs. A tight block on servers is subtrees and one crown, and small provers keep their share of the pay.
- A tight batch has [servers on standby](../docs/scheduler.md#3-which-rollup-goes-first), and passes the queue for overloaded coordinators. Their warning names the queue that is long.
- [The daemon runs spans](../docs/guides/prover.md#hardware) with no setting, and so does the Python example. `prover init` stakes twelve times as much for each slot, if it has several and the money, so that their bonds fit its limit.
- In Rust, `Signer::deliver_span` delivers a span's proof. An `Executor` that announces `spans` proves `Job::task`, since `Job::assignment` is the whole lease's. `coppice backend test` has two tests for systems that take spans.
- `coppice audit` recomputes what each span of the stand-in was paid. In Rust, its `Source` gains `profile` and `final_proof`.
- What spans save of a batch's handling fee [comes off the rollup's next ones](../docs/economics.md#fees-that-are-burnt).
- [Scenarios](../scenarios/README.md) gain `sites`, `rtts`, `mbit`, `tcp`, `site` and `stall_inner`. Reports gain `proofs_stored`, `slot_seconds`, `bytes_per_leaf` and `share_of_pay`. `coppice attack` has eight schemes for spans.

### Settling on Ethereum

- A new network's money can be [an ERC-20 token](../docs/guides/ethereum.md): `genesis new --token`, `coordinator init --ethereum-url`, `bridge`, and `wallet deposit`, `cash-out` and `claim`. Existing networks keep their play money.
- `status`, `wallet balance` and the explorer show the bridge, and `audit --ethereum-url` holds the ledger against it. `dev --chain` and `bench --chain` run with one, on a local anvil.
- On request the members sign each final batch. `batch certificate` and `Client::certificate` give [a majority's signatures](../docs/api.md#certificates).
- [`contracts/`](../contracts/README.md) has a contract that settles a rollup's batches by them, and a bridge. Nothing is audited.
- The coordinators of a network with a bridge read it through `ethereum` in `node.toml`, credit its deposits and sign its balance sheets. The API gains `GetBridge`, `GetHolding`, `GetPendingSheet` and `GetSheetPart`, and Prometheus four alerts.
- `backends/evm-rollup/tools/anvil` is now `contracts/tools/anvil`.
- In Rust, `FinalityQuery` has the new field `with_signature`, and `FinalityUpdate` has `signature`.

### Daily work

- **[`coordinator backup`](../docs/runbook.md#back-up)** writes one signed file while the node runs, and `verify-backup` checks it. **`coordinator restore`** puts it on any machine, and says what comes next. The runbook opens with a table of symptoms.
- [A farm](../docs/guides/prover.md#many-machines-one-stake) gets busy time and rewards for each slot-hour, as metrics and from `prover status --since`. `ledger export` writes CSV, and `prover drain` stops a machine by its name.
- The explorer's first page says what each rollup's next batch would cost.
- At a terminal, `stake unbond` asks before it takes all stake from machines in service. `rollup register` warns of a window that is shorter than the stand-in's critical path. A node logs its stop signal.

### GPUs

- The OpenVM backend [builds for NVIDIA GPUs](../backends/openvm/README.md#on-a-gpu), with the same identity, so rollups need no change. A card that is full, spoilt or gone never blames a program.
- The rule [`work_scale.SYSTEM`](../docs/economics.md#the-rules) bills and times a proof system's work for the machines that do it. Set it by amendment while clients of 0.3.0 remain: they refuse a genesis file that has it.
- `coppice-wrap` wraps an OpenVM proof for an EVM, and [the EVM rollup settles by it](../backends/evm-rollup/README.md#settling), with no trust in coordinators. Its demo ends on a second anvil, and uses a GPU if there is one.
- `coppice-wrap` refuses parameters whose secret is 0 or 1, such as a ceremony's first file.
- `coppice prover init` finds a server's GPUs and chooses the slots. [One daemon drives them all](../docs/backends.md#several-gpus), and a job that fails on one goes to another.
- The zkVM backend no longer executes a leaf again that it has executed for the claim. A GPU's jobs share one process, and [an H200 proves half as much again](../backends/openvm/README.md#on-a-gpu).

### Changed behaviour

- **A [tight batch](../docs/real-time.md) is final sooner.** Its leaves start before it is committed, and connections are warmed beforehand with the new call `Warm`. Sockets ask for BBR, so load `tcp_bbr`, as the systemd units now do.
- **`rollup register`, `dev`, `bench` and scenarios use a new `recursive-stand-in`,** which takes spans. Daemons run both stand-ins, and `batch verify` takes either.
  Provers and SDKs of 0.3.0 know only `stand-in`, so register with `--system stand-in` for them. In Rust, `StandInSettings::profile` still gives that one, and `recursive_profile` the new.
  An upgraded network refuses the new one with `spans_are_off`, and goes on choosing the old, until an amendment raises `max_span_height`.
- `coppice bench` counts leaves, and has `--slots`, `--no-spans`, `--witness-bytes` and `--no-disk`. Reports have `timing`, which `testing/timing/tables.py` prints.
- **A sound batch is no longer shown as failing** while a prover that could prove it is busy, away or restarting. Until its deadline it is listed as at risk instead.
  So [the verdict](../docs/guarantees.md#to-operators) on a job that nobody can prove may come later: at the deadline, if a prover that was drawn never takes the job.
- **Coordinators [measure their lines](../docs/data-plane.md#full-lines),** and lease no more bytes than those carry. A burst on thin lines used to cause elections, and a flood made other rollups late.
- One rollup can send about three times as many witnesses a second over a long line. The SDK then holds up to 512 MiB of them.
- With a window of up to 30 s, the SDK sends witnesses right behind their batch, which saves their round trips. An upload for a batch that is still to come gets `not_awaited` only after 2 s.
- A prover reads long inputs at whichever worker of its coordinator has them, so they cross the network once less.
- Drills play a scenario's `sites`, and with `tcp` or `mbit` they use [real TCP](../docs/testing.md#drills). They report bytes and CPU time for each leaf. The metric `coppice_port_bytes_total` is new.
- A leader whose path drops long packets, as behind a wrong MTU, is replaced. Such a path used to halt the network.
- **An expired lease can be [made good](../docs/leases.md#making-good).** A valid proof saves its bond for five minutes, or for the lease's length again, unless the batch goes late with the job unproved.
  So slashes for stalls, the last refund of an abandoned batch and amendments come that much later. A delivery after the expiry or a late give-back, and a give-back after the expiry, are now taken.
  The rule is `make_good`. Programs of 0.3.0 refuse a genesis file that sets it, so use an amendment if you have such users.
- **The daemon makes good by itself,** so a pause, a restart, a lost line or a backend's fault of two minutes costs no bond. After a stop signal it first proves what it owes.
- **The daemon [mends its device](../docs/backends.md#a-provers-device).** It restarts a backend that fails sound work, keeps a slot until a cancelled job has stopped, and uses fewer slots if jobs fail or queue side by side.
  In Rust, `ProofSystem::restart` and `starts` replace `restart_within` and `takes_calls`. A cancelled job's call returns when its backend has let go. `Step` gains `Retried`, and `LeaseTimes` gains `make_good_until`.
- Stop signals to a daemon within half a second count as one, so one signal to a container's process group is a clean stop. A call to a worker fails when that worker falls silent.
  `prover status` no longer says "Nothing was lost" of a paused machine.
- A rival's win no longer cancels a lease whose proof only waits for its check. That proof is `discharged`, or slashed if it is bad.
- A client [states its release](../docs/api.md#releases). Programs that are more than one release apart refuse each other, and say which to upgrade.
- `coordinator upgrade` refuses with `node_not_restarted` unless this release has started the node.
- **There is [one way to restore](../docs/runbook.md#roll-back) a network: `coordinator rollback`,** also if no change of members was lost. It needs stopped nodes, keeps the newest backup, and finds its era, so `--to` is only a check.
  A disk of the history that was given up is set aside. Files that the command of 0.3.0 made, and that are not installed yet, must be made again.
- `--trust-disk` no longer starts a network most of whose disks are empty, and a lost change of members can no longer be overruled. Roll back in both cases.
  If your network has overruled a change, or is in the middle of that, roll back once after the upgrade, with no restore. That loses nothing, and shields new machines from the lost change.
- `coordinator init` writes the settings for a key that is in its folder already. `coordinator list` says what a proposal changes, with each new host.
- Writes to S3 have a checksum. Only `NoSuchKey` counts as a missing object, and any other 404 as an outage. A node with a history store finds a dead sector that stops a compaction.
- A node that loses a worker is no longer `repairing` for a witness that nothing needs. `worker revoke` works for a name with an outer space.
- The explorer counts abandoned batches in a rollup's costs, draws each batch against its own window, and shows dead coordinators on its first page. `heron/1/1.0` means the latest epoch, as `heron/1` does.
- `coppice status` says what each waiting node waits for, and the ways out. Its JSON has that as `waiting`.
- `batch status`, `batch proof` and `batch watch` say whether a rewind has orphaned a final batch.
- `batch submit --sequence --epoch` exits with 6 for a batch that was abandoned, also without `--wait`.
- `batch status`, `ledger list`, `ledger slash` and the explorer show which jobs a span covered. Lease records have `height`, and `Client::leases` gives those of a batch. The metric `coppice_final_jobs_total` counts jobs, and `coppice_leases_total` counts a span once.
- A batch whose final proof is its root's proof is final as that root is accepted, which is two round trips sooner.
- `ledger list` is faster with a high `--limit`.

## 0.3.0

- **A network of one or two coordinators no longer starts by itself after all its machines have rebooted or moved.** It [waits](../docs/runbook.md#a-node-waits-for-its-operator) for
  `coppice coordinator resume`, since it could be an old backup of a network that has grown. So does any network after most of its machines are restored, or moved while it is down.
  A restart of a process, `coppice dev`, and a network that was founded with `--old-disks 0` need nobody.
- A change of members is refused with `bad_members` if all the members of an earlier era of three or more would be a minority. So three founders can grow to six, and further once one has a new key.
- **A growth waits while the members that serve would be a minority after it.** So three grow to five only while all three serve. After one of three was replaced while it was down,
  growth past four is refused until another of them has a new key. Neither applies if `old_disks` is less than a majority.
- **Each of n nodes on one file system lets open batches reserve only one part in n + 4 of its free space,** or 256 MiB. On a trial network, set `ballast = false`.
- After an abandon has undone a rewind, a batch that names neither a start nor a rewind is refused with `start_needed`. Name the start. A client of 0.1.0 rewinds to the last final batch.
- An objection costs no stake until the lease expires. On an overdue lease it is a miss.
- `coordinator cancel` also takes back a consent that lacks a majority, and exits with 3 once the change is complete. No other command gives up a change by going back to the present members.
- The repeat of an agreed amendment that still stands exits with 0.
- `coordinator rollback --to CHANGE` ends a restore that kept the anchors. Without it, a change that repeats a lost one, or that the anchors could not follow, is refused with `bad_members`.
- A program's upload is looked at before it is signed, and expires. A refused witness is `Error::Unsettled`, since its copy may yet apply.
- As a container's first process, `coppice` runs the command as its child, passes stop signals on, and reaps orphans.
- A second try that has no time for a self-test comes after a pause and a restart of the backend. A restarted daemon gives back, while that is free, a lease whose backend is unfit or no longer set.
- A leaf for which most machines lack the memory is shown as failing only after a search for a larger one.
- A mover's stop takes up to 3 s, and the consent that moves a majority about 8 s, to tell the clients. A member that was the only one keeps dialling its old peer port, and stops a node with its key there.
- Work, rollup and ledger streams end with a retryable error when a change of members is agreed or completed, so that clients learn of it. A change with a new client address takes 3 s longer.
- `rules suspend` during a pending `resume` cancels it, and the pending amendments that were agreed after it.
- Overtime goes by each rollup's share. Under `timeout` and `duplicate`, a job whose leases can grow no more may have 18, and a program's job may be offered again before its lease expires.
- On machines that run several proof systems, long jobs leave room for the other systems' rollups.
- A prover whose objections bar it from all open batches has the outlook `no_demand`.
- History keeps 1,024 wasted claims of an account, and one more for each win. A repeat of a later one gets `not_needed`.
- `rollup check` works while the history store is out. It then judges the balance by a quote. It exits with 5 if there is none, or if an unread batch may have been late.
- JSON answers have [the header `coppice-era`](../docs/api/http.md#eras). The explorer refuses a coordinator that has lost the era that the browser last saw there.
- `CoppiceNoProvers` also fires for one rollup. `CoppiceProverLosing` goes by the market's totals. A resumed audit prints what it has not checked.
- A batch is final only when [a majority has its final proof](../docs/data-plane.md) on disk, which takes one more commit. A batch whose proof's parts are lost is shown as failing, and can be abandoned.
- A proof that no member has is [written off](../docs/data-plane.md#what-is-lost). `coppice status` names it, `repairing` ends, and the members can change again.
- A leader that is frozen, or whose machine has died, is replaced after about 1.2 s, where it was 0.3 s on a near network. A short stall causes no election.
- A drain ends with 1 while the worker's coordinator is `repairing`.
- Workers' space counts only for what workers take. A coordinator whose own disk is short refuses batches that 0.2.0 accepted.
- A node with a history store is `repairing` after each start, until it has seen every object. A change of members waits for an outage of the store to end.
- `not_your_rollup`, `too_large`, `out_of_range`, `unknown_system` and `system_retired` [can pass](../docs/api.md#a-final-answer). A request that may have been signed, as with `--sequence`,
  therefore ends with `Error::Unsettled` and status 5, where it had status 3, until it has expired.
- To set terms that are in force takes the owner's key and the order fee, since it shuts out an earlier change that got no answer.
- `rollup set-terms` without `--from` ends only once the next batch has the new terms. Beside a busy batcher that may take a second order. A return to the stand-in names no program.
- A failing batch has no estimate, nor has one behind it. It is listed as at risk, and so is one of a suspended proof system. A read waits for a late mark that is due.
- A quote is judged as the submission is. `QuoteQuery` has `start`, `rewind`, `max_fee` and `exact_start` for that.
- A lease is excused if a majority cannot read any of its inputs, its batch's data and program included. A prover that stays silent though they came back in time is not excused. One that gives the job back long after is, but that is a miss.
- Leases are excused at a rollback, and none is slashed for a time of which a majority has lost its data.
- An unclaimed offer that its prover ends can take a forgery's verdicts for 10 s more, and its record comes that much later.
- A member is not removed while an absent worker of its own may have the only copy of a blob. Start the worker, revoke it, or abandon the batch. If that member dies meanwhile, cancel the change and agree to it again, with a new key for any newcomer. A node lists its workers in `anchor.workers`.
- After a snapshot, a node serves its earlier history only once the chain vouches for it. Its peers answer meanwhile.
- A node that cannot read its log or open its history for 10 s sets it aside and repairs, if a majority is whole without it.
- A history store may get one more object that changes, `former`.
- The EVM batcher pins its guest, and verifies again a proof that has no `ROLLUP-N.proof.verified`.
- Members keep each other's revoked workers, in `anchor.revoked-workers`, so a restore revives none. After each start a node links no worker until it has reached a majority.
- A member whose card names a proxy is dialled directly if that proxy fails, unless `[peers]` names it.
- A proof for which the coordinators have no memory is set aside on disk, and gets its receipts. The proofs of claimed leases no longer count towards an account's 256 MiB.
- A give-back waits for the check of a proof that came before it, and may be answered `busy`. Without a majority's word its bond stays locked for 10 s more. One for a lease that ended in another way is refused with `lease_ended`.
- Leases of a program's jobs have a floor, which goes by the machine's pace at merges. So stallers on such jobs are slashed later.
- A scenario's provers have the keys `min_price`, `lacks` and, in `sim`, `object`.
- Every objector is tried again, after 20 s to 85 minutes. One machine's first crash shows no batch as failing.
- A batch is refused for its cap or the balance only by its own work. An older client therefore signs a stand-in batch that is a little too dear, and exits with 5 where it gave 3.
- `batch submit --plan` exits with 6 for an abandoned batch. A good proof under other settings than a pin gives `profile_changed`, and not `bad_proof`.
- A coordinator that was behind the log at the time answers `GetBatchTimes` with `not_found`.
- A daemon that is stopped as it starts finishes an earlier run's leases. If no coordinator answers in 20 s, it exits with 1. For up to 2 s, a stopping daemon still takes the offers that were on their way.
- A daemon that stops names the bonds that may yet be slashed (`unsettled` in JSON). One whose proofs keep arriving too late stops taking such jobs.
- If its URLs are down, a daemon with no network id works on the network on which its account last did. It puts no first stake there.
- A daemon notes its default name in `names/` under its home. It declines a kind of job that it has failed twice, for 2 minutes up to a day, also after a restart.
- The command line and the daemon note a network's founders at their first use of it, as they note each later era.

### Fixed

[The journal](bugs/README.md) has each bug.

- **Forks.** The restore of a founder, of a newcomer, or of two machines from different eras could lose acknowledged writes. A disk from a history that a restore had given up served that history for good.
- **Lost proofs and witnesses.** Giving up the history store lost recent final proofs. A drain ended with 0 while its worker had the only copy. A batch became final with no readable proof.
  Brief errors made a wiped node overwrite its store's catalog. After the upgrade, each node fetches what it lacks from wherever a copy is left.
  A worker that waited for space exited with 0, undrained. A proof that turned up after its write-off reached no store. A bucket that was given back recovered nothing. A failed read dropped a sound copy.
- **Wrong answers.** The SDK said `Ok` for an order that it never made. A refused batch was later admitted. One `rollup set-terms` undid another. The repeat of an accepted batch was refused after its limit was cut,
  and any repeat after its hot key was revoked. `--dry-run` passed what the submission refused. `wait_final` never returned for an abandoned batch. A slow clock made a batch late. `ListSlashes` lacked the slashes of unbonding money.
  The SDK could move stake twice. A repeated consent was refused, and a repeated `coordinator remove` cancelled the next change. Consents were not counted again after a removal. The explorer counted batches twice. `wallet transfer` could name the wrong fee.
  `set-terms --cancel-later` could cancel nothing. A daemon's limit on memory made a batch fail under other terms. A read could pass on the word of another log's leader. A refused program could be stored later.
- **Slashes.** Provers were slashed when no coordinator could read their batch. A daemon with one URL could not restart while that coordinator was down.
  Honest provers also lost bonds to slow checks, full lines, generous budgets, a give-back after a late claim, and a restart beside a clone of their host. A forger escaped by a give-back, or by two changes of key.
  A daemon on a new disk had no time to fetch a program. A waiting bond could not leave before an amendment.
  A change of members could strand a daemon, and after a restore it ignored the leases that it had already won.
  A lease waited for a self-test, or for a backend whose crash went unnoticed. Two daemons of one host could swap their names. A proof shared a thin uplink with its own hedged copies.
  A daemon claimed over 512 jobs, and ran only 512. A give-back that every coordinator had in the free time counted as late. A second signal left a job whose proof was on its way.
- **Stops.** One amendment could stop every coordinator, and one prover's `--refuse` every offer. With workers, short proofs filled the coordinators' disks.
  A member's move could stop the network, or cut its clients off. On slow disks a lost leader was not replaced, and on slow links a node never caught up.
  A worker's full or hung disk held up uploads and repair. A proof of over 64 MiB could not leave its worker. A slow or failing history store stopped audits, and some recent reads.
  Large or wide batches kept one another out. A stalled cache disk idled a daemon. A daemon that was upgraded before its network got no new kinds of job.
  One unreadable segment, or one flipped bit, stopped a node. Proof of an overruled change stopped a newcomer. One signal to a zkVM's runner failed a sound leaf. The EVM batcher stopped after an abandon, and at large blocks. A backend outlived its killed host.
  A worker did not follow its coordinator's move. A daemon exited if it was given a backend before the amendment that adds it. SIGHUP ended a process that was starting. PEM files with a byte order mark were refused.
  A card with its two ports swapped stopped a node. A worker over its disk quota kept restarting.
- **Late batches.** Jobs, panels, shares and quotes counted on machines that refuse the rollup. A suspension forgot objections. One rollup's costly checks made another late.
- **Security.** Other members still served a worker that was revoked while its coordinator was down. A node that was catching up could follow a removed key. Wasted claims grew history for nothing.

## 0.2.1

Release 0.2.0, with the same formats and rules, and these fixes. Release 0.3.0 runs it, so nobody starts it by hand.

- An amendment that cut the price, and also resumed a proof system, could stop every coordinator for good.
- A node that falls back to 0.1.1 starts, though it has a `[history_store]`, or a backend that an amendment added.
- A change of members that is cancelled, and cannot end because a proof is lost, does not bar the upgrade.
- A node finds a member that has moved, though its log is older than the move.
- `coppice coordinator upgrade` succeeds if the network has switched, though a rollback followed at once.
- A node that has missed a switch does not call its log a fork.
- The switch from 0.1.1 is quicker with many open batches.

## 0.2.0

- The formats `lines` and `hex` skip blank lines and a byte order mark, and `lines` takes CRLF as a line's end. To keep those bytes, or to repeat a submission of 0.1.0 that had them, give `--format raw-lines`. `batch verify` still accepts the earlier proofs.
- After you abandon a batch that rewound, the next submission fails with `start_needed` until it has `--rewind-to` or `--start`. It used to start on the old fork with no warning.
- A rollup's depth is its batches' default, and no longer their limit. It may be up to 10.
- `rollup register` succeeds, and pays nothing, if you have registered that rollup on the same terms.
- `ledger list` shows the latest entries. With `--json` or `--from 0` it starts at the first, as before.
- From a job's 17th attempt on, an offer that ends without a claim leaves no record. `ListAttempts` and `WatchTree` skip its number, so page by `next`.
- New rollups on a backend that [declares its proofs' size and check cost](../docs/backends.md) burn a handling fee for those. To register on a backend, a majority of the coordinators must run it.
- The genesis file gives only the first rules: read `GetRules`. A new file has `version = 2`.
- Inner proofs over 8 KiB are [kept by a majority](../docs/data-plane.md), and no longer by every coordinator. So one node's data is [no whole backup of open batches](../docs/runbook.md#back-up).
- A restore from before a change of members stands only with `coordinator rollback`, and clients then run `coordinator accept-rollback`. Clients of 0.1.0 cannot read the membership of a network that has rolled back.
- A node that finds no leader [may listen for 3 s](../docs/recovery.md#the-boot-gate) before it votes. That includes a network's first start.
- A node stops if it cannot read its disk at a start (status 1), or finds a store of an unknown format (status 2). A read error on a config, key, genesis or anchor file gives status 1, so systemd tries again.
- `coppice status` fails with `split` if the network has two leaders or two eras.
- Provers may have 36,582 of a node's default 50,000 connections, so that operators and probes always get in. Raise `limits.connections` for more.
- A backend's standard error goes through its host's log, as `coppice_backend::output`.
- `wallet transfer` refuses the zero address, and a new keystore's prompt refuses an empty password.

### New for operators

- [Programs, plans and witnesses](../docs/guides/programs.md): `rollup register --program`, `batch submit --plan` and `batch verify --program`.
- `backends/openvm` proves [a rollup's own Rust program](../docs/guides/zkvm.md), and `backends/evm-rollup` proves Ethereum blocks with it. Both are unaudited.
- A batch has [any number of leaves](../docs/guides/operator.md#small-and-uneven-batches) from 1 to 1,024: `--leaves`.
- [Real time](../docs/real-time.md): a batch with a short window has its inputs pushed, and each merge starts before its offer.
- A rollup can [change its terms](../docs/guides/operator.md#change-the-terms) with `rollup set-terms`, and [its operator](../docs/guides/operator.md#hand-a-rollup-over) with `rollup offer` and `rollup accept`.
- `batch submit` takes `--max-fee`, `--start`, and `-` for standard input. `--sealed-at` takes Unix seconds, and offsets such as `+02:00`.
- [Alerts on one rollup](../docs/guides/operator.md#alert-on-your-rollup): `rollup check`, `rollup monitor` and `deploy/prometheus/rollup-alerts.yml`.
- [`WatchFinality`](../docs/api.md#waiting-for-a-batch) sends a batch's end with its proof. `batch status` and the explorer say [where its time went](../docs/api.md#where-a-batchs-time-went).
- `ledger totals` adds up each day, and `ledger list` takes `--since`. `coppice audit` reads the ledger in bulk, and resumes from its last result. `--full` reads every entry, as before.
- The explorer shows the rules, a rollup's costs, an operator's rollups, a prover's earnings over time, and batches that a rewind has orphaned. Provers can be sorted.

### New for provers

- [A price floor, and rollups to refuse](../docs/guides/prover.md#choose-your-work): `--min-price` and `--refuse`.
- An account may have eight hot keys, so a farm [changes its key](../docs/guides/prover.md#many-machines-one-stake) machine by machine: `wallet authorize --add` and `--revoke`.
- Spare stake can be withdrawn while the prover works.
- The daemon runs a leaf of a rollup's program before it claims, and [objects](../docs/guides/programs.md#if-a-leaf-cannot-be-proved) to a false leaf at no cost.
- A claim states its [extra time](../docs/leases.md#large-inputs) for a second download.
- At a second signal, the daemon gives back the jobs for which that is still free. It stops claiming a size of job on which it keeps running out of memory.

### New for those who run coordinators

- [Workers](../docs/guides/worker.md) add machines that store and check proofs: `worker init`, `run` and `revoke`.
- Old history can [move to an S3 store](../docs/guides/history-store.md), so that the disk stays inside a bound: `[history_store]` in `node.toml`.
- A majority can [amend the rules](../docs/guides/rules.md): fees, limits, the scheduler's numbers and the proof systems. See `coppice rules`.
- `coppice --version`, `coppice status`, the explorer and the metric `coppice_build` give the release and its commit.
- A node reads a renewed TLS certificate by itself, listens on IPv6 and IPv4, and fits its memory bounds to its cgroup.

### New for authors of backends, and for testing

- [The backend protocol](../docs/backends.md) carries programs, plans and witnesses, with the calls `execute_leaf`, `program_key` and `sample`. A backend opts in to uneven trees with `takes_uneven_trees`. Backends of 0.1.0 keep working.
- `backend test --only` runs some of the tests, and `backend example --vm` is a mock zkVM. Under `coppice_backend::serve`, standard output goes to the log.
- Scenarios have the keys `leaves`, `witness_bytes` and `workers`. Reports have `seal_to_proof_s`, and [split a batch's time](../scenarios/README.md#the-report). A drill's operators make all of the SDK's calls.
- `coppice bench` takes `--check`, `--backlog`, `--workers` and `--worker-cores`. `coppice bench market` times commands in large markets.

### Faster

- A dead or frozen leader is replaced as soon as the measured round trip allows.
- Answers wait for fewer round trips, and no command or read waits for a hash of the whole market.
- A backlog is worked off at the coordinators' full capacity. Scarce offers go to waiting jobs before races.
- Unanswered offers and stalled jobs are raced sooner. A job whose proof only waits for its check is not raced, and long jobs leave fewer machines idle.

### Fixed

[The journal](bugs/README.md) has each bug.

- **Lost data.** A failed sync could lose history, final proofs, blobs or log entries at the next reboot. A read error could make a node delete blobs, or give up its history. What a node cuts off a torn file is now kept, in `*.cut`.
- **Forks.** A machine that was restored from before a change of members could fork the network, and clients could believe it. A machine that was restored with its memory could vote on its old disk. Both now stop once [a peer that knows better](../docs/limits.md#old-disks-and-restores) reaches them.
- **Wrong answers.** A flipped bit in a node's memory could change a record of history, a final proof, a prover's welcome or the answer to a repeat.
- **Slashes.** A staller could keep its bond when a coordinator was removed, or rebooted after its key was revoked. A lease was slashed though no coordinator had its inputs: that batch is now failing, with `inputs_lost`.
- **Stalls.** Provers that hoarded leases could hold up a batch for minutes. A process froze when nobody read its output. One silent address hid the other addresses of its name. A false batch kept a backend's provers in their self-tests.
- **Hosts.** SIGHUP killed daemons. A backend could read the keystore's password, stop its systemd unit by running out of memory, or outlive its parent. On ZFS the ballast counted as free space. `CoppiceBatchLate` was silent after a long outage.
- **Clients.** Keystores, password files, keys and cards with a byte order mark were refused. `Operator::verified_proof` refused the proof of a batch that the same `Operator` had given its own tree. Calls that can never succeed, such as after a proxy's 413, were retried, and now fail with `unsupported`. Some keystores of ethers and early geth did not open. A huge file was read before it was refused. A running prover could be told to start.

## 0.1.0

It had version 5 of the market's rules, and layout 26 of the data directory.

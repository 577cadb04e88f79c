# The open bugs, with their seeds and runs

[The known issues](../../docs/known-issues.md) give each one line, and are the list to go by. Unless it says otherwise here, each has a test that is expected to fail: `git grep -A3 'Known issue:'` finds them.
A *case* is a script on real processes: `cargo xtask outside cases NAME` runs it. Many more bugs than are named here have a case in the group `open` of [the list](../../testing/outside/cases/LIST), whose first lines say what it stages.

## Lost data

- Disk images or snapshots that are under an hour old or are resumed while running, and backups with an earlier program (case `restored_old_program`), [can start their old era](../../docs/limits.md#old-disks-and-restores).
- If every other copy of an open batch's blob is lost, a member can [leave with the last](leaver-with-an-absent-worker.md): if it is silent for a minute from before its removal is agreed or up to 2 s after, as a dead one is. Only silence from before the agreement has a test.

## Wrong answers, and wrong slashes

- A [forgery under an unclaimed offer](forger-ends-its-offer.md) goes unpunished if a rival wins before any arrival is logged, which takes about 250 ms, or if 64 more offers of its job are withdrawn before any arrival, or 128 after.
- A key that is [a stranger's](stranger-gets-a-receipt.md) gets the receipt of a request that has applied, if its batch, or its program's rollup, is from before 0.3.0, or the key passes the account's filter of revoked keys. That changes nothing.
- A staller that gives its job back keeps its bond if its inputs were missing at any time of its lease. It can cost its record.

These have no test:

- Under OpenVM, or any backend that does not set `checks_spans`, a staller can [make a span good with one merge](span-made-good-by-one-merge.md) of its rivals' proofs, and keep the whole bond, unless the batch goes late. It earns nothing, and the miss is on its record.
- If one home's daemons of 0.2.0 on two networks are killed and come back as this release, one can take the other's default name, which costs the leases in hand.
  So can one that is given its sibling's only backend while both are down. One that comes back with no disk and a new host name does not find its leases either. Give each a `--machine`.
- Without `--network`, two lying coordinators can [lead `rollup deploy` or `bridge relay` to a made-up network](deposit-on-a-minoritys-word.md). That costs gas, and no tokens.
- A worker's revocation is lost if every peer is restored while its coordinator cannot reach them, and that coordinator is restored next.
- A sound batch is [shown as failing](../panel-waits-for-its-members.md#what-cannot-be-prevented) if every prover that can prove it is busy or away until its deadline, or stalls on it.
- A backend with a partial leak that passes its self-test can have its failure blamed on the job, and its daemon then declines that rollup for an hour. A server with several GPUs asks a second one first, and the OpenVM backend replaces its own processes.
- A daemon that is making good may log that it announced no slots, and should be started.
- A jam on the workers' lines gives no grace until each of a majority has had one proof whole. The guard `slashed_on_full_worker_lines` tries that, and holds.
- For what happened before 0.3.0, a give-back of an expired lease is answered `applied`.

## Stops, and resources that others can use up

- A backup from the first seconds after a switch, before its node has dropped the earlier log, counts as the earlier release's. After a rollback to it, a member that took no part waits until its data directory is emptied, or undoes the rollback if it starts with the rest. This has no test.
- A member of a lost era that missed the rollback, and most of whose era did not sign it, [keeps new clients waiting](node-from-a-lost-era.md) until its operator runs `coordinator rollback` there.
- Each of these was seen once or twice, and has no test: a card with swapped ports strands a node of 0.2.1; a mistyped card after a true move strands that coordinator's workers.
- While something is written off, a change whose leaver dies after the agreement, and before it has denied having that, waits until it is cancelled and agreed again.
- After a rollback to the time of 0.1, a node that is wiped within about a minute of the first switch exits with 2 (case `rollback_to_first_release`). Start it again a minute later.
- A worker that is not in `anchor.workers` does not follow its coordinator's move until its `worker.toml` is edited, if no founder is left at its first URL. This has no test.
- A killed `coordinator backup` [leaves its hidden draft](backup-and-a-clock-set-back.md), `.tmp*.unfinished`, beside the file. This has no test.
- While a blob is lost, a worker [dials itself](worker-dials-itself.md) and logs each failure. This has no test.
- A dead sector in the trust anchor, the key or the `owner` note stops a node's start. A coordinator over its disk quota keeps restarting. These have no test.
- If another program keeps taking every free byte of a node's disk, the log uses up the space that the node has set aside (its *ballast*).
  By calculation, the node stores proofs for about 20 minutes,
  and after about an hour it waits for space.
- Coordinators no longer pass on the changes that 0.3.0 overruled. So the proof of one stops a member that lacks `anchor.overruled`, until that file is copied to it. `the_same_proofs_stop_a_member_that_has_not_overruled_them` shows the stop.

## Late batches, and fairness

- Some feasible [random scenarios](shares-of-unwilling-machines.md) have late batches: the survey's seed 500121 with `--conditions=refusals`. So does the scenario of 570192 with `--servers` under other luck, when several of its seven servers are away at once.
- `half-the-cost.toml` [misses its target](../late-at-full-size.md), on separate machines and in the simulator. Blocks wait for their bytes between workers. Two tests in `crates/lab/src/sim/tests/pushes.rs` are expected to fail.
- A gang of servers that drops the notices of crowns, or forges on them, earns less, but can keep over half of its offers for minutes.
- Once in about 5,000 runs of the market's fuzzer, two merges of absurd work waited beside an idle machine, under the policy `duplicate`. This is untraced, and has no test.
- A fast server earns about 6% more by [posing as small machines](../../docs/economics.md#attacks-by-servers). On about half of other seeds than its own, `servers.toml` exceeds its limit of 6% extra work, by up to 0.4%. `posing_as_small_provers_does_not_pay` and `servers_meet_their_expectations_on_every_seed` are expected to fail.
- Servers on [standby](../../docs/scheduler.md#3-which-rollup-goes-first) idle while a rollup above its share is late. That happens in `drills/quarter-target.toml` on [seeds whose outage takes over 40% of the slots](../whole-servers.md#the-quarters-hard-seeds-and-lending-standby), its own among them. This has no test.
- A flood that fills the coordinators' CPU [slowed small rollups](../overload-on-real-processes.md) by 10 to 20 times. Rollups now take turns at offers, but that has not been measured on real processes.
- [Thin lines](../full-lines.md#what-is-missed) carry a half to three quarters of what they could, and a flood on them slows small rollups by up to 8 times.
- A drill whose provers are starved of CPU [reports `fair_slashes`](starved-provers-in-a-drill.md) for proofs that they sent too slowly. This has no test.
- The outside checker can [fail on `P44` and `P24`](../outside-check.md#with-spans-and-the-bridge-for-release-04) when a last-moment proof meets a storm, as in seed 4001. That is a proof in doubt, for which its judge makes no exception.
- If a network's very first long proofs are a burst, on lines of 50 Mbit/s or less, it can cause elections until the lines have been measured. This has no test.
- A stall on a program's job [holds its slot](stalls-on-programs-use-up-slots.md) 2.5 times as long as on another, which can make batches late.
- Such stalls make the seeds 610020 and 610067 of `--conditions` late. Seed 610071 is late too, untraced and with no test.
- A newcomer's [wait for its first job](newcomer-waits-for-a-trial.md) has no bound while better machines are idle: about an hour with batches of one leaf, and for ever if every window is too short.
- While commits take seconds, a late mark reaches streams that much later. No read shows the batch as on time meanwhile.
- With windows of 10 s, the strategy `trial-farming` [may earn more](../whole-servers.md#standby-in-a-small-fleet) than honest work. It gained 2.9% over 64 seeds, and about 6% over 32 on later code, with standard errors of 3 and 4%. `farming_trials_does_not_pay_in_short_windows` is expected to fail.
- Beside machines of one slot, a busy fleet of servers makes 45 offers for 100 jobs, where the limit is 30. `a_busy_fleet_keeps_its_spans_beside_small_machines` is expected to fail.
- Where a rollup is alone, [jobs that are far harder than declared](hard-jobs-were-raced-many-times.md) cause about 370% extra work on four seeds of twelve, where the limit is 300%. Their test is expected to fail.
- After half of the fleet leaves, [the price](../price.md) takes 35 minutes to bring the load under 75%, where the aim is 30. Its test is expected to fail.
- A very long job needs an extra long lease (*overtime*). Where a rollup's share of a busy fleet is only a few slots, stallers can hold them all. A job that needs over 16 times its declared work is then late.
- In a network's first batch, a stall costs about 3.5 job times at eight leaves, and not 1.25, if four or more provers hold all the leaves and all of them stall.
- Endless jobs that came while the fleet was idle keep about half of it until their leases end, or three quarters under several names.
- Among seven or more active rollups, one that sends more than an equal share can get less than that, while older ones keep their steady use.
  The rule `scheduler.most_standing = 0` ends that, but lets a flood under many names make others late.

## Speed

- On long links the market's time moves in steps of up to 1.5 round trips, so a race can start that much too early or too late.
- Windows of 10 s across continents need coordinators with idle cores. With four drills on one machine, `real-time.toml` had 6 to 10% of its worst rollup's batches late. Alone it had none, with 0.6 s to spare. This has no test.
- On hosts without BBR, a block across continents takes twice as long as with it: [see the figures](../../docs/benchmarks.md#one-block). This has no test.
- On one machine of 32 cores, `real-bytes.toml` has every batch on time, but a stretch of 2.06, where 2 is expected. This has no test.
- Single jobs with tiny proofs are about as fast as in release 0.1.0, where 1.3 times is the target. [Other targets are missed too](../../docs/benchmarks.md#what-is-missed). These have no test.

## Tests

- The planted bug `silence-is-consent` [survives the 40 seeds from 30000000](planted-bugs-that-seeds-miss.md), and six other trials were not run to their end.

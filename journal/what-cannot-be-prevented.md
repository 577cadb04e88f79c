# The losses and wrong answers that nothing inside can prevent

Each row gives two runs in which the node or client that must decide has the same state, and gets the same bytes. It must go on in the first, so no rule can stop it in the second.
[The limits](../docs/limits.md) have a line for each. [An earlier entry](restore-limits.md) has three more such pairs.

## Restores

| it must go on when | so it also goes on when | what narrows it |
|---|---|---|
| The power of all members fails for ten minutes | Images of all their disks, ten minutes old, are restored. Removed members' images count, and so do older ones on machines that take their time from the disk | [The hour](old-disks-expire.md). A client that has seen a later write refuses them |
| Member A dies, just as B returns from ten minutes away and C from a pause | C is restored with its memory, from before the writes that only A and C had | B must have been away since the snapshot, for under an hour. A's first message stops C |
| A majority of virtual machines is paused and resumed | They are resumed from snapshots, with their memory and their clocks | The same client |
| An operator says `resume` after a long outage | An operator says it of a backup | Half of the operators must say it |
| Release 0.3.0 starts on its own files | A backup brings back that program | Nothing in a later release runs there |

We looked for more in the second row. To have a third member confirm each majority would stop the network whenever one of three is down.
A hypervisor's generation id is outside the node's state, but a checkpoint of a process changes none, and not every hypervisor has one.
Only a witness outside the network, which every start must ask, would close these rows. It would also stop every start while it is out of reach.

## Lost copies

| case | why nothing can be done |
|---|---|
| A majority of disks is old or empty at once, or more than `old_disks`, or one under `--trust-disk`, or a majority loses its workers' disks | A write is acknowledged once a majority has it. No copy need be left |
| Every other copy of an open batch's blob is lost, and the members remove its last holder while that is cut off | A holder that is cut off sends what a dead one sends. A dead member must be removable, and a majority has agreed to the removal during that silence. The operator still has the batch |
| Release 0.2.0 made a batch final whose proof nobody has | The bytes are gone. Since 0.3.0 a batch is final only once a majority has synced its proof |
| A worker's revocation is lost when every coordinator is restored in turn, each out of the others' reach | Every copy is gone. Revocations are files and not entries of the log, since a node links its workers before it has a log. In the log they would be lost by the same restores |

## Answers

| case | why nothing can be done |
|---|---|
| Whoever saw a refused request sends it again before it expires, and it then applies | Those are the bytes of the signer's own second try. To remember refusals would let anybody fill the state for free. The SDK calls such a request unsettled until it expires, which is true |
| For a request from before 0.3.0, a stranger can get the receipt, and an expired give-back is called `applied` | Those records name no signer and no outcome. Nothing changes by the answer. A filter of revoked keys, being bounded, can likewise pass a stranger's key |
| The audit of 0.1.0 cannot judge newer features | It is a released program. It says so, and exits with 3 |
| Stolen keys of a former majority mislead a client that knows no later era, or a restored node | They sign what their owners could have signed, in a network that never changed |
| A member lies inside Raft, or to a prover that skips the daemon's checks | To survive a liar takes more than two thirds of the members for each write. Five could then lose only one |
| A majority's clocks are wrong, or a backend is unsound | Each is the only judge of its matter |

## Every limit of release 0.4.0

[Limits](../docs/limits.md) has those that a user should know. This is the whole list, with the rare corners.

### Old disks and restores, in full

**No copy is left:**

- A majority of disks is old or empty at once, or more than `old_disks`, or one under `--trust-disk`. Or a majority loses its workers' disks.
- An open batch's blob has one holder left, and that member is removed while it is cut off. The operator must submit again.
- Every coordinator is restored in turn, out of the others' reach. That loses a worker's revocation.
- Release 0.2.0 made a batch final whose proof nobody has.

**A restore looks like a pause:**

- A majority of an era, removed members included, is restored from images or snapshots that are under an hour old by its clocks, or that are resumed while running. Nobody who knows better reaches it.
- One machine is restored with its memory. It makes a majority with members that have been away since the snapshot, for under an hour.
- Half of an era's operators run `coordinator resume` on old backups.
- A backup brings back an earlier release's program, with that release's faults.

**Keys are stolen:** a majority of the keys in a restored trust anchor can stop or mislead its node. So can a removed majority of a later era, if no present member calls within 3 s.

A restored node stops as soon as a member or a client [shows it a change](../docs/recovery.md#the-trust-anchor) that it has forgotten. If it has meanwhile made a rival change, the proof stops only the nodes that signed both.

- After an hour with no majority, the nodes [wait for their operators](../docs/runbook.md#a-node-waits-for-its-operator).
- After reboots that leave no majority running, a member that is gone for good [blocks the start](../docs/runbook.md#the-majority-is-lost), and so can one that is being removed. It may hold the only newer copy.
- Without a majority of the keys, the network is over.
- A node whose `owner` file is [cut short at just the wrong place](bugs/owner-note-cut-short.md) stops, and needs an empty directory. The file then looks like an older layout's.

### A lying coordinator, in full

| harm | how |
|---|---|
| falsify the log | It lies about what is not yet committed. As leader, it gives different records to two halves of the others, and confirms both |
| delay | As leader, it orders commands to its liking. It holds one for some seconds, a bundle over 1 KiB for some minutes, or all of them for as long as it likes. That looks like a slow machine or line |
| falsify a read | Reads are not signed. That affects estimates, curl, the explorer and `--trust-one`. In the SDK and the command line, writes, a batch's end and [every amount](../docs/api.md#amounts) go by a majority |
| hide a restore | It names an early head of history, so that its client misses the loss of later writes |
| have a prover slashed | Only one that, unlike the daemon, does not sign its `terms` and confirm endings elsewhere |
| idle a daemon | As its gateway, it hides offers for a minute or two, until the daemon moves |
| waste work | It reports that heartbeats have stopped, so that about one job in 33 is done twice. While checks are costly, it delays proofs by half a second, or more under a backlog |
| serve a false snapshot | As leader of three, [while the third is down or silent](bugs/one-peers-word.md). It can also [keep the third from serving](bugs/diverged-replica-serves.md) |

A client is only as safe as its URLs, so give it those of all present members, each with its address. Otherwise:

- Liars that [were once a majority](bugs/former-majority.md) can give any answer to a client that has never seen a later era, and hears of none. They can also stop a client that is given one of their URLs.
- At a URL that names no address and was never a member's published one, a liar can vote as any member, just as that member's proxy would. A majority of such URLs decides for the client.
- One liar can make up a whole network for a client that has neither the network's id nor a second URL that answers. Two can for any client without the id, so `wallet deposit` asks a majority.

Until a removal is complete, the leaving key and the members that have not heard of it can be a majority. A node that is cut off cannot know of it.

### Answers, clocks and memory

- Whoever saw a refused request can send it again until it expires, and it may then apply. Those are the bytes of the signer's own second try.
- Records from before 0.3.0 name no signer, and the filter of revoked keys is bounded. So [a stranger can get a receipt](what-cannot-be-prevented.md#answers), and an old give-back that expired is called `applied`. Nothing changes by it.
- The audit of 0.1.0 cannot judge newer features, and exits with 3.

Clocks are the only source of time. With a bare majority a slow clock holds the time back, and a majority's wrong clocks mark batches late.

Nodes [check their memory](../docs/replication.md#damaged-memory-and-diverged-copies) as they read it. But an answer can be damaged after the last check, and only a client that asks a majority sees that.
A mistake in the market that every replica makes alike stops nobody.

### Slashes and backends

| an honest prover can lose its bond | because |
|---|---|
| if it is cut off until it can no longer make good | it looks like a staller |
| if it runs out of time, and another then proves the job quickly | an operator can understate a backend's work, and prove it beforehand |
| if it [loses its disk](bugs/restart-on-a-new-disk.md), and the second download is then slowed or spoilt | a lease has only about one download's time to spare |
| if it has stopped or is cut off, and [each coordinator that had its proof](bugs/first-holder-loses-its-disk.md) loses it before telling anybody | what is left is just what a staller leaves |

| a cheat can escape | because |
|---|---|
| by pleading lack of time, if the winner is slow | an honest prover sends the same report |
| by [showing a valid proof to only a minority](bugs/withheld-proof-in-doubt.md) | with the coordinators that are down, have rebooted since, or lost a disk during the lease, that may have been a majority. Unless their word settles it in time, the lease is excused: unpaid, with a miss on the record, and its job reissued on time |
| with [junk that nobody can check any more](bugs/forgery-unchecked-after-a-restart.md) | its holder went down before the check, or had no space and restarted. It is excused likewise. A liar can [pose as such a holder](bugs/false-answer-to-an-inquiry.md), if the prover has signed a request for that lease |
| with a proof that crashes every checker | it looks like a valid proof beside a broken backend |
| with only its bond lost, for a forgery | evidence is kept for good. A forgery [gets no verdict](bugs/forgery-on-short-disks.md) if only open batches' space is left, or if its prover's stake cannot pay for its bytes |

Whoever knows a proof that crashes one can dodge a slash for each slot of each new staked account. Each such account also [restarts one checker](bugs/new-accounts-restart-checkers.md).
So a crowd of them can hold up batches, and provers with fewer good proofs than the crowd has together.

### Load, in full

- Deadlines need spare capacity, and a window longer than the critical path. A majority of provers is not a supply of work.
- Jobs go by speed, so slow provers earn little or nothing while faster ones are idle.
- A sound batch is shown as failing if every prover that could prove it [stalls, or stays away until the deadline](panel-waits-for-its-members.md#what-cannot-be-prevented).
- A job that needs longer than its window, and over 16 times its time to due, is shown as failing. It looks endless.
- Enough money uses up the spare space of any disk, and a flood that fills a link must be stopped upstream.
- Of more connections from one address than there are seats for strangers, [some must try again](bugs/handshake-line.md). Before its handshake, a newcomer looks like the rest.
- After a sudden fall in a node's capacity, its queues are long until [the proofs under way](bugs/steep-fall.md) are done. An offer cannot be taken back.

**Names are cheap,** so [nothing shows which rollups are a flood](bugs/first-names-booked-the-fleet.md). A rollup that an equal share keeps in time always has that share. One that sends more may be late.
Among seven names or more it also yields its share to rollups that have steadily used more, which is a known issue: no scheduler can both keep those in time and give equal shares. For equal shares, [set](../docs/guides/rules.md) `scheduler.most_standing` to 0.
Steady rollups are not protected against names that each stay under an equal share, or for use that they have not made before. A short window that can be kept is served sooner.

### Proofs, programs and rollups

- By default the proofs are stand-ins: hash puzzles that say nothing about what the transactions do, and that cost
  CPU time only if the network's `hashes_per_second` is raised. The real ones, with [OpenVM](../backends/openvm/README.md) and
  [Plonky2](../backends/plonky2/README.md), are unaudited. Only OpenVM's are [wrapped for a chain](../backends/openvm/README.md#wrapping-for-an-evm), and so far only with test parameters.
- [The bridge](../docs/guides/ethereum.md) and the other contracts are unaudited, and have run only on a local anvil. A network that was founded without a bridge has play money for good.
- `coppice audit` recomputes rewards only in the stand-in's final batches that had spans. History does not keep the work of a backend's leaves.
- The explorer has no Ethereum node, so only `wallet balance` shows what is arriving or claimable. `dev --chain` cannot carry on from an earlier run.
- [Programs and witnesses](../docs/guides/programs.md) are public.
- A zkVM program that passes the limit on its host's memory or CPU time costs an OpenVM prover [a restart](../backends/openvm/README.md#what-it-costs) besides the execution. It costs no stake.
- When a rollup [changes its proof system](../docs/guides/operator.md#change-the-terms), nothing checks that both systems mean the same by a state.
- The network cannot tell a very long job from one that never ends. If a job needs longer than its rollup's window, and over 16 times the time in which it was due,
  it is shown as failing. The operator learns of that after one window or several.

### Capacity and floods

- Deadlines hold while the load is at most three quarters of the honest, reachable capacity. Beyond
  that batches are reported late, never dropped (only their operator can abandon them), and then refused at the backlog limit.
- A rollup can count on [an equal share of the fleet](../docs/scheduler.md#what-it-cannot-do). If it has steadily used more, it keeps that much too, but only against rollups that send more than their own shares.
  Rollups are cheap to register, so nothing tells a new rollup from a flood that starts with it. [Economics](../docs/economics.md#what-is-still-open) lists what else an attacker can buy.
- Proof systems that share machines do not lend each other room, and a quote does not count another system's queue.
- Stored bytes and new accounts [burn a fee](../docs/economics.md#fees-that-are-burnt), and history is kept for good, on the disk or [in an S3 store](../docs/guides/history-store.md#limits).
  Enough money can use up the disks' spare space. The coordinators then stay up, finish the open batches and
  refuse new ones. [Security](../SECURITY.md#known-and-open) lists what is open.
- Connections use TLS with nothing to set up. A flood of junk is [made to wait](../docs/api.md#limits)
  while staked provers carry on, but one that fills a coordinator's link must be stopped upstream.

### Failures and restores of coordinators

- Coordinators may crash, pause, be cut off or lose their disks, but are trusted not to lie inside
  Raft. A coordinator that has lost a worker counts as failed until it has repaired.
- A network [grows](../docs/runbook.md#replace-add-or-remove-a-node) only while the members that serve would still be a majority afterwards. None shrinks below three, and a new one of one or two never grows.
- After an hour with no majority, the nodes [wait for their operators](../docs/runbook.md#a-node-waits-for-its-operator).
- Any majority serves, even after all its processes restart. But a *rebooted* machine may have an old disk, so it needs
  a working majority of the others, or else an answer from **every** member. Replace a dead member soon: an alert says when.
  A network may be founded to need [fewer answers, and to survive fewer old disks](../docs/runbook.md#old-disks-or-absent-members).
  A machine that is restored together with its memory can vote on an old disk until it hears from [a peer that has seen it since](../docs/runbook.md#the-watermark).
- Machines that are [restored from before a change of members](../docs/runbook.md#restore) stop when any member or client shows them that change.
  If nobody can reach them, they wait. [A few restores](../docs/limits.md#old-disks-and-restores) leave no sign, and those machines serve from their old state meanwhile.
  Stolen keys that were once a majority [can mislead](../docs/limits.md) a restored machine that no present member reaches.
- A rollback to a backup of an earlier release [does not shut out](../docs/recovery.md#generations) a member that kept the lost history. Run the command there before you start it.
  Nor does a restore that ends with `resume` in place of a rollback: such a disk can then [serve that history](bugs/history-of-a-dead-log.md) for a while.

### What a client can trust

- Reads are not signed, so one coordinator can falsify what curl, the explorer or a daemon's log shows. [Amounts](../docs/api.md#amounts) in the SDK and the command line, the fate of a write or a batch, and an
  audit go by a majority, so they need one in reach.
- Nothing indexes rewinds. To say whether a batch is orphaned, a command reads every later batch, and says that it does not know if `--timeout` runs out.
- A signed request that was refused can be sent again by whoever saw it, until it expires: the copy has the same bytes as your own second try.
  The SDK's expire in a minute, but for a witness, which lasts while its batch is open. Give yours [an expiry](../docs/api.md#expiry), and name the batch's data in an abandon.
- A client that is cut off from the agreement on a change until all the old addresses are gone needs a new URL.
- Coordinators that were once a majority can deceive a client that has never seen a later set of members, hears from nobody who shows one, and has [too few later members in its URLs](../docs/api.md#whom-a-client-believes).
  To it, that looks like a network that never changed. Give the URLs of all present members, each with its address.

### Provers' bonds

- A prover that is away until its lease can no longer be [made good](../docs/leases.md#making-good) loses the bond, since it looks like a staller. In a late batch that is at the expiry.
- While a coordinator is down, or after one has rebooted or lost its disk, a prover that shows its proof to only a minority can keep its bond, unpaid. That gains it something only in a late batch.
  It looks like one whose proof reached just a majority. And a valid proof is slashed if each coordinator that had it fails before it has told anybody, and it is not sent again by the last moment.
- A daemon that loses its disk under a lease must fetch the inputs again. The lease has time for that on a steady line, but not on one that then slows down.
- A prover that cannot finish even by the last moment loses its bond if the winner was quick. A staller that pleads lack of time keeps its bond if the winner was slow.
- A machine whose uplink carries only some of its slots' proofs in time goes on claiming. `max_at_risk` bounds its loss.
- A machine that is too small for a rollup's jobs looks like one whose backend has leaked. The try on a new process usually outlasts the free give-back, so it risks the bonds of the jobs in hand before it declines that rollup.
- A staller on a program's leaf can keep its bond by objecting. It is then kept from that rollup for twice as long each time.
- Jobs that nobody can prove can keep a daemon from sound jobs of their kind for 25 s in each hour, since it cannot tell them from a fault of its own.
- Each batch that nobody can prove can cost a daemon one self-test, during which its other jobs wait.
- Until one of its URLs answers, a daemon stakes no more than it did before.
- On long links, [the free time](bugs/give-back-overtakes-its-receipts.md) of a job of under a second can end before its prover hears that it has the lease.
- A daemon whose only URL is down finds no other member if its home has seen neither release 0.3.0 nor a change of members.

### Upgrades

- A network [upgrades in place](../docs/runbook.md#upgrade) from any release, but cannot go back once it has switched. A data directory from before 0.1.0 is refused, and left untouched.
  Until the switch the nodes run an earlier release, with its faults: under 0.1 and 0.2, a founder that is restored from before the network grew can fork it.
  A disk from the time of 0.1 finds members that have moved since only through `[peers]`.
- A rollup that abandoned batches [before the upgrade](bugs/rewind-abandoned-before-the-switch.md), and is idle until its last event has gone to a history store, must name its next batch's start while that store is out.

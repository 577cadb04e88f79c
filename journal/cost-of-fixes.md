# What the fixes cost

[Each bug's own file](bugs/README.md) has its cost. These are the ones that users will notice.

## From 48445ee to release 0.1.0

**Speed.** `coppice bench` ran on the old and a newer commit in turn, three times each, on one busy host of 32 cores. The fixes up to
`dc32253` cost nothing beyond the noise. Those up to `a598ca6` cost about a quarter of the throughput: 31%, 22% and 18% in the three
turns, of which the last was the quietest. Those up to `7eebc49` cost 22% at the median, and all of them, at `11911a2`, 24%. The cost was not traced to one fix. The likely ones are that
[every answer waits for a majority](bugs/diverged-replica-serves.md), and that [a memo is synced with each proof](bugs/restart-forgets-a-proof.md).

| commit | jobs a second | p99 acknowledgement, ms | coordinators' CPU a job, µs |
|---|---|---|---|
| `48445ee` | 9,217, 8,821, 9,209 | 160, 169, 157 | |
| `dc32253` | 9,073, 8,221, 9,381 | 162, 181, 156 | |
| `48445ee` again | 8,601, 8,361, 8,944 | 172, 174, 165 | 2,225, 2,266, 2,138 |
| `a598ca6` | 5,925, 6,527, 7,324 | 208, 197, 176 | 3,169, 2,931, 2,675 |
| `48445ee` again | 9,613, 8,673, 9,294 | 157, 170, 159 | 2,021, 2,179, 2,054 |
| `7eebc49` | 7,229, 6,878, 7,298 | 183, 190, 183 | 2,729, 2,797, 2,662 |
| `48445ee` again | 8,845, 9,045, 9,195 | 163, 166, 159 | 2,155, 2,067, 2,083 |
| `11911a2` | 6,253, 6,877, 7,086 | 202, 184, 184 | 3,044, 2,799, 2,749 |

| kind | cost | for |
|---|---|---|
| format | The layout is 26 and the rules' version is 5. An older directory is refused, and cannot be converted | many |
| protocol | Peers have new messages, so old and new coordinators cannot be mixed. New fields of `coppice.v1` are optional | many |
| availability | Signing, an audit, and a batch's status or proof need a majority in the client's own reach | [one coordinator's word](bugs/one-coordinator-answers.md) |
| availability | A repeat with `--nonce` or `--sequence` that is refused for a reason that can pass has status 5, not 3 | [refused, then applied](bugs/refused-then-applied.md) |
| availability | A removal is not complete, and its leaver stays up, while the key could mislead an absent member | [removals](bugs/removal-reported-early.md) |
| availability | A node that hears of a later run of its key stops. A cancelled newcomer needs a new key | [old disks](bugs/stale-watermark.md), [newcomers](bugs/cancelled-newcomer.md) |
| availability | A daemon that has lost its `max_at_risk` takes no job until its owner raises that, even after a restart | [the limit](bugs/over-the-limit.md) |
| availability | A daemon with a `max_at_risk` needs a majority in its reach | [hidden slashes](bugs/hidden-slashes.md) |
| availability | To read through a gap in its history that it has not filled, a node needs two peers | [one peer's word](bugs/one-peers-word.md) |
| availability | Former members whose URLs a client is given can delay or stop it | [former majorities](bugs/former-majority.md) |
| protocol | An abandon that was refused because its batch did not exist must be signed anew, with the batch's data or an expiry | [refused abandons](bugs/refused-abandon.md) |
| disk | A node really takes 48 MiB, and the space that open batches have reserved | [other programs](bugs/others-fill-disks.md) |
| money | If a hot key is revoked before its delivery has reached the log, the proof counts only after the expiry, when a rival may have won | [revoked deliveries](bugs/revocation-voids-a-proof.md) |
| capacity | Very long jobs leave a part of the fleet idle. With a few fast machines among slow ones, extra work can rise from 9% to 24% | [the reserve](bugs/no-slot-for-a-first-batch.md), [slow machines](bugs/slow-machines-missed-deadlines.md) |
| speed | Every read, receipt and notice waits one more round trip and a sync | [divergence](bugs/diverged-replica-serves.md), [the commit point](bugs/commit-point.md) |
| speed | Under load a read or a refusal waits for a digest of the whole market: up to 0.1 s at 1 MB, and 0.35 s at 10 MB | [divergence](bugs/diverged-replica-serves.md) |
| speed | A market of over 2 MB or so is saved every 30 s even at rest. A node whose state no majority shares saves nothing, and its log grows | [replay](bugs/slow-restart-at-rest.md), [damaged snapshots](bugs/damage-spread-by-a-snapshot.md) |
| money | A proof that only a minority had in time is not paid | [late proofs](bugs/late-proof-paid.md) |
| speed | An order takes five round trips, not two, and a batch four, not one | [one coordinator's word](bugs/one-coordinator-answers.md), [expiry](bugs/refused-then-applied.md) |
| speed | A reboot takes two more round trips and a sync. A restart takes a second more if a member is silent | [old disks](bugs/stale-watermark.md) |
| speed | Eight pings a second from each follower | [a deaf leader](bugs/deaf-leader.md) |
| speed | Answers wait about 0.3 s after an outage, and about 0.1 s after a peer's snapshot | [stale time](bugs/late-after-a-pause.md), [divergence](bugs/diverged-replica-serves.md) |
| speed | Opening a new keystore takes about 0.2 s more | [keystores](bugs/weak-keystores.md) |
| speed | A job is shown as failing after 32 reports, not 16 | [panels](bugs/sound-job-shown-as-failing.md) |
| speed | The policies `timeout` and `duplicate` notice a stall 9 s later, so their published figures are too good | [short leases](bugs/leases-too-short-for-the-network.md) |
| money | A backend's open batch locks a deposit: at the default rules 40,000 a job, or 20.4 million at depth 8 | [reserved space](bugs/unpriced-backend-space.md) |
| format | A trust anchor holds the proof of each era, so older anchors and clients' notes cannot be read. A change of members takes two more commits | [false anchors](bugs/learner-s-false-anchor.md) |
| availability | After a start, a node shows `repairing` and no slash counts on its word until it has asked the others what it may have lost | [lost memos](bugs/slash-on-a-forgetful-word.md) |
| availability | A daemon with a wrong URL waits, and says why, where it used to exit | [starts in an outage](bugs/daemon-starts-in-an-outage.md) |
| protocol | An offer with large inputs can be held without a bond while they are fetched | [spoilt downloads](bugs/dragged-download.md) |
| speed | After a long overload, offers pick up more slowly: in a model, a burst takes 41 s for 26 | [steep falls](bugs/steep-fall.md), [slow seconds](bugs/slow-second-holds-offers-back.md) |
| money | A window that is too tight for its tree pays about 2% more | [short windows](bugs/short-window-jumped-the-queue.md) |
| speed | After an outage, a stalled lease is raced up to 3 s later | [races after an outage](bugs/outage-starts-races.md) |
| disk | A daemon syncs large inputs to its disk before it claims them | [restarts](bugs/restart-loses-inputs.md) |
| speed | Under load, a read of the market or a refusal waits for a digest of it. By calculation that is up to 0.1 s at 1 MB of state, and 0.35 s at 10 MB | [divergence](bugs/diverged-replica-serves.md) |
| availability | Of three members, a leader that has given one a false snapshot can keep the third from serving | [divergence](bugs/diverged-replica-serves.md) |
| disk | A snapshot is saved only once a majority has confirmed it, and a large market is saved at least every 30 s | [spread damage](bugs/damage-spread-by-a-snapshot.md), [slow restarts](bugs/slow-restart-at-rest.md) |
| disk | Nodes on one file system take all that open batches reserve, while four times as much stays unused | [other programs](bugs/others-fill-disks.md) |
| speed | An endless job is reported only after 2 to 7 windows, and may hold a part of the fleet until then | [slow fleets](bugs/slow-fleet-fails-sound-batches.md) |
| speed | An expired lease is slashed one round of readings later | [censored reports](bugs/report-in-the-grace-censored.md) |
| speed | A daemon whose download takes over half of the lease gives up its first offer. Each give-back is a call to a majority | [new disks](bugs/restart-on-a-new-disk.md), [late proofs](bugs/no-report-after-a-late-proof.md) |
| availability | A follower that is behind takes a list of members only once it has applied the agreement to it | [removed keys](bugs/keys-named-by-a-removed-key.md) |
| memory | Each backend has 3 to 9 checking processes, not 2. On a full disk up to 64 MiB of history waits in memory | [poison](bugs/new-accounts-restart-checkers.md), [other programs](bugs/others-fill-disks.md) |
| memory | Up to 512 MiB more for uploads | [room for proofs](bugs/batches-crowd-out-proofs.md) |

## Release 0.3.0

`coppice bench` and `coppice drill scenarios/one-block.toml --provers-per-process 8` ran on 0.2.0 and on `1a5f7f12` in turn, three times each, on a fresh machine of 32 cores.

| | 0.2.0 | `1a5f7f12` |
|---|---|---|
| jobs a second, tiny proofs, for 8 s | 7,310, 6,474, 5,487 | 6,345, 6,309, 6,541 |
| 250 kB, for 5 s | 1,866, 605, 450 | 866, 1,431, 938 |
| 1.3 MB, for 4 s | 202, 240, 303 | 196, 224, 242 |
| one block, median seconds from seal to final | 5.31, 5.28, 5.23 | 5.55, 5.64, 5.63 |
| the slowest of its ten batches | 5.49, 5.56, 5.32 | 5.96, 5.91, 5.72 |

One block takes about 0.35 s longer, which was not traced to a fix. A cost in throughput is not ruled out: the host was busy during the second and third runs of 0.2.0.
Against its one quiet run, tiny proofs are 11 to 14% slower, and 250 kB 23 to 54%. An earlier comparison, at `8656326c`, gave 7,210, 5,951 and 6,614 against 6,432, 6,221 and 6,316 with tiny proofs,
and 1,250, 819 and 746 against 1,310, 1,261 and 760 at 250 kB.

| kind | cost | for |
|---|---|---|
| availability | A network of one or two waits for its operator after a reboot. Three founders grow to six at most | [restored founders](bugs/restored-founder-forks.md) |
| availability | A frozen leader is replaced after 1.2 s, and not 0.3 s | [slow disks](bugs/elections-on-slow-disks.md) |
| availability | A drain, or a change of members, waits for a repair, an absent worker or the history store | [drains](bugs/drain-without-evidence.md), [leavers](bugs/leaver-with-an-absent-worker.md), [stores](bugs/whole-before-seeing-the-store.md) |
| time | Finality takes one more sync and commit | [custody](bugs/final-before-safe.md) |
| time | A give-back takes one more round trip | [forgeries](bugs/give-back-overtakes-forgery.md) |
| availability | Three members grow to five only while all three serve | [absent members](bugs/absent-member-and-restores.md) |
| availability | A node links no worker until it has reached a majority | [revoked workers](bugs/revoked-worker-still-served.md) |
| disk | Five nodes on one file system need about nine times the free space | [ballast](bugs/promised-space-not-held.md) |
| availability | After a snapshot, a node's older history needs its peers until the chain vouches for it | [dead histories](bugs/history-of-a-dead-log.md) |
| availability | A power cut everywhere, just as a growth goes joint, needs the newcomers or an operator | [growth](bugs/growth-waits-for-a-dead-member.md) |
| time | A rollback excuses every open lease, so those jobs are proved again | [lost changes](bugs/slashed-after-a-lost-change.md) |
| time | A hedged copy of a long proof waits for a sample of the line | [thin uplinks](bugs/proof-on-a-thin-uplink.md) |

## Releases 0.4.1 and 0.5.0

| kind | cost | fix |
|---|---|---|
| time, disk | `backup` took 1.2 to 2.2 s for 6 to 60 MB, and not 0.8 to 1.0 s. `verify-backup` needs room for a copy of the data. A node that lacks history or proofs is not backed up without a flag | [backups](bugs/backup-lacks-final-proofs.md) |
| availability | A network of one or two waits for its operator after a reboot, as under 0.3.0 | [replaced members](bugs/replaced-sole-member-serves.md) |
| time | A member whose clock leaps holds finality and the lease clock for two rounds of readings, or ten with a bare majority. Calm has no further entry or round trip | [the old time](bugs/final-by-the-old-time.md) |
| fairness | A lease from before an outage can be withheld past its batch's deadline for that outage's length | [making good](bugs/outage-took-the-time-to-make-good.md) |
| format | Each reading names its generation, each claimed lease has its batch's deadline, and a sighting says what it was read after | [rollbacks](bugs/rollback-in-a-rotation-slashed.md), [sightings](bugs/misled-in-turn.md) |
| time | A deposit and each step of a sheet take one more poll of a second. A backlog of deposits is credited at half the rate | [sightings](bugs/misled-in-turn.md) |
| availability | After a reboot a bridged node waits for the next block: up to 12 s, and as long as its clock is ahead | [lagging nodes](bugs/restored-behind-a-lagging-node.md) |
| requests | A deposit takes about 50 requests, and has 8 more bytes of call data | [denied deposits](bugs/made-deposit-denied.md), [twins](bugs/twin-deposits.md) |
| availability | A command whose sends stay refused ends with status 5, where it waited for ever. HTTP 429 and 5xx are reported after about 15 s | [tips](bugs/refusals-raise-the-tip.md), [rate limits](bugs/claim-under-a-rate-limit.md) |
| time | Once a rollup has abandoned anything, `batch submit --sequence` and `batch abandon` read its history unless they have `--epoch`, and wait while no coordinator can | [repeats](bugs/repeat-after-an-abandon.md) |
| requests, availability | A batch that leaves early takes three more short reads, and stays in doubt for a minute if the one ahead fails. While checks wait, groups are smaller | [side by side](side-by-side.md), [floods](bugs/flood-on-the-checkers.md) |
| requests, gas | The settler makes two more reads in each step. To withdraw a stale transaction costs a transfer's gas | [the operator's line](bugs/settler-takes-the-left-fork.md) |
| availability | With a bridge, one member needs its Ethereum node to begin a rollback. A disk that crashed with its history ahead of its log begins none without a flag | [sheets](bugs/rollback-to-before-the-sheet.md), [cut logs](bugs/backup-with-a-cut-log.md) |
| disk, availability | Nothing leaves for a shared bucket while the member outside it works off a backlog. If none that stays is outside, removing a dead member takes a minute | [evictions](bugs/evicted-on-pages-alone.md), [removals](bugs/last-member-outside-the-bucket.md) |
| availability | A coordinator that cannot read its list of revoked workers for 3 s loses its workers until it can | [revocations](bugs/revocation-that-does-nothing.md) |

# What the fixes since 48445ee cost

[Each bug's own file](README.md#bugs) has its cost. These are the ones that users will notice.

**Speed.** `coppice bench` ran on both commits in turn, three times each, on one busy host of 32 cores. The difference is inside the
noise, which is a few percent. The newer one also had its layout and version raised. Later fixes were not measured.

| | `48445ee` | `dc32253` |
|---|---|---|
| jobs a second | 9,217, 8,821, 9,209 | 9,073, 8,221, 9,381 |
| p99 acknowledgement, ms | 160, 169, 157 | 162, 181, 156 |

| kind | cost | for |
|---|---|---|
| format | The layout is 23 and the rules' version is 2. An older directory is refused, and cannot be converted | many |
| protocol | Peers have new messages, so old and new coordinators cannot be mixed. New fields of `coppice.v1` are optional | many |
| availability | Signing, an audit, and a batch's status or proof need a majority in the client's own reach | [one coordinator's word](bug-one-coordinator-answers.md) |
| availability | A repeat with `--nonce` or `--sequence` that is refused for a reason that can pass has status 5, not 3 | [refused, then applied](bug-refused-then-applied.md) |
| availability | A removal is not complete, and its leaver stays up, while the key could mislead an absent member | [removals](bug-removal-reported-early.md) |
| availability | A node that hears of a later run of its key stops. A cancelled newcomer needs a new key | [old disks](bug-stale-watermark.md), [newcomers](bug-cancelled-newcomer.md) |
| availability | A daemon that has lost its `max_at_risk` takes no job until its owner raises that, even after a restart | [the limit](bug-over-the-limit.md) |
| availability | A repair can wait a minute for a silent peer | [one peer's word](bug-one-peers-word.md) |
| money | A proof that only a minority had in time is not paid | [late proofs](bug-late-proof-paid.md) |
| speed | An order takes four round trips, not two, and a batch three, not one | [one coordinator's word](bug-one-coordinator-answers.md) |
| speed | A reboot takes two more round trips and a sync. A restart takes a second more if a member is silent | [old disks](bug-stale-watermark.md) |
| speed | Up to ten more syncs a second, and eight pings a second from each follower | [the commit point](bug-commit-point.md), [a deaf leader](bug-deaf-leader.md) |
| speed | Answers wait about 0.3 s after an outage, and up to 6 s after a peer's snapshot | [stale time](bug-late-after-a-pause.md), [divergence](bug-diverged-replica-serves.md) |
| speed | Opening a new keystore takes about 0.2 s more | [keystores](bug-weak-keystores.md) |
| speed | A job is shown as failing after 32 reports, not 16 | [panels](bug-sound-job-shown-as-failing.md) |
| speed | The policies `timeout` and `duplicate` notice a stall 9 s later, so their published figures are too good | [short leases](bug-leases-too-short-for-the-network.md) |
| money | A backend's open batch locks a deposit: at the default rules 40,000 a job, or 20.4 million at depth 8 | [reserved space](bug-unpriced-backend-space.md) |
| memory | Up to 512 MiB more for uploads | [room for proofs](bug-batches-crowd-out-proofs.md) |

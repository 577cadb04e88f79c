# The data plane's exact rules, at release 0.4.0

[The manual](../docs/data-plane.md) has the common case. These are the numbers and the rare cases behind it.

## A prover's calls

A prover's work stream assigns it one worker. The prover keeps its calls at that worker's coordinator, unless the coordinator fails one or is outrun in more than one of five
(`client/transport/worker.rs`). It also keeps a fallback connection to one worker of each coordinator (`client/attendance.rs`), so neither a second try nor a failover
puts bytes on a coordinator's line. A call of over 64 KiB is first tried elsewhere after three times what such calls usually take, and after 5 s at the latest.

A prover whose answer is slow asks a second coordinator, without the bytes. That coordinator waits for the original while a majority's [arrivals](../docs/leases.md#arrivals)
are in the log, for up to 3 s. Then it sends its own copy round, or asks the prover for the bytes (`coordinator/gateway/resend.rs`).
Before it sends them, the prover times a thirty-second of them to that coordinator. If that shows a thin line, the copy waits about as long as the line needs
for the proofs on their way, or until the original fails (`client/transport/delivery.rs`). A coordinator that reads slowly holds back only its own copy.
A resent proof goes to the members whose arrivals are in the log, without its bytes. A member that lacks the bytes pulls them.

## The way of a witness

An operator sends its witnesses to the workers of two coordinators in turn. It opens a connection for each 8 MiB on their way: up to 16 for a coordinator, and 4 for a worker (`client/transport/upload_roads.rs`).
A rollup keeps as many bytes on their way as its line has carried in 3 s, up to 512 MiB (`client/upload_line.rs`). They leave in the order of their batches and leaves, so that a span's row is ready at once.
The worker reads the bytes once its coordinator says that they are awaited (`worker/port.rs`). From there a witness goes as a long proof does, with no check.
Those that come within 0.1 s, up to 16 MiB, share one verdict of each member and one record (`coordinator/vetting/grouping.rs`).
So a witness crosses four times: an upload, two copies and a download. It crosses once more if its prover's gateway is no holder, and a coordinator only if a client reaches no worker.

With a window of up to 30 s, the witnesses follow right behind their batch, and are vetted in the same round. A member takes such an *early* witness once it has voted for the batch, and so knows the plan and the
operator's balance (`coordinator/replica/early_witnesses.rs`). The verdicts count once the batch is accepted. Early witnesses, and those of a tight batch, have a queue of their own, and go to every member.

## Full lines

| | rule | where |
|---|---|---|
| time | Each coordinator times its pushes of proofs. Their *wait* is what they take beyond a healthy line's time and what a busy CPU explains, to the middle one of its peers | `coordinator/strain/lines.rs` |
| report | Once they have waited 0.1 s, its readings carry a rate: the best that the network has carried, and less while the wait is over 1 s. On lines that have shown themselves fat, only such a wait starts the limit, and it ends 30 s after the last. Any limit lapses after 10 minutes with no wait | the same |
| bound | The market goes by a majority's rate. A lease counts as its inputs and a majority's copies of one proof. Offers stop while leases hold more than that rate moves during their proving and 1.5 s. After 10 s of that they go on at a quarter of the rate, and a lease that is 10 s overdue no longer counts. A burst of offers is 1 to 5 s of it, however long the quiet before | `market/backpressure/lines.rs` |
| share | While the lines, the checkers or the coordinators' CPU are over half booked, the rollup that has booked least goes first, by the weight of its share of the fleet | `market/lease/pacing.rs`, `scheduler/scarce_checks.rs` |
| race | A race needs room like any offer. While the lines are over half booked, a job whose batch has time to spare is not raced | `market/lease/transit.rs` |
| bear | Meanwhile a follower gives a silent leader 5 s, and not 1 s, since a full line loses packets. A leader that refuses calls is replaced as soon as ever | `coordinator/chores/clock.rs` |

Lines that have carried no long proof lately have no limit. No span is longer than a burst, but a single job that is holds all offers up for as long as its bytes take. Witnesses count towards the rate, but only their sender's own window bounds them.

## Disks

| rule | why | where |
|---|---|---|
| A sync covers at most 4 MiB, or one longer blob | The log's syncs wait behind it on a shared disk | `worker/blobs/writer.rs` |
| A blob of 64 KiB or more leaves the page cache when it is synced. The latest 192 MiB stay in the process | Fresh pages cost more than the write | `worker/disk/files.rs`, `worker/blobs/cache.rs` |
| A dead blob's space waits for up to 90 s, while such space is under a quarter of what the disk has to spare | To remove a whole segment costs far less than to punch its holes | `worker/blobs/holes.rs` |
| Once a disk has a standing queue, its coordinator asks for as many offers as the disk can store | The queue then stays near 0.25 s | `worker/blobs/load.rs`, `coordinator/storage/workers/capacity.rs` |

## Sweeps and repair

Every 2 s a coordinator tells each of its workers which blobs to keep, and the worker says which of them it has. That is the only record of
which worker has a blob, so a restart of either loses nothing. A blob that is lacking, or is on a draining worker, is pulled by another worker,
through the coordinators if no worker's port gives it. A copy that its worker cannot read counts as lacking, and stays on the disk.
A member that is not among a witness's holders lets go of its copy once the market no longer awaits that witness, and does not repair it.

Only sweeps end a drain. A coordinator counts no new copy on a draining worker, and sweeps it only when no blob has its place there and
nothing is lacking (`coordinator/storage/workers/drain.rs`). The worker in turn stays while a sweep names a blob that it has, or may have.

A job's inputs are its children, or its batch's data, its witness and its program. Those of a proved root are the parts of the final proof.
If a holder can get one of them from nobody, it reports that, and every member tries. A majority's reports excuse the job's open leases, and those that are claimed
within 15 s. But if the inputs have been back for the time to due and a `lease_allowance`, a prover must deliver or give the job back. If a majority reports it for 60 s without a break, the batch is shown as failing, with the cause `inputs_lost`
(`market/commands/missing_inputs.rs`). That is beyond [the fault model](../docs/guarantees.md), and the operator can abandon the batch and submit it again.
The report covers the inputs of unproved jobs, and of any job that still has a lease. Only a job that needs its proof, or a root whose final proof cannot be assembled,
makes a batch failing. Such a batch does not become final unless the parts come back.

## The steps, with their files

[The data plane](../docs/data-plane.md) has the outline.

The built-in worker takes no placed blob while another worker can. A blob that one worker will not store goes to another.
No message to or from a worker carries over 64 MiB. So a longer proof stays only on the worker to which its prover has sent it, and any other copy is on a coordinator's own disk.

| | what happens | where |
|---|---|---|
| arrive | A worker of the gateway has all the bytes, and they match their digest. The coordinator dates the request. | `coordinator/gateway/uploads.rs` |
| send | The gateway picks a majority. Its worker pushes the bytes to one worker of each other member, while the request goes to their coordinators. That is one round trip. | `coordinator/vetting/dispatch.rs`, `coordinator/vetting/courier.rs` |
| vouch | Each of those workers syncs and checks the proof, and its coordinator signs a verdict. The market notes the signers as the holders. | `coordinator/vetting/unpack.rs`, `market/holders.rs` |
| widen | The other members are sent the proof after a failure, an abstention or a timeout of 0.15 s plus three times what a majority usually takes. They are sent it at once in [a tight batch](../docs/real-time.md), during a change of members, and within 5 s of the lease's expiry. | `coordinator/vetting/widening.rs` |
| read | An offer names the worker of the prover's gateway that has the job's inputs. If none has them, the prover's own worker pulls them into memory. Nothing is written. | `coordinator/server/service/work.rs`, `client/attendance.rs` |
| finalize | Once the earlier batches are proved too, each coordinator pulls the root. If the final proof has the first bytes of every proof, one request fetches those. | `coordinator/storage/archive/assemble.rs` |
| take custody | It syncs the final proof on its own disk, and signs its digest. It then has *custody*. A majority's verdicts make the batch final, and history keeps that digest, by which one peer's copy can be checked. Where the final proof is the root's proof, it does this while it vets the root, so the batch is final as its root is accepted. | `coordinator/chores/custody.rs`, `coordinator/vetting/early_custody.rs`, `market/commands/custody.rs` |

The root's prover is paid before that. Its answer waits up to 1 s for the finality.

A prover's work stream assigns it one worker, and it keeps a fallback connection to one worker of each coordinator. So no retry puts bytes on a coordinator's own line.
If an answer is slow, the prover asks a second coordinator, without the bytes. It sends them again only if that one asks (`coordinator/gateway/resend.rs`).

An operator sends its witnesses to the workers of two coordinators in turn, in the order of their leaves, so that a span's row is ready at once (`client/upload_line.rs`).
From there a witness goes as a long proof does, with no check. Those that come together share one verdict of each member (`coordinator/vetting/grouping.rs`).
So a witness crosses the network four times: an upload, two copies and a download. It crosses once more if its prover's gateway is no holder.

With a window of up to 30 s, witnesses are *early*: they follow right behind their batch, and are vetted in the same round. They go to every member, and count once the batch is accepted (`coordinator/replica/early_witnesses.rs`).

1. Each coordinator times its pushes of proofs. Once they wait 0.1 s longer than on a healthy line, its readings carry a rate (`coordinator/strain/lines.rs`).
2. The market goes by a majority's rate. Offers stop while the leases hold more bytes than that rate moves during their proving and 1.5 s (`market/backpressure/lines.rs`).
3. While the lines, the checkers or the coordinators' CPU are over half booked, the rollup that has booked least for its share goes first. While the lines are, a job with time to spare is not raced.
4. A full line loses packets, so meanwhile a follower gives a silent leader 5 s, and not 1 s.

Lines that have carried no long proof lately have no limit. Witnesses count towards the rate, but only their sender bounds them.
A disk with a standing queue limits the offers likewise (`worker/blobs/load.rs`).

If a holder can get a job's input from nobody, it reports that, and every member tries (`market/commands/missing_inputs.rs`). A majority's reports [excuse](../docs/leases.md#how-a-lease-ends) the job's open leases, and those that are claimed within 15 s.
If the batch still needs that input after 60 s of such reports, it is shown as failing, with the cause `inputs_lost`. That is beyond [the assumptions](../docs/guarantees.md#assumptions), and the operator can abandon the batch and submit it again.

Beyond the fault model, or after a release before 0.3 made a batch final, a node may find that nobody gives it a proof. It then asks every member what it has (`coordinator/storage/archive/census.rs`).
A member answers only if it could read its own disk and its history store.

| all members' answers | what the node does |
|---|---|
| Some have the proof, or all its parts | It keeps trying. A sole copy that history does not name, and that nothing can check, is taken if all the others deny having any |
| None has, twice in 20 s. For a blob of an open batch, throughout 60 s | It *writes the proof off*: `coppice status` and `lost` name it, and it is no longer under `repairing`. History is sealed without it, and members can change |
| One is missing | It stays `repairing`. Only a member that an agreed change removes, and that has been silent for 60 s and since before the agreement, is passed over |

A write-off deletes nothing, and the node goes on looking. A copy on a worker or in a store that comes back is taken. A worker that cannot read a blob prevents its write-off, until you stop that worker.
One that is down does not prevent it. But while anything is written off, its coordinator cannot leave the network until that worker is back or revoked.

The invariants:

1. To accept a proof or to slash takes a majority of the coordinators. All the workers of one coordinator are one vote.
2. A verdict follows the sync, and a check against the signer's own market. A worker's failure is an abstention.
3. A frontier never passes an arrival that is not in the log. An arrival means that all the bytes came, and matched their digest.
4. No member denies a request that it may have lost.
5. A proof that is undecided near its lease's expiry is offered to every member, by each of its holders.
6. A blob is deleted only when no verdict, lease, archive or retention needs it. A worker without its link deletes nothing. A drain ends only when the coordinator has another copy of all that it needs.
7. A coordinator shows `repairing` from the moment that it loses a worker until that worker's blobs are back or written off, undecided blobs and the parts of final proofs that it has yet to archive included.
8. Each coordinator reserves space for all open work, since with a minority dead the others hold everything. The space of its workers adds up, but only for placed blobs: all else must fit its own disk. An absent worker's blobs leave that part free.
9. Nothing about the market leaves a worker unless its coordinator has confirmed it, except [pushed inputs and notices](../docs/real-time.md).
10. The choice of a worker never changes an outcome.
11. No batch is final until a majority has its whole final proof, synced, on the coordinators' own disks.

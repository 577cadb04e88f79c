# A daemon claimed a long job while it owed a short one

**Found by** an independent model, testing backends and programs with spans, and by another, testing the clients.

**How it showed.** A backend hung once, and its job was given back at the expiry. The daemon, of one slot, claimed a long job. A rival then won the first, so the debt had no slot until its last moment, and was slashed.
A daemon that restarted just after an expiry, within the lifetime of the next offer, did the same.

**Cause.** The daemon's room counted only the debts that were being proved. One that waited for the first answer about it, for a rival's proof or for another debt's slot counted for nothing.

**Fix.** `session/debts_first.rs` has the rule that was missing: an offer may have a debt's slots only if its lease ends while every debt can still be made good after it.
Until the first answer gives a debt's last moment, no offer may, so that question is now asked at once. An offer of the debt's own jobs is taken, since its proof serves both.
If an offer lapses for a debt's sake, the debt's slots are no longer announced, since each lapse is a miss. They are then idle, so the debt gets its last chance at once. If it fails that too, and nobody has proved it, it holds up no further offer.

**Tried first.** A debt kept its slots until its last moment, and was tried after each rest. Under leases of an hour, one job that nobody could prove then idled every daemon that had met it, and two tests of the command line never ended.

**Rejected,** by reasoning alone.

- To count only the debts that have had no answer. That cures the restart, and not the hang.
- To keep a slot for every debt. Any operator's failing job would idle it for five minutes, and the job's own next lease could not come.
- To stop the long job for the debt. That wastes its work, and its batch may go late, which ends its own time to make good.

**Cost.** One lapsed offer. A job that nobody can prove still has one more try, which may come sooner, and then not again at its last moment.

**What remains.** A machine that fails a job twice though its backend passes the self-test may claim a long job, and is slashed if a rival then proves the first.
A gateway that hides a debt from the welcome can have a long offer claimed in the second before the first look finds it.

**Tests.** `simulated/debts_first.rs`. The scripts were `long_job_takes_the_debts_slot` and `new_job_overtakes_the_debt`.

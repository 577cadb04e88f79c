"""Who serves during a fault, how the nodes recover, and what the command line says."""
import itertools, math
from collections import Counter

from record import *
from .times import CLOCK_SLACK, TOLD
from .verdict import check

LONGEST_PAUSE = 8  # Seconds without an acknowledgement while only a minority has failed.
LONGEST_REBOOT = 30  # Seconds without one after the last machine has come back from a reboot.


@check
def faults(r, want):
    def subject(c): return batch_key(action(c).submit.batch) if c.op == "SubmitBatch" else lease_key(action(c).deliver.lease) if action(c).HasField("deliver") else c.request.payload
    writes = sorted((c for name in ("order", "announce", "claim", "submit", "deliver", "abandon", "give_back") for c in r.calls[name]), key=lambda c: c.start)
    reads = [c for name in list(r.calls) if name.startswith(("Get", "List")) and name != "GetNodeStatus" for c in r.calls[name]]
    first_sent, last_payment = first((subject(c), c.start) for c in writes), max(c.start for c in writes if c.who.startswith("payer"))
    fresh = sorted(first((subject(c), c) for c in sorted(writes, key=lambda c: c.end) if c.answer is not None).values(), key=lambda c: c.end)
    def resumption(since): return min((c.end for c in fresh if c.end > since), default=math.inf)
    def longest_pause(start, end, victims=()):
        times = [start, *(c.end for c in fresh if start < c.end < end and c.node not in (None, *victims)), end]
        return max(b - a for a, b in itertools.pairwise(times))
    for fault in r.calls["fault"]:
        name, plan, since = fault.request, fault.answer, fault.start + TOLD
        outage = fault in r.outages
        def cut_off(c): return c.node is not None and (outage or plan.get(c.node) == "cut")
        def during(calls, wait=0): return [c for c in calls if since + wait < c.start and c.end < fault.end and cut_off(c)]
        for c in during(writes): want(c.answer is None or first_sent[subject(c)] < since, "P16 a minority acknowledges nothing", name, c.op, c.node)
        for c in during(reads):
            want(c.answer is None, "P25 a minority gives no job's inputs" if c.op == "GetInputs" else "P25 a minority answers no other read", name, c.op, c.node, c.start - since)
        for c in during(r.good("GetNodeStatus"), 10): want(not c.answer.ready, "P25 a node without a majority says so", name, c.node)
        for c in r.calls["stream"] if fault.end > since + 11 else []:
            if cut_off(c) and c.start < since + 10 and c.end > since - 1 and "pause" not in plan.values(): want(c.end < since + 10, "P25 a node without a majority ends its streams", name, c.node, c.request)
        if outage:
            before, after = ([c for c in r.good("GetMarket") if side(c)] for side in (lambda c: c.end < fault.start, lambda c: c.end > fault.end))
            if before and after:
                a, b = before[-1], after[0]
                lost = (b.answer.lease_time - a.answer.lease_time) / 1000 - (b.end - a.start - (fault.end - fault.start))
                want(lost < 3, "P39 an outage takes at most a second or two from each lease", name, lost)
        if fault.end > last_payment: continue
        if upheaval := next((it for it in r.calls["upheaval"] if fault.start < it.end <= fault.end), None):  # Only while it lasts may no majority be up.
            want((resumed := resumption(upheaval.end)) - upheaval.end < LONGEST_REBOOT, "P23 service resumes once every member has rebooted", name, resumed - upheaval.end)
            pause = max(longest_pause(fault.start, upheaval.start), longest_pause(resumed, fault.end))
            want(pause < LONGEST_PAUSE, "P21 the majority keeps serving", name, f"before or after the {upheaval.request}, nothing was acknowledged for {pause:.1f} s")
            continue
        pause, wait = longest_pause(fault.start, fault.end, [n for n in plan if plan[n] not in ("restart", "no ethereum") and "worker" not in plan[n]]), resumption(fault.end) - fault.end
        if name == "power-all": want(wait < LONGEST_REBOOT, "P23 service resumes once every member has rebooted", name, wait)
        elif name in ("kill-all", "stop-three") or "restart" in plan.values(): want((wait if outage else pause) < 10, "P22 restarted processes resume within 10 s", name, pause, wait)
        elif not outage: want(pause < LONGEST_PAUSE, "P21 the majority keeps serving", name, plan, f"the sound nodes acknowledged nothing for {pause:.1f} s")


@check
def recoveries(r, want):
    for c in r.calls["recovery"]:
        want(c.answer["healthy"] and not c.answer["forks"], "P24 every node recovers by itself", c.request, c.answer)
    for c in r.calls["recovery"] + r.calls["at rest"]: want(not c.answer["dead"], "P24 no process exits", c.request, c.answer["dead"])
    for c in r.calls["stop"]: want(c.answer["status"] == 0, "P24 a node stops cleanly when it is asked to", c.request, c.answer, r.after(c.end))
    want(r.rested, "P24 the market comes to rest")
    limit = max([r.calls["setup"][0].end + r.setup["seconds"], *(c.end for c in r.calls["recovery"])]) + REST_LIMIT + r.make_good
    then = min((c.answer.lease_time for c in r.good("GetMarket") if c.start > limit), default=max(c.answer.lease_time for c in r.good("GetMarket")))
    for key, lease in r.leases.items() if r.rested else []:
        if not lease.HasField("term") or key[:2] == LAST_BATCH: continue
        may_wait = key in r.in_doubt and lease.ended_at <= lease.term.expires_at + 1000 * (LONGEST_DOUBT + CLOCK_SLACK)
        want(lease.ended_at <= then or may_wait, "P24 only a lease in doubt outlasts the rest, and for ten minutes at most", key)
    for c in r.calls["drain"]: want(c.answer["status"] == 0, "P97 a worker drains when it is asked to", c.request, c.answer)
    for c in r.calls["damage"]: want(c.answer["repaired"], "P54 a node with a flipped bit repairs itself", c.request, c.answer)
    for c in r.calls["audit"]:
        if c.who == "inspector": want(not c.answer["missing"], "P54 a repaired node answers every read", c.node, c.answer["missing"])
    for c in r.calls["change"]:
        want(c.answer["status"] == 0 and all(status == 0 for status, _ in c.answer["consents"]), "P51 a change completes, and the leaver exits with 0", c.request, c.answer)
        for read in r.calls["GetRollup"] + r.calls["GetBatch"] + r.calls["GetMarket"] if c.answer["status"] == 0 else []:
            if read.node == c.request[0] and read.start > c.end: want(read.answer is None, "P51 a removed key never serves again", read.op, read.node)
    changes = sum(c.answer["status"] == 0 for c in r.calls["change"])
    for c in r.audited("GetMembership"): want.same("P51 every node gives the same eras", "eras", list(c.answer.eras)[:changes + 2], c.node)
    for c in r.calls["inspection"]:
        if c.request[0] == "coordinator": want(c.answer["status"] == 0, "P51 the members can be listed", c.answer)


@check
def command_line(r, want):
    for c in r.calls["wallet transfer"]:
        if c.answer["status"] == 5: want("did apply" not in c.answer["text"], "P60 a transfer that is known to have applied exits with 0", c.who, c.request[3], c.answer["text"][-60:])
    for c in r.calls["wallet transfer"] + r.calls["batch submit"] + r.calls["batch abandon"] + r.calls["rollup register"]:
        want(c.answer["status"] not in (1, 2, 101), "P60 a sound command does not fail on its own machine", c.op, c.answer)
    if not r.rested: return
    paid = Counter((r.names[source(e).balance], e.amount) for e in r.entries["transfer"])
    for key, statuses in grouped(((c.who, c.request), c.answer) for c in r.calls["invoice"]).items():
        confirmed = sum(each[-1:] == [0] for each in statuses)
        want(paid[key] >= confirmed, f"P60 {'each of several equal transfers' if len(statuses) > 1 else 'a transfer'} that exits with 0 has paid", key, statuses, f"paid {paid[key]}")
        want(paid[key] <= len(statuses), "P60 a transfer that is repeated as advised pays once", key, statuses, f"paid {paid[key]}")
    for c in r.calls["batch submit"]:
        b, status = r.batches.get(key := c.data[0], pb.Batch()), c.answer["status"]
        mine, final = b.data == blob(pack(c.data[1])), b.HasField("finality")
        repeat = mine and b.admission.admitted_at / 1000 < c.start - CLOCK_SLACK and r.true_clocks(c.start - 20, c.end)
        truth = {0: mine and final and not b.late, 4: mine and final and b.late, 6: mine and b.HasField("abandonment"), 3: not repeat}
        want(truth.get(status, True), "P60 `batch submit` exits with the batch's fate", key, status, f"late={b.late} final={final}", c.answer["text"][-200:])
    for c in r.calls["batch abandon"]:
        abandoned, status = r.batches.get(c.data[0], pb.Batch()).HasField("abandonment"), c.answer["status"]
        if status in (0, 3): want(abandoned == (status == 0), "P60 `batch abandon` exits with what it did", c.data[0], status, c.answer["text"][-200:])

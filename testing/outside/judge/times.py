"""Deadlines, the market's clocks, and the order of reads in real time."""
import math
from collections import defaultdict

from record import *
from .rollups import sightings
from .verdict import check

CLOCK_SLACK = 2  # Seconds by which the market's time may differ from the outside clock.
TOLD = 0.3  # Seconds after which a fault has surely taken hold.


@check
def deadlines(r, want):
    seals = grouped(((batch_key(s.batch), s.data.digest), s.sealed_at) for c in r.calls["submit"] for s in [action(c).submit])
    submissions = grouped((batch_key(action(c).submit.batch), c) for c in r.calls["submit"])
    proved, earliest = defaultdict(int), 0  # No entry came before the last, before its request was first sent, or while no majority was there.
    for e in r.ledger:
        causes = r.deliveries[lease_key(e.reason.reward)] if kind(e.reason) == "reward" else submissions[batch_key(e.to.escrow)] if kind(e.reason) == "fee" else []
        sent = min((c.start for c in causes), default=0)
        earliest = max(earliest, sent, *(f.end for f in r.outages if f.start + TOLD < sent < f.end))
        if kind(e.reason) == "reward": proved[batch_key(e.reason.reward.job.batch)] = earliest
        if r.true_clocks(earliest, earliest): want(e.time / 1000 > earliest - CLOCK_SLACK, "P49 an entry is not dated before it happened", e.serial, f"{earliest - e.time / 1000:.1f} s early", r.after(earliest))
    for c in r.calls["unstored"]: proved[c.request] = max(proved[c.request], c.end)  # Nor did a batch's finality come before a majority had its proof,
    for (name, n), b in sorted(r.finals.items()):  # or before that of the batch before it.
        if before := r.finals.get((name, n - 1)): proved[key_of(b)] = max(proved[key_of(b)], proved[key_of(before)])
    for key, b in r.batches.items():
        window, deadline, final = r.rules(key).window, b.admission.deadline / 1000, b.HasField("finality")
        if r.rested: want(final or b.HasField("abandonment"), "P9 no batch is dropped", key)
        if window > 100_000 and r.rested and not r.calls["rescue"]: want(not b.late, "P8 batches with room in their window are on time", key)
        if not r.true_clocks(b.sealed_at / 1000 - MAJORITY_SKEW, max(b.finality.at / 1000, proved[key], b.sealed_at / 1000) + MAJORITY_SKEW): continue
        if sealed := min(seals[key, b.data.digest], default=0):
            want(deadline > (sealed + window) / 1000 - CLOCK_SLACK, "P49 a batch gets its whole window", key, f"{(sealed + window) / 1000 - deadline:.1f} s short", r.after(sealed / 1000))
        if final: want(b.late == (b.finality.at > b.admission.deadline) or b.finality.at == b.admission.deadline, "P9 the late mark fits the dates", key)
        if final: want(b.finality.at / 1000 > proved[key] - CLOCK_SLACK, "P49 no batch is dated before a majority could have had its proof", key, f"{proved[key] - b.finality.at / 1000:.1f} s early", r.after(proved[key]))
        if final and proved[key] > deadline + CLOCK_SLACK: want(b.late, "P9 a batch that is proved after its deadline is marked late", key, f"{proved[key] - deadline:.1f} s after", r.after(proved[key]))
    for c, now in sightings(r):
        key, deadline = key_of(now), now.admission.deadline / 1000
        if now.late and key in r.batches: want(r.batches[key].late, "P9 the late mark stays", key)
        if not r.true_clocks(now.sealed_at / 1000 - MAJORITY_SKEW, c.end): continue
        if now.late: want(c.end > deadline - CLOCK_SLACK, "P9 nothing is late early", key)
        if c.start > deadline + CLOCK_SLACK and r.steady(c.start) and not now.HasField("finality") and not now.HasField("abandonment"):
            want(now.late, "P9 an open batch past its deadline is shown late", key, f"{c.start - deadline:.1f} s past", r.after(c.start))


@check
def clocks(r, want):
    lead = math.inf  # The least by which the lease clock has been ahead of the outside clock.
    for c in r.good("GetMarket"):
        time, lease_time = c.answer.time / 1000, c.answer.lease_time / 1000
        corrected = any(f.request == "clock-three" and f.end + CLOCK_SLACK < c.start < f.end + MAJORITY_SKEW + 3 for f in r.calls["fault"])
        right, error = c.start - CLOCK_SLACK < time < c.end + CLOCK_SLACK, f"{time - c.start:+.1f} s"
        if corrected: want(right or not r.steady(c.start), "P50 a majority's error ends when its clocks are corrected", c.node, error)
        elif r.true_clocks(c.start, c.end) and r.steady(c.start): want(right, "P49 the market's time is right", c.node, error, r.after(c.start))
        want(lease_time - c.end < lead + CLOCK_SLACK + 1, "P50 the lease clock never runs fast", c.node, lease_time - c.end - lead)
        lead = min(lead, lease_time - c.start)


@check
def real_time(r, want):
    """Each counter below never falls. A call shows that at some moment during it, the counter was between two bounds."""
    bounds = defaultdict(list)
    def bound(counter, call, low=0, high=math.inf): bounds[counter].append((call, low, high))
    def exactly(counter, call, value): bound(counter, call, value, value)
    def place(epoch, sequence): return epoch * 10**6 + sequence
    for c in r.good("GetLedger", "FollowLedger"):
        if c.answer.entries: bound("ledger", c, c.answer.entries[-1].serial + 1)
    for c in r.good("GetMarket"): exactly("ledger", c, c.answer.supply.next_serial), exactly("lease time", c, c.answer.lease_time)
    paid = {lease_key(e.reason.reward): e.serial for e in r.entries["reward"]}
    for c in r.good("deliver"): bound("ledger", c, paid.get(lease_key(action(c).deliver.lease), -1) + 1)
    for c in r.good("order"): bound(("nonce", r.names[account(c)]), c, action(c).order.nonce + 1)
    for c in r.good("GetAccount"): exactly(("nonce", r.names[c.request.address]), c, c.answer.next_nonce)
    for c in r.good("GetBridge"): exactly("deposits", c, c.answer.deposit_count), exactly("sheets", c, c.answer.settled.number)
    for c in r.good("GetHolding"): exactly(("cashed out", c.request.address), c, c.answer.cashed_out)
    for c in r.good("GetQuote"): exactly(("next", c.request.rollup), c, place(c.answer.batch.epoch, c.answer.batch.sequence))
    for c in r.good("abandon"): bound(("next", action(c).abandon.rollup), c, place(c.answer.abandoned.next.epoch, c.answer.abandoned.next.sequence))
    for c in r.good("GetRollup"):
        for counter, value in ("final", c.answer.next_final), ("cursor", c.answer.next_cursor), ("next", place(c.answer.epoch, c.answer.next_sequence)):
            exactly((counter, c.request.name), c, value)
    for c in r.good("WatchRollup"):
        for e in c.answer.events:
            bound(("cursor", name := e.batch.admission.batch.rollup), c, e.cursor + 1)
            if e.change == pb.BATCH_CHANGE_FINAL: bound(("final", name), c, e.batch.admission.batch.sequence + 1)
    for c in r.calls["submit"]:
        name, n, epoch = (batch := action(c).submit.batch).rollup, batch.sequence, batch.epoch
        if c.answer is not None: bound(("next", name), c, place(epoch, n + 1)), bound(("used", name), c, n + 1)
        if c.refusal == "backlog_full": bound(("final", name), c, high=n - min(r.rules((name, n), t).backlog_limit for t in (r.first_sent[c.request.payload], c.end)))
        if c.refusal == "sequence_gap": bound(("next", name), c, high=place(epoch, n - 1))
    for c in r.calls["GetBatch"] + r.calls["GetFinalProof"]:
        name, n, exact = c.request.rollup, c.request.sequence, c.request.HasField("epoch")
        if c.refusal == "not_found" and not exact: bound(("used", name), c, high=n)
        if c.refusal in ("not_final", "abandoned") and not exact: bound(("final", name), c, high=n)
        if c.op == "GetFinalProof" and c.answer is not None: bound(("final", name), c, n + 1)
    for c, now in sightings(r):
        name, n = now.admission.batch.rollup, now.admission.batch.sequence
        bound(("used", name), c, n + 1)
        if now.HasField("finality"): bound(("final", name), c, n + 1)
        elif not now.HasField("abandonment") or c.op == "GetBatch" and not c.request.HasField("epoch"): bound(("final", name), c, high=n)
    for counter, known in bounds.items():
        floor, witness = 0, None
        for _, ends, i in sorted((t, ends, i) for i, (c, _, _) in enumerate(known) for ends, t in enumerate((c.start, c.end))):
            c, low, high = known[i]
            if ends and low > floor: floor, witness = low, c
            if ends or high == math.inf: continue
            assertion = "P10 a full backlog is really full" if c.refusal == "backlog_full" else "P29 a gap is real" if c.refusal == "sequence_gap" else \
                "P3 no reader sees finality go back" if counter[0] == "final" else "P26 no read goes back in time"
            want(high >= floor, assertion, counter, c.op, c.refusal, c.node, f"{high} after {floor}", witness and f"{c.start - witness.end:.3f} s after {witness.op} on {witness.node}")

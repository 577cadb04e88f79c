"""Each rollup's events, batches, final proofs and fees."""
import bisect, io, itertools, math
from collections import Counter

import carried
from actors import ROLLUPS
from record import *
from .verdict import check

PRICE_CEILING = 1_666_666  # The default rule, in millionths.
REPRICED_EVERY = 60  # Seconds.


@check
def histories(r, want):
    """Replays each rollup's events against what a rollup may do."""
    for name, node, events in r.event_streams:
        whole = r.rested and node is None
        want([e.cursor for e in events] == list(range(len(r.events[name]) if whole else len(events))), "P27 a rollup's stream has no gap or repeat", name, node)
        known = {e.cursor: e for e in r.events[name]}
        want(all(known[e.cursor] == e for e in events), "P15 all nodes give the same events", name, node)
    for path, pieces in grouped((c.request, c.answer) for c in r.calls["json events"]).items():
        ids = list(itertools.chain(*pieces))
        want(ids == list(range(len(ids))), "P27 JSON events have no gap or repeat", path, [pair for pair in itertools.pairwise(ids) if pair[1] != pair[0] + 1][:3])
    asked = {(a.rollup, getattr(a, "from"), a.epoch) for c in r.calls["abandon"] if r.is_by(c, r.rollups[(a := action(c).abandon).rollup].operator)}
    asked |= {(rollup_of(key), key[1], epoch_of(key)) for c in r.calls["batch abandon"] for key in c.data[:1]}
    abandoned = {}
    for name, events in r.events.items():
        rules, live, finals, epoch = r.rollups[name].registration, [], 0, 0
        for e in events:
            key, admission = key_of(e.batch), e.batch.admission
            want(e.change != pb.BATCH_CHANGE_FAILING, "P35 no job that somebody can prove is shown as failing", key)
            if e.change == pb.BATCH_CHANGE_ADMITTED:
                want(key[1] == len(live), "P34 numbers are used in order, and a final one never again", key)
                want(epoch_of(key) == epoch, "P33 a batch is admitted only in the present epoch", key)
                after = len(live) - 1 if not admission.HasField("rewind") else admission.rewind.after if admission.rewind.HasField("after") else -1
                start = rules.start if after < 0 else live[after].admission.end if after < (finals if admission.HasField("rewind") else len(live)) else None
                want(admission.start == start, "P34 a batch starts where the last ends, or rewinds to a final state", key)
                live.append(e.batch)
                want(len(live) - finals <= r.rules(key).backlog_limit, "P10 the backlog stays within its limit", key)
            if e.change == pb.BATCH_CHANGE_FINAL:
                want(key[1] == finals and [key] == [key_of(b) for b in live[finals:finals + 1]], "P3 batches are final once each, and in order", key)
                finals += 1
            if e.change == pb.BATCH_CHANGE_ABANDONED and e.batch.abandonment.next_epoch != epoch:
                gone = [key_of(other.batch) for other in events if other.change == e.change and other.batch.abandonment.next_epoch == epoch + 1]
                want(key[1] >= finals and gone == [key_of(b) for b in live[key[1]:]], "P32 an abandon takes an open batch and all after it", key)
                want((name, key[1], epoch) in asked, "P33 each abandon was signed for that number and epoch", key)
                live, epoch = live[:key[1]], epoch + 1
                abandoned[name, epoch] = key[1], len(gone)
        late = [key_of(e.batch) for e in events if e.change == pb.BATCH_CHANGE_LATE]
        if r.rested: want(sorted(late) == sorted(key for key, b in r.batches.items() if b.late and rollup_of(key) == name), "P9 each late batch is reported once", name)
    for c in r.good("abandon") if r.rested else []:
        receipt = c.answer.abandoned
        want(abandoned.get((receipt.next.rollup, receipt.next.epoch)) == (receipt.next.sequence, receipt.count), "P4 an acknowledged abandon happened as it said", batch_key(receipt.next))


def sightings(r):
    """Each batch that a reader was shown, with the call."""
    yield from ((c, c.answer.record) for c in r.good("GetBatch", "WatchFinality"))
    yield from ((c, status.record) for c in r.good("ListBatches") for status in c.answer.batches)


@check
def batches(r, want):
    for c in r.good("GetFinalProof"): want.same("P2 a batch has one final proof", (c.request.rollup, c.request.sequence), c.answer.bytes, c.node)
    for (name, n), b in r.finals.items():
        key, profile = key_of(b), pb.Profile(system=r.system((name, n)), depth=b.admission.depth, settings=r.rules((name, n)).profile.settings)
        if (name, n) not in r.proofs: continue
        checked = (key, b.data.digest) in r.sent and (carried.check_final if profile.system == RECURSIVE else check_final)(profile, key, b.admission.start, r.sent[key, b.data.digest], r.proofs[name, n], leaves_of(b.admission))
        want(checked and checked[0] == b.admission.end, "P1 the proof covers exactly the batch", key)
    for c, now in sightings(r):
        if not (b := r.batches.get(key := key_of(now))): continue
        if key in r.admissions: want(now.label == parse(r.admissions[key].request.payload).action.submit_labelled.label, "P191 a batch has the label that was signed", key, c.node)
        if now.HasField("finality"): want(now == b, "P2 finality never changes", key, c.node)
        if now.HasField("abandonment"): want(not now.HasField("finality") and now.abandonment.at == b.abandonment.at, "P32 what is abandoned stays so, and is never final", key, c.node)
    for c in r.good("ListBatches"):
        final = [status.record.HasField("finality") for status in c.answer.batches]
        want(final == sorted(final), "P3 no page shows a final batch above an open one", c.request.rollup, c.node, final)
    for c in r.calls["submit"] if r.rested else []:
        submission = action(c).submit
        b = r.batches.get(key := batch_key(submission.batch), pb.Batch())
        if c.answer is not None: want(b.data == submission.data and b.admission == c.answer.admitted, "P4 an admitted batch stays as admitted", key)
        if c.refusal == "batch_conflict" and rollup_of(key) != "wren": want(b.data.digest not in (submission.data.digest, b""), "P29 a conflict is real", key)
    for c in r.calls["abandon"] if r.rested else []:
        abandon = action(c).abandon
        if c.refusal == "already_final": want((abandon.rollup, getattr(abandon, "from")) in r.finals, "P29 a batch that is too late to abandon is final", abandon.rollup)
    for c in r.calls["audit"]:
        if c.who.startswith("auditor"): want(not c.answer["missing"], "P4 every node gives all that is kept for good", c.node, c.answer["missing"])


def escrow(r: Record, rate: int, key: tuple, leaves: int, works: list[int] | None, time: float = math.inf) -> int:
    """What a batch escrows at this price, by docs/economics.md."""
    work = ROLLUPS[rollup_of(key)][4]
    if rollup_of(key) == "plover": work = read_varint(io.BytesIO(r.rules(key, time).profile.settings))
    return sum(max(each, 200) * rate // 1000 * 3 // 2 for each in [*(works or [work] * leaves), *[work // 2] * (leaves - 1)])


def band(least: int) -> range:
    """The prices that the load may give, while the rule `price` is `least`."""
    return range(least, least * PRICE_CEILING // 10**6 + 1)


def rates(r: Record) -> dict[tuple, int]:
    """Each batch's price. History has only its fee, so this is the least allowed price that gives that much."""
    def rate(key: tuple, prices: range) -> int:
        if not (batch := r.batches.get(key)): return prices[0]
        leaves, works = leaves_of(batch.admission), declared(r.transactions(key))
        def fee(price: int) -> int: return escrow(r, price, key, leaves, works)
        return prices[0] if fee(prices[0]) >= batch.admission.fee else prices[bisect.bisect_left(prices[:-1], batch.admission.fee, key=fee)]
    return {(key := batch_key(e.to.escrow)): rate(key, band(r.price_at(e.serial))) for e in r.entries["fee"]}


@check
def fees(r, want):
    def price(rate, key, leaves, size, works, time=math.inf):
        """What is escrowed and what is burnt, by docs/economics.md."""
        padding = ROLLUPS[rollup_of(key)][1]
        return escrow(r, rate, key, leaves, works, time), 10_000 * (size + (2 * leaves - 1) * max(padding, 1024)) // 2**20
    def fits(key, found, prices):
        """Spans may have taken something off the handling fee: promise 163 has how much."""
        return any(found[0] == fee and (found[1] == handling or r.system(key) == RECURSIVE and found[1] < handling) for fee, handling in prices)
    saved, taken_off = Counter(), Counter()
    for c in r.good("GetQuote"):
        leaves = c.request.leaf_count or 2**(c.request.depth if c.request.HasField("depth") else ROLLUPS[c.request.rollup][0])
        want(fits((c.request.rollup,), (c.answer.fee, c.answer.handling_fee), [price(rate, (c.request.rollup, c.answer.batch.sequence), leaves, c.request.data_bytes + c.request.witness_bytes, c.request.leaves, c.start) for least in r.prices_during(c.start, c.end) if (rate := c.answer.price or least) in band(least)]),
             "P31 a quote is exact", c.request.rollup, leaves)
    charged, paid = {batch_key(e.to.escrow): [r.price_at(e.serial)] for e in r.entries["fee"]}, rates(r)
    for key, b in r.batches.items():
        works, size = declared(r.transactions(key)), b.data.size + witness_bytes(r.transactions(key))
        prices = [price(rate, key, leaves_of(b.admission), size, works) for rate in ([paid[key]] if key in paid else r.prices.values())]
        want(fits(key, (b.admission.fee, b.admission.handling_fee), prices), "P31 the fees follow the formula", key)
        taken_off[rollup_of(key)] += prices[0][1] - b.admission.handling_fee
    shown = [(c.start, c.answer.price) for c in r.good("GetQuote", "GetMarket")]
    for key, (least,) in charged.items():
        if key not in r.admissions: continue
        near = (it for time, it in shown if abs(time - r.admissions[key].end) < 2 * REPRICED_EVERY)
        want(paid[key] == least or any(it >= paid[key] and it in band(least) for it in near), "P31 a batch pays more than the rule's price only if readers are shown as much", key, paid[key])
    for job, winner in r.winners.items():
        if job != job_key(winner.lease.job): saved[rollup_of(job)] += 10_000 * max(0, ROLLUPS[rollup_of(job)][1] - 1024) / 2**20
    for name in r.setup.get("systems", ()) if r.rested else ():
        want(taken_off[name] <= saved[name], "P163 no more is taken off handling fees than spans have saved", name, taken_off[name], saved[name])
    for key, calls in grouped((batch_key(action(c).submit.batch), c) for c in r.calls["submit"]).items():
        if key in charged and (answered := [c.end for c in calls if c.answer is not None]):  # By the outside clock, and not by the nodes' `first_entry`.
            want(charged[key][0] in r.prices_during(min(c.start for c in calls), min(answered)), "P132 a batch pays the price that readers saw meanwhile", key)
    if not r.rested: return
    def charges(e, batch): return batch_key(batch), source(e).balance, e.amount
    for found, field in ([charges(e, e.to.escrow) for e in r.entries["fee"]], "fee"), ([charges(e, e.reason.handling_fee) for e in r.entries["handling_fee"]], "handling_fee"):
        due = Counter((key, r.payer(key), getattr(b.admission, field)) for key, b in r.batches.items() if getattr(b.admission, field))
        want(Counter(found) == due, "P31 each batch is charged once, and no other", field, list((Counter(found) - due) + (due - Counter(found)))[:3])
    earned, refunds = (grouped((batch_key(source(e).escrow), e) for e in r.entries[reason]) for reason in ("reward", "refund"))
    for key, b in r.batches.items():
        refund = sum(e.amount for e in refunds[key] if e.to.balance == r.payer(key))
        want(refund == b.admission.fee - sum(e.amount for e in earned[key]) == b.finality.refund + b.abandonment.refund, "P31 what no prover earned is refunded", key)

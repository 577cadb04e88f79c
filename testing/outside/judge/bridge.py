"""The bridge and the rollups' contracts, by the chain's events and the record."""
import itertools, math, types
from collections import Counter

from bridge_users import PAYEES, SAVERS
from chain import DEAD, DISPUTE_PERIOD, SHEET, UNIT, hash_struct, hexed, words
from record import *
from .times import CLOCK_SLACK
from .verdict import Verdict, check

Holdings = dict[bytes, tuple[int, int]]  # By owner, what it has cashed out, and what it holds.


def events(r: Record, *kinds: str) -> list[tuple[str, types.SimpleNamespace]]: return sorted(((c.op, c.answer) for it in kinds for c in r.calls[it]), key=lambda it: it[1].place)
def logged(r: Record, kind: str) -> list[types.SimpleNamespace]: return [c.answer for c in r.calls[kind]]
def committee(members: list[bytes]) -> bytes: return hash_struct("Committee(address[] members)", keccak256(words(*sorted(members))))
def before_the_end(r: Record, kind: str) -> list[types.SimpleNamespace]: return [it for it in logged(r, kind) if it.mined < min((c.end for c in r.calls["collected"]), default=math.inf)]


def published(r: Record) -> list[Holdings]:
    """Each sheet's holdings, as a reader of the chain's logs has them."""
    parts, sheets = {it.link: it for it in logged(r, "Published")}, [{}]
    for sheet in logged(r, "Posted"):
        link, packed = sheet.changes, b""
        while any(link): link, packed = parts[link].previous, parts[link].packed + packed
        leaves = (packed[at:at + 36] for at in range(0, len(packed), 36))
        sheets.append(sheets[-1] | {it[:20]: (int.from_bytes(it[20:28], "big"), int.from_bytes(it[28:], "big")) for it in leaves})
    return sheets


def by_the_ledger(r: Record, counts: set[int]) -> dict[int, Holdings]:
    """The holdings after so many entries."""
    payers, cashed_out, held, found = {pot(e.to): source(e).balance for e in r.entries["fee"]}, Counter(), Counter(), {0: {}}
    for e in r.ledger:
        for place, change in (pot(source(e)), -e.amount), (pot(e.to), e.amount):
            if place[0] in ("burnt", "cashed_out"): cashed_out[place[1] or DEAD] += change
            elif place[0] != "mint": held[payers.get(place, place[1])] += change
        if e.serial + 1 in counts: found[e.serial + 1] = {owner: (cashed_out[owner], held[owner]) for owner in cashed_out + held}
    return found


@check
def deposits(r: Record, want: Verdict) -> None:
    if not r.calls["chain"]: return
    queued, credited = before_the_end(r, "Queued"), r.entries["deposit"]
    seen = first((e.serial, c.end) for c in sorted(r.good("FollowLedger", "GetLedger"), key=lambda c: c.end) for e in c.answer.entries)
    for e, it in itertools.zip_longest(credited, queued):
        if not e and not r.rested: break
        if want(e and it and (e.reason.deposit, e.to.balance, e.amount) == (it.number, it.account, it.amount), "P180 each deposit is credited once, in order, and no other", e and e.serial, it and it.number):
            want(seen[e.serial] > (it.finalized or math.inf), "P180 no deposit is credited before it is finalized", it.number)
    made = Counter((it.account, it.amount) for it in queued)
    address = {name: address for address, name in r.names.items()}
    for c in r.calls["deposited"]:
        want(made[address[c.who], c.request] in ((1,) if c.answer == 0 else (0, 1)), "P186 a deposit that is repeated as advised is made once", c.who, c.request, made[address[c.who], c.request])
    taken = Counter((source(e).balance, e.amount) for e in r.entries["cash_out"])
    for c in r.calls["cashed out"] if r.rested else []:
        want(taken[address[c.who], c.request] in ((1,) if c.answer[-1:] == [0] else (0, 1)), "P186 a cash-out that is repeated as advised is made once", c.who, c.request, c.answer)


@check
def sheets(r: Record, want: Verdict) -> None:
    if not r.calls["chain"]: return
    posted, queued = logged(r, "Posted"), logged(r, "Queued")
    truth = by_the_ledger(r, {it.entry_count for it in posted})
    for sheet, holdings in zip(posted, published(r)[1:], strict=True):
        want(sum(map(sum, holdings.values())) == sum(it.amount for it in queued[:sheet.deposit_count]), "P181 a sheet adds up to its deposits", sheet.number)
        if sheet.entry_count in truth or r.rested:
            want({owner: it for owner, it in holdings.items() if any(it)} == truth.get(sheet.entry_count), "P181 a sheet has the ledger's holdings", sheet.number)
    told = [(c, c.answer.sheet) for c in r.good("GetPendingSheet")] + [(c, it) for c in r.good("GetBridge") for it in (c.answer.settled, c.answer.pending) if it.number]
    for c, sheet in [*((None, it) for it in posted), *told]:
        want.same("P181 no two sheets have one number", sheet.number, [getattr(sheet, field) for field in SHEET], c and c.node)
    eras = max((c.answer.eras for c in r.audited("GetMembership")), key=len, default=[])
    named = first((it.next_committee, it) for it in posted)
    for era, change in zip(eras[1:], (c for c in r.calls["change"] if c.answer["status"] == 0), strict=False):
        rotation = named.get(committee([m.address for m in era.agreement.proposal.members]))
        want(rotation and rotation.finalized < change.end, "P187 an era begins only once a sheet that names its members is finalized", change.request)


@check
def payments(r: Record, want: Verdict) -> None:
    """Replays the chain. The tokens are counted by the token's own events, and not by the bridge's."""
    if not r.calls["chain"]: return
    bridge, posted, holdings = r.calls["chain"][0].answer["bridge"], logged(r, "Posted"), published(r)
    frozen = min((it.stamp for it in logged(r, "Frozen")), default=math.inf)
    def mature(stamp: float) -> int: return sum(it.stamp + DISPUTE_PERIOD <= min(stamp, frozen) for it in posted)
    def due(number: int, owner: bytes, queued: list[types.SimpleNamespace]) -> int:
        unread = queued[posted[number - 1].deposit_count if number else 0:]
        return sum(holdings[number].get(owner, ())) + sum(it.amount for it in unread if it.account == owner)
    balance, sent, queued, latest = 0, Counter(), [], 0
    for _, block in itertools.groupby(events(r, "Transfer", "Queued", "Posted"), key=lambda it: it[1].place[0]):
        for what, it in block:
            if what == "Queued": queued.append(it)
            if what == "Posted": latest = it.number
            if what == "Transfer" and it.account == bridge: balance += it.amount
            if what != "Transfer" or it.sender != bridge: continue
            balance, sent[it.account] = balance - it.amount, sent[it.account] + it.amount
            most = due(mature(it.stamp), it.account, queued) if it.stamp >= frozen else holdings[mature(it.stamp)].get(it.account, (0,))[0]
            want(sent[it.account] <= most * UNIT, "P182 nobody is paid more than a mature sheet says", hexed(it.account), it.place)
        for number in range(mature(it.stamp), (latest if it.stamp < frozen else mature(it.stamp)) + 1):
            owners = {*holdings[number], *sent, *(each.account for each in queued)}
            want(sum(max(0, due(number, owner, queued) * UNIT - sent[owner]) for owner in owners) <= balance, "P183 the bridge can pay all that it owes, whichever sheet is the last", number, it.place)
    for c in r.calls["order"]:
        if kind(instruction := action(c).order.instruction) != "cash_out": continue
        if instruction.cash_out.to not in PAYEES: want(c.answer is None, "P182 nothing is cashed out to where it would be lost", hexed(instruction.cash_out.to))
        if any(c.start > it.end for it in r.calls["collected"]): want(c.refusal == "bridge_frozen", "P188 a frozen network takes no order", c.refusal)
    if not r.calls["collected"]: return
    cashed_out, claimed = by_the_ledger(r, {len(r.ledger)})[len(r.ledger)], grouped((it.account, it.amount) for it in before_the_end(r, "Transfer") if it.sender == bridge)
    for owner in {*PAYEES, *claimed, *(address for address, name in r.names.items() if name in SAVERS)}:
        want(sum(claimed[owner]) == cashed_out.get(owner, (0,))[0] * UNIT, "P182 claims pay just what the ledger has cashed out", hexed(owner))
    for owner in {*holdings[-1], *sent} - {DEAD}:
        want(sent[owner] == due(mature(frozen), owner, queued) * UNIT, "P188 everybody escapes with its holding and its later deposits", hexed(owner))


@check
def settlements(r: Record, want: Verdict) -> None:
    if not r.calls["chain"]: return
    chain = r.calls["chain"][0].answer
    for name, contract in chain["contracts"].items():
        settled, state, least = [it for it in logged(r, "Settled") if it.contract == contract], r.rollups[name].registration.start, 0
        for it in settled if r.rested else []:
            b = r.finals.get((name, it.sequence), pb.Batch())
            is_early = it.mined < b.finality.at / 1000 - CLOCK_SLACK and r.true_clocks(it.mined - MAJORITY_SKEW, b.finality.at / 1000)
            want((b.data.digest, b.admission.end) == (it.data, it.state) and not is_early, "P184 only a final batch settles", name, it.sequence)
            want(it.sequence >= least and b.admission.start == state, "P184 batches settle once, and in order", name, it.sequence)
            state, least = it.state, it.sequence + 1
        if r.calls["collected"] and name != "wren":  # That one rewinds past what has settled.
            want([it.sequence for it in settled] == sorted(n for rollup, n in r.finals if rollup == name), "P184 every final batch settles", name, len(settled))
    domain = hash_struct("EIP712Domain(string name,string version,bytes32 salt)", keccak256(b"Coppice"), keccak256(b"1"), r.setup["network"])
    for c in r.good("WatchFinality"):
        if not (b := r.batches.get(key := key_of(c.answer.record))): continue
        signature, signer = c.answer.signature.signature, None
        if signature:
            texts = [keccak256(it) for it in (rollup_of(key).encode(), r.system(key).encode(), r.rules(key).profile.settings)]
            batch = hash_struct("FinalBatch(string rollup,uint64 sequence,string system,bytes settings,bytes32 data,bytes32 stateBefore,bytes32 stateAfter)",
                                texts[0], key[1], *texts[1:], b.data.digest, b.admission.start, b.admission.end)
            signer = hexed(recover(keccak256(b"\x19\x01" + domain + batch), signature) or b"")
        want(signer == (chain["coordinators"][c.node] if b.HasField("finality") else None), "P184 a member signs a batch just if it is final", key, c.node)


@check
def services(r: Record, want: Verdict) -> None:
    if not r.calls["chain"]: return
    finals = [(c.end, e.batch.sealed_at / 1000) for c in r.good("WatchRollup") for e in c.answer.events if e.change == pb.BATCH_CHANGE_FINAL]
    for fault in r.calls["fault"]:
        if fault.request == "no-ethereum" and fault.end < r.calls["setup"][0].end + r.setup["seconds"]:
            want(any(fault.start + 1 < sealed and seen < fault.end for seen, sealed in finals), "P185 new batches become final while no coordinator has Ethereum")
    for c in r.calls["service ended"]:
        want(c.answer["status"] is None or not c.answer["had_started"], "P189 a relay, watcher or settler that has started waits out any outage", c.request, c.answer)
    for c in r.calls["metrics"]:
        if c.request == "watcher": want(not c.answer.get("coppice_watcher_false_sheet"), "P189 the watcher raises no false alarm", r.after(c.end))
    for c in r.calls["caught up"]: want(c.answer, "P189 all catch up once the faults are over", c.request)
    want(not (missing := r.calls["chain"][0].answer["alerted"] - {name for c in r.calls["metrics"] for name in c.answer}), "P189 each alert's metric is served", missing)
    for c in (c for name in ("wallet claim", "bridge watch", "bridge freeze", "bridge escape") for c in r.calls[name]):
        if any(c.start > it.end for it in r.calls["at rest"]): want(c.answer["status"] == 0, "P186 the bridge's commands succeed once the faults are over", c.op, c.answer)
    for c in (c for name in ("wallet claim", "wallet deposit", "wallet cash-out", "rollup deploy") for c in r.calls[name]):
        want(c.answer["status"] not in (1, 2, 101), "P186 no fault makes a command of the bridge blame its own machine", c.op, c.answer)

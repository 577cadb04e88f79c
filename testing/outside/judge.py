"""Judges a record against promises.md. Each assertion begins with the number of its promise, and has a doctored record in doctor.py."""
import itertools, math, traceback
from collections import Counter, defaultdict

from actors import ROLLUPS, STAKE
from record import *

CLOCK_SLACK = 2  # Seconds by which the market's time may differ from the outside clock.
IN_TIME = 5  # A valid proof that its prover began to offer, node after node, this long before expiry may not be slashed.
LONGEST_PAUSE = 8  # Seconds without an acknowledgement while only a minority has failed.
TOLD = 0.3  # Seconds after which a fault has surely taken hold.
CHECKS = []
def check(function): return CHECKS.append(function) or function


class Verdict:
    """What the checks found: how often each assertion was tried, by which check, and the details of each breach."""

    def __init__(self, record, checks=CHECKS):
        self.tried, self.owner, self.broken, self.facts, self.errors = Counter(), {}, defaultdict(list), {}, []
        for self.check in checks:
            try: self.check(record, self)
            except Exception: self.errors.append(traceback.format_exc())

    def __call__(self, holds, assertion, *details):
        self.tried[assertion] += 1
        self.owner[assertion] = self.check
        if not holds: self.broken[assertion].append(details)
        return holds

    def same(self, assertion, key, value, *details): return self(self.facts.setdefault((assertion, key), value) == value, assertion, key, *details)


@check
def offers(r, want):
    for c, offer in r.told:
        key = lease_key(offer.lease)
        want.same("P14 a lease has one holder and one set of terms", key, (c.who, terms(offer)))
        want(not c.who.startswith("unstaked"), "P17 no stake, no offer", key)
        want(offer.machine == (c.who.replace("/", "-") if c.who.startswith(("farm", "hot")) else ""), "P42 a lease is told only to its machine", key, c.who)
    if not r.rested: return
    latest, load_ends = {c.who: c.start for c, _ in r.told}, r.calls["setup"][0].end + r.setup["seconds"]
    for who, joined in first((c.who, c.start) for c in r.good("announce")).items():
        if joined < load_ends - 60 and not who.startswith("hot"): want(who in latest, "P17 a newcomer gets work", who)  # A hot key may not last that minute.
    for stop in r.calls["stopped"]:
        if stop.end < load_ends - 60: want(any(at > stop.end + 5 for who, at in latest.items() if who.startswith("farm")), "P42 a machine that stops idles no other")


@check
def welcomes(r, want):
    opened, held = grouped((c.who, c.start) for c in r.calls["stream"] if c.request == "Work"), defaultdict(list)
    for key, calls in r.claims.items():
        if key in r.leases and (done := [c for c in calls if c.answer is not None and kind(c.answer) == "leased" and not c.who.startswith("replayer")]):
            held[done[0].who].append((key, done[0].end, min(r.leases[key].ended_at, r.leases[key].term.expires_at)))
    for c in r.good("Work"):
        for welcome in [notice.welcome for notice in c.answer.notices if kind(notice) == "welcome"]:
            since = max((start for start in opened[c.who] if start <= c.start), default=0)
            listed = {lease_key(it.lease) for it in [*welcome.prover.assignments, *welcome.prover.waiting_bonds]}
            for key, claimed, over in held[c.who]:
                if claimed < since and welcome.now < over: want(key in listed, "P27 a welcome lists all that the machine holds", key, c.who, c.node, r.after(c.start))


@check
def requests(r, want):
    for name in "claim", "deliver", "give_back":
        for c in r.good(name):
            request = getattr(action(c), name)
            if (key := lease_key(request.lease)) not in r.offers or kind(c.answer) == "not_needed": continue
            want(r.is_by(c, r.offers[key].task.prover), "P36 only the holder claims, delivers or gives back", name, key, c.who)
            want(request.terms in (b"", r.terms[key]), "P36 other terms have no effect", name, key)
    for name in "order", "submit", "abandon", "claim", "give_back", "deliver":
        for calls in grouped(((c.request.payload, c.request.signature), c) for c in r.calls[name]).values():
            done = min((c for c in calls if c.answer is not None and kind(c.answer) != "not_needed"), key=lambda c: c.end, default=None)
            revoked = r.names.get(calls[0].request.signer, "").startswith("hot")
            for c in calls if done else []:
                if c is not done and (c.answer is not None or c.refusal and c.start > done.end and not (revoked and c.refusal == "not_authorized")):
                    want(c.answer == done.answer, "P28 a repeat gets the first answer", name, c.op, c.node, c.refusal or kind(c.answer), f"{c.start - done.end:.1f} s later")
    for c in r.calls["order"]:
        if c.who == "impostor" and (name := action(c).order.instruction.register.name): want(c.answer is None, "P59 a look-alike name is refused", name)
        elif c.who == "impostor": want(c.answer is None, "P57 a signature has one form and one network", c.node)
    for c in r.good("submit", "abandon"):
        name = action(c).submit.batch.rollup or action(c).abandon.rollup
        want(r.is_by(c, r.rollups[name].operator), "P30 only the operator submits or abandons", name, c.who)


@check
def hot_keys(r, want):
    for c in r.calls["order"]:
        if c.request.signer != account(c): want(c.answer is None, "P41 a hot key gives no order", c.who)
    changes = sorted((action(c).order.nonce, c.end, action(c).order.instruction.authorize.address) for c in r.good("order")
                     if c.who == "owner" and kind(action(c).order.instruction) == "authorize")
    for (_, _, key), (_, revoked, _) in itertools.pairwise(changes):
        for calls in grouped((c.request.payload, c) for name in ("announce", "claim", "deliver") for c in r.calls[name] if c.request.signer == key).values():
            if min(c.start for c in calls) > revoked: want(all(c.answer is None for c in calls), "P41 a revoked key's requests are refused", r.names[key])
        for c in r.calls["stream"]:  # A node that is cut off hears of it late, and ends its streams within 10 s.
            if c.who == r.names.get(key): want(c.start < revoked and c.end < revoked + 10.5, "P41 a revoked key's streams end", c.who, c.node, c.start - revoked, c.end - revoked)


@check
def proofs_of_jobs(r, want):
    won = {}
    for key, calls in r.deliveries.items():
        for c in calls:
            if c.answer is None: continue
            want((kind(c.answer.delivered) == "forged") != bool(proof_id(r.offers[key].task, c.data)), "P11 the verdict on a proof is right", key)
            if kind(c.answer.delivered) == "won": won[key[:4]] = c.data
    fetchers = {(c.who, lease_key(offer.lease)[:4]): offer for c, offer in r.told}
    holder = {lease_key(offer.lease): c.who for c, offer in r.told}  # Others may replay its delivery.
    delivered = {(c.who, key[:4]): c.start for key, calls in r.deliveries.items() for c in calls if c.answer is not None and c.who == holder[key]}
    for c in r.calls["GetInputs"]:
        job = job_key(c.request)
        if delivered.get((c.who, job), 0) > c.end: want(not c.refusal, "P36 the inputs can be fetched while the lease is held", job, c.refusal, c.node)
        if c.answer is None: continue
        if kind(c.answer) == "leaf": want(blob(c.answer.leaf).digest == fetchers[c.who, job].task.statement.transactions, "P36 a leaf's input is that of its task", job, c.node)
        for child in (c.answer.merge.left, c.answer.merge.right) if kind(c.answer) == "merge" else ():
            key = job_key(child.task.statement.job)
            want(proof_id(child.task, child.bytes), "P11 a merge's inputs are valid", key, c.node)
            want(won.get(key, child.bytes) == child.bytes, "P12 an accepted child is kept", key)


@check
def lease_records(r, want):
    for c in r.good("whole WatchTree") if r.rested else []:
        want.same("P15 all nodes give the same lease records", batch_key(c.request), sorted(e.SerializeToString() for update in c.answer for e in update.ended), c.node)
    endings = [(lease_key(n.ended.lease), n.ended.outcome) for c in r.good("Work") for n in c.answer.notices if kind(n) == "ended"]
    endings += [(lease_key(action(c).deliver.lease), c.answer.delivered) for c in r.good("deliver")]
    for key, outcome in endings + [(key, lease.outcome) for key, lease in r.leases.items()]: want.same("P14 a lease ends once", key, outcome)
    for key, calls in r.claims.items():
        for expiry in {c.answer.leased.expires_at for c in calls if c.answer is not None and kind(c.answer) == "leased"} if r.rested else ():
            want(key in r.leases and r.leases[key].term.expires_at == expiry, "P4 an acknowledged claim is in the lease's record", key)
    for job, leases in grouped((key[:4], lease) for key, lease in r.leases.items()).items():
        held, winner, batch = [lease for lease in leases if lease.HasField("term")], r.winners.get(job), r.batches.get(job[:2], pb.Batch())
        want(all(sum(b.term.claimed_at <= a.term.claimed_at < min(b.ended_at, b.term.expires_at) for b in held) <= 18 for a in held), "P14 a job has at most 18 live leases", job)
        if winner:
            want(all(lease.term.claimed_at <= winner.ended_at for lease in held), "P14 a proved job gets no new lease", job)
            want(all(lease.offered_at <= winner.ended_at for lease in leases), "P12 accepted work is never offered again", job)
        for child in [(*job[:2], job[2] - 1, 2 * job[3] + side) for side in (0, 1)] if job[2] else []:
            want(child in r.winners and r.winners[child].ended_at <= min(lease.offered_at for lease in leases), "P11 a merge is offered only over accepted children", job)
        for lease in held:
            key, outcome = lease_key(lease.lease), kind(lease.outcome)
            want(lease.term.expires_at - lease.term.claimed_at >= 10_000, "P39 a lease lasts at least 10 s", key)
            want(outcome != "excused", "P44 no proof of the stand-in goes unchecked", key)
            if outcome == "cancelled" and not winner and want(batch.HasField("abandonment"), "P13 a lease is cancelled only if it is beaten or abandoned", key):
                want(lease.ended_at >= lease.term.expires_at, "P37 an abandon leaves a held lease its time", key)
            if outcome == "given_back" and key in r.offers: want(r.give_backs[key], "P13 only a give-back ends a lease as given back", key)
    for c in r.good("abandon"):  # The first lease time that was read after an abandon is no earlier than the abandon.
        abandon, after = action(c).abandon, min((m.answer.lease_time for m in r.good("GetMarket") if m.who == "wren" and m.start > c.end), default=math.inf)
        for key, entries in r.slashes.items():
            batch, lease = r.batches.get(key[:2], pb.Batch()), r.leases.get(key)
            if lease and rollup_of(key) == abandon.rollup and batch.abandonment.next_epoch == abandon.epoch + 1 and kind(lease.outcome) == "expired" and not r.give_backs[key]:
                want(lease.term.expires_at <= after, "P37 a lease that expires after an abandon is not slashed", key)


@check
def give_backs(r, want):
    looks = grouped(((*job_key(c.request.job), getattr(c.request, "from")), c) for c in r.good("ListAttempts"))
    for key, calls in r.give_backs.items():
        if not (taken := min((c.end for c in calls if c.answer is not None), default=0)) or key not in r.leases: continue
        lease, dues = r.leases[key], [it.due_at for c in looks[key] for it in c.answer.open if lease_key(it.lease) == key]
        then = min((c.answer.lease_time for c in looks[key] if c.start > taken), default=math.inf)
        if not lease.HasField("term") or dues and then < lease.offered_at + (min(dues) - lease.offered_at) // 4:
            want(key not in r.slashes, "P38 an early give-back is free", key)
        if key in r.slashes:
            want(kind(lease.outcome) == "expired" and key[:4] in r.winners, "P38 a late give-back costs the bond only if the job is proved", key)
            want(lease.ended_at >= lease.term.expires_at, "P7 a late give-back is not slashed before its expiry", key, f"{lease.term.expires_at - lease.ended_at} ms early")
        for c in r.deliveries[key]:
            if c.start > taken: want(c.answer is None, "P38 no delivery is taken after a give-back", key)


@check
def money(r, want):
    known = {e.serial: e for e in r.ledger}
    for c in r.good("GetLedger", "FollowLedger"):
        for e in c.answer.entries: want(known[e.serial] == e, "P15 all nodes give the same entries", e.serial, c.node)
    for c in r.good("GetLedger"):
        start = getattr(c.request, "from")
        want([e.serial for e in c.answer.entries] == list(range(start, c.answer.next)), "P46 serials have no gaps", c.node, start)
    followed = [e.serial for c in r.good("FollowLedger") for e in c.answer.entries]
    want(followed == list(range(len(known) if r.rested else len(followed))), "P27 the ledger's stream has no gap or repeat", len(followed), len(known))
    pots, classes, totals = Counter(), Counter(), [(0, 0, 0, 0)]
    for before, e in zip(r.ledger[:1] + r.ledger, r.ledger):
        for place, change in (pot(source(e)), -e.amount), (pot(e.to), e.amount):
            pots[place] += change
            classes[place[0]] += change
            want(pots[place] >= 0 or place[0] == "mint", "P46 no pot is overdrawn", e.serial)
        want((kind(source(e)) == "mint") == (kind(e.reason) == "genesis"), "P46 only genesis makes money", e.serial)
        want(e.time >= before.time, "P46 dates never go back", e.serial)
        totals.append((-classes["mint"], classes["balance"] + classes["stake"] + classes["unbonding"], classes["escrow"], classes["burnt"]))
    for c in r.good("GetMarket"):
        s = c.answer.supply
        if s.next_serial < len(totals) or r.rested:
            want(totals[s.next_serial:][:1] == [(s.minted, s.held, s.escrowed, s.burnt)], "P46 the totals are the ledger's", c.node, s.next_serial)
    for c in r.audited("GetAccount") if r.rested else []:
        want(all(getattr(c.answer, p) == pots[p, c.request.address] for p in ("balance", "stake", "unbonding")), "P46 balances are the ledger's", c.node, r.names[c.request.address])
    burnt, paid = (Counter(source(e).balance for e in r.entries[reason]) for reason in ("order_fee", "transfer"))
    for address, name in r.names.items():
        if name.startswith(("payer", "shopper")): want(burnt[address] == paid[address], "P46 each transfer burns one fee, and nothing else does", name)
    for c in r.calls["inspection"]:
        if c.request == ["audit"]: want(c.answer["status"] == 0, "P46 `coppice audit` passes", c.answer)


@check
def orders(r, want):
    def effect(owner, instruction):
        amount = getattr(instruction, what := kind(instruction))
        return (owner, what, amount.amount if what == "transfer" else amount) if what in ("transfer", "stake", "unbond", "withdraw") else None
    applied = Counter((pot(source(e))[1], what, e.amount) for what, reason in dict(transfer="transfer", stake="stake", unbond="unbond", withdraw="withdrawal").items() for e in r.entries[reason])
    tries = grouped(((account(c), action(c).order.nonce, action(c).order.instruction.SerializeToString()), c) for c in r.calls["order"])
    taken, sure, maybe, unbonds = {key[:2] for key, calls in tries.items() if any(c.answer is not None for c in calls)}, Counter(), Counter(), {}
    for (owner, nonce, order), calls in sorted(tries.items()):
        instruction, who, done = action(calls[0]).order.instruction, r.names[owner], [c for c in calls if c.answer is not None]
        if done: want.same("P28 a nonce is used once", (who, nonce), order)
        if expired := [c for c in calls if pb.Request.FromString(c.request.payload).HasField("expires_at")]:
            if len(expired) == len(calls): want(not done, "P29 an expired order never applies", who, nonce)
            for c in expired:
                if any(it.end < c.start for it in done): want(not c.refusal, "P28 an order that has applied does not expire", who, nonce, c.refusal)
        sure[effect(owner, instruction)] += bool(done)
        maybe[effect(owner, instruction)] += (owner, nonce) not in taken and any(not c.refusal for c in calls)
        if done and kind(instruction) == "unbond": unbonds[owner] = min(c.start for c in calls)
        if done and kind(instruction) == "withdraw" and owner in unbonds:
            waited = min(c.end for c in done) - unbonds[owner]
            want(waited > r.setup["unbonding"] / 1000 - 0.5, "P40 stake leaves only after its delay", who, nonce, waited)
        if who == "leaver" and kind(instruction) != "stake" and not instruction.authorize.address:
            want(all(c.refusal != "insufficient_funds" for c in calls), "P40 leaving needs no balance", nonce, kind(instruction))
    for key in filter(None, sure):
        if r.rested: want(applied[key] >= sure[key], "P4 an acknowledged order is in the ledger", r.names[key[0]], *key[1:])
        want(applied[key] <= sure[key] + maybe[key], "P29 an order applies once, and not if it is refused", r.names[key[0]], *key[1:])


@check
def rewards(r, want):
    paid = grouped((job_key(e.reason.reward.job), e) for e in r.entries["reward"])
    for job in paid.keys() | r.winners.keys() if r.rested else paid.keys() & r.winners.keys():
        if not want(len(paid[job]) == 1 and job in r.winners, "P5 each proved job pays one reward", job): continue
        key, e, winner = lease_key(paid[job][0].reason.reward), paid[job][0], r.winners[job]
        want((e.reason.reward, e.to.balance, e.amount, pot(source(e))) == (winner.lease, winner.prover, winner.outcome.won.reward, ("escrow", job[:2])), "P5 the reward goes from the batch to the winner", key)
        if key in r.offers: want(e.amount == r.offers[key].reward and any(blob(c.data) == winner.proof for c in r.valid(key)), "P5 the reward is the offer's, for a valid proof", key)
    for key, calls in r.deliveries.items() if r.rested else []:
        for c in calls:
            if c.answer is None or kind(c.answer.delivered) != "won": continue
            batch = r.batches.get(key[:2], pb.Batch())
            place = 2 * 2**batch.admission.depth - 2 * 2**(batch.admission.depth - key[2]) + key[3]
            kept = batch.HasField("abandonment") or r.proofs.get((rollup_of(key), key[1]), b"")[place * SEAL:][:SEAL] == c.data[:SEAL]
            want(kept and [lease_key(e.reason.reward) for e in paid[key[:4]]] == [key], "P4 an acknowledged proof is paid and kept", key)


@check
def slashes(r, want):
    for c in r.good("GetSlash"): want.same("P15 all nodes give the same evidence", lease_key(c.request), (c.answer.slash, c.answer.proof), c.node)
    at_risk, left = Counter(), {}
    for e in r.ledger:
        for (what, owner), change in (pot(source(e)), -e.amount), (pot(e.to), e.amount):
            if what in ("stake", "unbonding"): at_risk[owner] += change
        if kind(e.reason) == "slash": left[lease_key(e.reason.slash)] = at_risk[pot(source(e))[1]]
    for key, entries in r.slashes.items():
        places, amount = [pot(source(e)) for e in entries], sum(e.amount for e in entries)
        who, offer, slash = r.names.get(places[0][1], ""), r.offers.get(key), r.reports.get(key, pb.SlashReport()).slash
        want(len(set(places)) == len(places) == entries[-1].serial - entries[0].serial + 1 and (amount == slash.amount or key not in r.reports), "P6 a lease is slashed once", key)
        want(not who.startswith(("honest", "patient", "replayer", "mistaken", "farm")), "P7 honest provers lose nothing", key, who, r.after(entries[0].time / 1000 - 20))
        want(not who.startswith("daemon"), "P43 the stock daemon loses nothing, restarted or not", key, who, r.after(entries[0].time / 1000 - 20))
        if who.startswith("daemon") or key not in r.reports: continue
        if not want(offer and r.claims[key] and offer.task.prover == places[0][1], "P7 the slashed prover claimed the lease", key): continue
        if kind(slash.evidence) == "forgery":
            want(any(c.data == r.reports[key].proof and not proof_id(offer.task, c.data) for c in r.deliveries[key]), "P7 a forgery was signed for, and bad", key)
            full = max(10 * offer.bond, STAKE)  # It leaves the bonds of other leases, which here come to less than a tenth of that.
            want(amount == full or offer.bond <= amount < full and left[key] < STAKE // 10, "P6 a forgery costs the minimum stake, as far as there is any", key, amount)
            continue
        want(amount == offer.bond, "P6 an expiry costs the bond, even after unbonding", key, amount)
        expiry = min(c.start for c in r.claims[key]) + offer.time_allowed / 1000  # At the earliest, by the outside clock.
        if r.give_backs[key]: continue
        want(slash.time / 1000 >= expiry or not r.true_clocks(expiry - 10, expiry + 60), "P7 only a lease that has expired is slashed", key, who)
        offered = [c for c in r.valid(key) if c.start < expiry - IN_TIME and who != "owner"]  # The owner's hot key may have been revoked.
        want(not offered, "P7 a valid proof in time is not slashed", key, who)
    for key, lease in r.leases.items() if r.rested else []:
        lost = lease.outcome.forged.slashed + lease.outcome.expired.slashed
        want(sum(e.amount for e in r.slashes.get(key, [])) == lost and bool(lost) == (kind(lease.outcome) in ("forged", "expired")), "P13 every forgery and expiry is paid for", key)


@check
def evidence(r, want):
    eras = max((c.answer.eras for c in r.good("GetMembership")), key=len, default=[])
    for key, report in r.reports.items():
        slash, forgery = report.slash, report.slash.evidence.forgery
        signed = pb.SignedRequest.FromString(forgery.delivery or slash.evidence.expiry.claim)
        request, signer = parse(signed.payload), signer_of(b"Coppice request v1\n", r.setup["network"], signed.payload, signed.signature)
        named = request.action.deliver if forgery.delivery else request.action.claim
        want(named.lease == slash.lease and request.account == slash.prover and (signer == slash.prover or (slash.prover, signer) in r.hot_keys), "P55 the evidence has the prover's signature", key)
        if not forgery.delivery or not eras: continue
        found, ends = accusers(r.setup["network"], report.verdicts, signed, forgery.task), [era.since for era in eras[1:]] + [math.inf]
        councils = [{m.address for m in era.agreement.proposal.members} for era, end in zip(eras, ends) if era.since <= slash.time <= end]
        want(named.proof == blob(report.proof) and any(2 * len(found & members) > len(members) for members in councils), "P55 a majority of that time signed the verdict", key, len(found))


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
                want(len(live) - finals <= rules.backlog_limit, "P10 the backlog stays within its limit", key)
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
    yield from ((c, c.answer.record) for c in r.good("GetBatch"))
    yield from ((c, status.record) for c in r.good("ListBatches") for status in c.answer.batches)


@check
def batches(r, want):
    for c in r.good("GetFinalProof"): want.same("P2 a batch has one final proof", (c.request.rollup, c.request.sequence), c.answer.bytes, c.node)
    for (name, n), b in r.finals.items():
        key, profile = key_of(b), pb.Profile(system="stand-in", depth=b.admission.depth, settings=r.rollups[name].registration.profile.settings)
        if (name, n) not in r.proofs: continue
        checked = (key, b.data.digest) in r.sent and check_final(profile, key, b.admission.start, r.sent[key, b.data.digest], r.proofs[name, n])
        want(checked and checked[0] == b.admission.end, "P1 the proof covers exactly the batch", key)
    for c, now in sightings(r):
        if not (b := r.batches.get(key := key_of(now))): continue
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


@check
def fees(r, want):
    def price(name, depth, size, works):
        """What is escrowed and what is burnt, by docs/economics.md."""
        (_, padding, _, _, work, *_), leaves = ROLLUPS[name], 2**depth
        escrow = sum(max(each, 200) * 3 // 2 for each in [*(works or [work] * leaves), *[work // 2] * (leaves - 1)])
        return escrow, 10_000 * (size + (2 * leaves - 1) * max(padding, 1024)) // 2**20
    for c in r.good("GetQuote"):
        depth = c.request.depth if c.request.HasField("depth") else ROLLUPS[c.request.rollup][0]
        want((c.answer.fee, c.answer.handling_fee) == price(c.request.rollup, depth, c.request.data_bytes, c.request.leaves), "P31 a quote is exact", c.request.rollup, depth)
    for key, b in r.batches.items():
        works = declared(r.sent.get((key, b.data.digest), [b""]))
        want((b.admission.fee, b.admission.handling_fee) == price(rollup_of(key), b.admission.depth, b.data.size, works), "P31 the fees follow the formula", key)
    if not r.rested: return
    def charges(e, batch): return batch_key(batch), source(e).balance, e.amount
    for found, field in ([charges(e, e.to.escrow) for e in r.entries["fee"]], "fee"), ([charges(e, e.reason.handling_fee) for e in r.entries["handling_fee"]], "handling_fee"):
        due = Counter((key, r.rollups[rollup_of(key)].operator, getattr(b.admission, field)) for key, b in r.batches.items())
        want(Counter(found) == due, "P31 each batch is charged once, and no other", field, list((Counter(found) - due) + (due - Counter(found)))[:3])
    earned, refunds = (grouped((batch_key(source(e).escrow), e) for e in r.entries[reason]) for reason in ("reward", "refund"))
    for key, b in r.batches.items():
        refund = sum(e.amount for e in refunds[key] if e.to.balance == r.rollups[rollup_of(key)].operator)
        want(refund == b.admission.fee - sum(e.amount for e in earned[key]) == b.finality.refund + b.abandonment.refund, "P31 what no prover earned is refunded", key)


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
    for key, b in r.batches.items():
        window, deadline, final = r.rules(key).window, b.admission.deadline / 1000, b.HasField("finality")
        if r.rested: want(final or b.HasField("abandonment"), "P9 no batch is dropped", key)
        if window > 100_000 and r.rested and not r.calls["rescue"]: want(not b.late, "P8 batches with room in their window are on time", key)
        if not r.true_clocks(b.sealed_at / 1000 - MAJORITY_SKEW, max(b.finality.at / 1000, proved[key], b.sealed_at / 1000) + MAJORITY_SKEW): continue
        if sealed := min(seals[key, b.data.digest], default=0):
            want(deadline > (sealed + window) / 1000 - CLOCK_SLACK, "P49 a batch gets its whole window", key, f"{(sealed + window) / 1000 - deadline:.1f} s short", r.after(sealed / 1000))
        if final: want(b.late == (b.finality.at > b.admission.deadline) or b.finality.at == b.admission.deadline, "P9 the late mark fits the dates", key)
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
        if c.refusal == "backlog_full": bound(("final", name), c, high=n - r.rollups[name].registration.backlog_limit)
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


@check
def faults(r, want):
    def subject(c): return batch_key(action(c).submit.batch) if c.op == "SubmitBatch" else lease_key(action(c).deliver.lease) if action(c).HasField("deliver") else c.request.payload
    writes = sorted((c for name in ("order", "announce", "claim", "submit", "deliver", "abandon", "give_back") for c in r.calls[name]), key=lambda c: c.start)
    reads = [c for name in list(r.calls) if name.startswith(("Get", "List")) and name != "GetNodeStatus" for c in r.calls[name]]
    first_sent, last_payment = first((subject(c), c.start) for c in writes), max(c.start for c in writes if c.who.startswith("payer"))
    fresh = sorted(first((subject(c), c) for c in sorted(writes, key=lambda c: c.end) if c.answer is not None).values(), key=lambda c: c.end)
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
        if fault.end > last_payment or "storm" in plan.values(): continue
        sound = [c.end for c in fresh if fault.start < c.end < fault.end and c.node is not None and plan.get(c.node, "restart") == "restart"]
        times = [fault.start, *sound, fault.end]
        pause, wait = max(b - a for a, b in itertools.pairwise(times)), min((c.end for c in fresh if c.end > fault.end), default=math.inf) - fault.end
        if name == "power-all": want(wait < 30, "P23 service resumes once every member has rebooted", name, wait)
        elif name in ("kill-all", "stop-three") or "restart" in plan.values(): want((wait if outage else pause) < 10, "P22 restarted processes resume within 10 s", name, pause, wait)
        elif not outage: want(pause < LONGEST_PAUSE, "P21 the majority keeps serving", name, plan, f"the sound nodes acknowledged nothing for {pause:.1f} s")


@check
def recoveries(r, want):
    for c in r.calls["recovery"]:
        want(c.answer["healthy"] and not c.answer["forks"], "P24 every node recovers by itself", c.request, c.answer)
    for c in r.calls["recovery"] + r.calls["at rest"]: want(not c.answer["dead"], "P24 no process exits", c.request, c.answer["dead"])
    for c in r.calls["stop"]: want(c.answer["status"] == 0, "P24 a node stops cleanly when it is asked to", c.request, c.answer, r.after(c.end))
    want(r.rested, "P24 the market comes to rest")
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

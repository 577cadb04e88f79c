"""Offers, requests, hot keys, proofs of jobs, and how leases end."""
import itertools, math
from collections import defaultdict

from actors import CONDITIONS
from record import *
from .ledger import IN_TIME
from .times import CLOCK_SLACK
from .verdict import check


@check
def offers(r, want):
    for c, offer in r.told:
        key = lease_key(offer.lease)
        want.same("P14 a lease has one holder and one set of terms", key, (c.who, terms(offer)))
        want(not c.who.startswith("unstaked"), "P17 no stake, no offer", key)
        want(offer.machine == (c.who.replace("/", "-") if c.who.startswith(("farm", "hot")) else ""), "P42 a lease is told only to its machine", key, c.who)
    if not r.rested: return
    latest, load_ends = {c.who: c.start for c, offer in r.told if batch_key(offer.lease.job.batch) != LAST_BATCH}, r.calls["setup"][0].end + r.setup["seconds"]
    announced = sorted(r.good("announce", "announce_conditional"), key=lambda c: c.start)
    for who, joined in first((c.who, c.start) for c in announced if not c.who.startswith(tuple(CONDITIONS))).items():
        if joined < load_ends - 60 and not who.startswith("hot"): want(who in latest, "P17 a newcomer gets work", who)  # A hot key may not last that minute.
    for stop in r.calls["stopped"]:
        if stop.end < load_ends - 60: want(any(at > stop.end + 5 for who, at in latest.items() if who.startswith("farm")), "P42 a machine that stops idles no other")
    for job, lease in r.wins.items():
        if job[:2] == ("finch", 0): want(r.names[lease.prover].startswith("farm"), "P42 the farm's other machines prove what only they may take", job, r.names[lease.prover])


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
            want(not request.terms or r.are_true(name, key, request.terms), "P36 other terms have no effect", name, key)
    for name in "order", "submit", "abandon", "claim", "give_back", "deliver":
        for calls in grouped(((c.request.payload, c.request.signature), c) for c in r.calls[name]).values():
            done = min((c for c in calls if c.answer is not None and kind(c.answer) != "not_needed"), key=lambda c: c.end, default=None)
            for c in calls if done else []:
                if c is not done and (c.answer is not None or c.refusal and c.start > done.end):
                    want(c.answer == done.answer, "P28 a repeat gets the first answer", name, c.op, c.node, c.refusal or kind(c.answer), f"{c.start - done.end:.1f} s later")
    for c in r.calls["order"]:
        if c.who == "impostor" and (name := action(c).order.instruction.register.name): want(c.answer is None, "P59 a look-alike name is refused", name)
        elif c.who == "impostor": want(c.answer is None, "P57 a signature has one form and one network", c.node)
    for c in r.good("submit", "abandon"):
        name = action(c).submit.batch.rollup or action(c).abandon.rollup
        want(r.is_by(c, r.operator(name, r.first_sent[c.request.payload])), "P30 only the operator submits or abandons", name, c.who)


@check
def claiming_deliveries(r, want):
    clock = [(c.start, c.answer.lease_time) for c in r.good("GetMarket")]
    for key in list(r.deliveries):
        if r.claims[key] or not (calls := r.claiming(key)): continue
        beaten = [r.winners[job].ended_at for job in map(job_of, r.offers[key].span.jobs or [r.offers[key]]) if job in r.winners]
        open_until = min([r.offers[key].offered_at + OFFER_LIFETIME_MS, *beaten])  # A win of any of its jobs ends an offer.
        for c in calls:  # A lease time that was read after a refusal is no earlier than the refusal.
            is_abandoned = 0 < r.batches.get(key[:2], pb.Batch()).abandonment.at / 1000 < c.end + CLOCK_SLACK
            too_soon = c.refusal == "not_claimed" and not is_abandoned and any(start > c.end and now < open_until for start, now in clock)
            want(c.refusal != "wrong_terms" and not too_soon, "P121 an open offer takes a delivery as its claim", key, c.refusal, r.after(c.start))
        if key in r.leases: want(kind(r.leases[key].outcome) != "expired", "P121 no expiry follows from a delivery alone", key)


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
    for c in r.calls["revoked first"]:
        if lease := r.leases.get(c.answer): want(kind(lease.outcome) not in ("won", "discharged", "forged"), "P41 a proof that is sent after its key's revocation counts for nothing", c.answer)


@check
def proofs_of_jobs(r, want):
    won = {}
    for key, calls in r.deliveries.items():
        for c in calls:
            if c.answer is None: continue
            want((kind(c.answer.delivered) == "forged") != bool(proof_id(r.task(key, c), c.data)), "P11 the verdict on a proof is right", key)
            if kind(c.answer.delivered) == "won": won[key[:4]] = c.data
    fetchers = {(c.who, job_of(job)): job for c, offer in r.told for job in row_of(offer)}
    holder = {lease_key(offer.lease): c.who for c, offer in r.told}  # Others may replay its delivery.
    delivered = {(c.who, job_of(job)): c.start for key, calls in r.deliveries.items() for c in calls if c.answer is not None and c.who == holder[key] for job in row_of(r.offers[key])}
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
    def has_proved(key, lease):
        return key not in r.revoked("first", "meanwhile") and any(r.lease_time_before(c.start) < lease.term.expires_at - 1000 * IN_TIME for c in r.valid(key))
    for c in r.good("whole WatchTree") if r.rested else []:
        want.same("P15 all nodes give the same lease records", batch_key(c.request), sorted(e.SerializeToString() for update in c.answer for e in update.ended), c.node)
    endings = [(lease_key(n.ended.lease), n.ended.outcome) for c in r.good("Work") for n in c.answer.notices if kind(n) == "ended"]
    endings += [(lease_key(action(c).deliver.lease), c.answer.delivered) for c in r.good("deliver")]
    for key, outcome in endings + [(key, lease.outcome) for key, lease in r.leases.items()]: want.same("P14 a lease ends once", key, outcome)
    for key, calls in r.claims.items():
        for expiry in {c.answer.leased.expires_at for c in calls if c.answer is not None and kind(c.answer) == "leased"} if r.rested else ():
            want(key in r.leases and r.leases[key].term.expires_at == expiry, "P4 an acknowledged claim is in the lease's record", key)
    for job, leases in grouped((job, lease) for lease in r.leases.values() for job in r.jobs_in(lease)).items():
        held, winner, batch = [lease for lease in leases if lease.HasField("term")], r.winners.get(job), r.batches.get(job[:2], pb.Batch())
        want(all(sum(b.term.claimed_at <= a.term.claimed_at < min(b.ended_at, b.term.expires_at) for b in held) <= 18 for a in held), "P14 a job has at most 18 live leases", job)
        if winner:
            want(all(lease.term.claimed_at <= winner.ended_at for lease in held), "P14 a proved job gets no new lease", job)
            want(all(lease.offered_at <= winner.ended_at for lease in leases), "P12 accepted work is never offered again", job)
        in_a_row = [lease.offered_at for lease in leases if lease.lease.job.position.level - lease.height == job[2]]
        for child in [(*job[:2], *position) for position in tree(leaves_of(batch.admission))[job[2:]] if in_a_row]:
            want(child in r.wins and r.wins[child].ended_at <= min(in_a_row), "P11 a merge is offered only over accepted children", job)
        for lease in [it for it in held if job_key(it.lease.job) == job]:
            key, outcome = lease_key(lease.lease), kind(lease.outcome)
            want(lease.term.expires_at - lease.term.claimed_at >= 10_000, "P39 a lease lasts at least 10 s", key)
            want(outcome != "excused" or key in r.in_doubt or r.lacked_inputs(lease) and not has_proved(key, lease), "P44 no proof of the stand-in goes unchecked", key)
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
        if is_early := not lease.HasField("term") or dues and then < lease.offered_at + (min(dues) - lease.offered_at) // 4:
            want(key not in r.slashes, "P38 an early give-back is free", key)
        if key in r.slashes:
            want(kind(lease.outcome) == "expired" and key[:4] in r.winners, "P38 a late give-back costs the bond only if the job is proved", key)
            want(lease.ended_at >= lease.term.expires_at, "P7 a late give-back is not slashed before its expiry", key, f"{lease.term.expires_at - lease.ended_at} ms early")
        for c in r.deliveries[key]:
            is_free = is_early or kind(lease.outcome) == "given_back"
            if c.start > taken and is_free: want(c.answer is None, "P38 no delivery is taken after a free give-back", key)

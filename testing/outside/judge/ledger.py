"""Money: orders, rewards, slashes and their evidence."""
import math
from collections import Counter

from actors import STAKE
from carried import body_of
from record import *
from .verdict import check

IN_TIME = 5  # A valid proof that its prover began to offer, node after node, this long before expiry may not be slashed.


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
    pots, classes, totals = Counter(), Counter(), [(0, 0, 0, 0, 0)]
    for before, e in zip(r.ledger[:1] + r.ledger, r.ledger):
        for place, change in (pot(source(e)), -e.amount), (pot(e.to), e.amount):
            pots[place] += change
            classes[place[0]] += change
            want(pots[place] >= 0 or place[0] == "mint", "P46 no pot is overdrawn", e.serial)
        want((kind(source(e)) == "mint") == (kind(e.reason) == ("deposit" if r.setup.get("has_bridge") else "genesis")), "P46 only genesis, or else only a deposit, makes money", e.serial)
        want(e.time >= before.time, "P46 dates never go back", e.serial)
        totals.append((-classes["mint"], classes["balance"] + classes["stake"] + classes["unbonding"], classes["escrow"], classes["burnt"], classes["cashed_out"]))
    for c in r.good("GetMarket"):
        s = c.answer.supply
        if s.next_serial < len(totals) or r.rested:
            want(totals[s.next_serial:][:1] == [(s.minted, s.held, s.escrowed, s.burnt, s.cashed_out)], "P46 the totals are the ledger's", c.node, s.next_serial)
    for c in r.audited("GetAccount") if r.rested else []:
        want(all(getattr(c.answer, p) == pots[p, c.request.address] for p in ("balance", "stake", "unbonding")), "P46 balances are the ledger's", c.node, r.names[c.request.address])
    burnt, paid = (Counter(source(e).balance for e in r.entries[reason]) for reason in ("order_fee", "transfer"))
    for address, name in r.names.items():
        if name.startswith(("payer", "shopper")): want(burnt[address] == paid[address], "P46 each transfer burns one fee, and nothing else does", name)
    for c in r.calls["inspection"]:
        if c.request[0] == "audit": want(c.answer["status"] == 0, "P46 `coppice audit` passes", c.answer)


@check
def orders(r, want):
    def effect(owner, instruction):
        amount = getattr(instruction, what := kind(instruction))
        return (owner, what, amount.amount if what == "transfer" else amount) if what in ("transfer", "stake", "unbond", "withdraw") else (owner, what, amount.to, amount.amount) if what == "cash_out" else None
    applied = Counter((pot(source(e))[1], what, e.amount) for what, reason in dict(transfer="transfer", stake="stake", unbond="unbond", withdraw="withdrawal").items() for e in r.entries[reason])
    applied.update((source(e).balance, "cash_out", e.to.cashed_out, e.amount) for e in r.entries["cash_out"])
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
    for job in paid.keys() | r.wins.keys() if r.rested else paid.keys() & r.wins.keys():
        if not want(len(paid[job]) == 1 and job in r.wins and r.winners[job] is r.wins[job], "P5 each proved job pays one reward", job): continue
        key, e, winner = lease_key(paid[job][0].reason.reward), paid[job][0], r.winners[job]
        want((e.reason.reward, e.to.balance, e.amount, pot(source(e))) == (winner.lease, winner.prover, winner.outcome.won.reward, ("escrow", job[:2])), "P5 the reward goes from the batch to the winner", key)
        is_shared = any(r.winners[it] is not winner for it in r.jobs_in(winner))  # Promise 161 has the amount then.
        if key in r.offers: want((e.amount < r.offers[key].reward if is_shared else e.amount == r.offers[key].reward) and any(blob(c.data) == winner.proof for c in r.valid(key)), "P5 the reward is the offer's, for a valid proof", key)
    superseded = {job for lease in r.wins.values() for job in r.jobs_in(lease)[:-1]}  # A span that was held already has proved it too.
    for key, calls in r.deliveries.items() if r.rested else []:
        for c in calls:
            if c.answer is None or kind(c.answer.delivered) != "won": continue
            batch = r.batches.get(key[:2], pb.Batch())
            place = sum(position < key[2:4] for position in tree(leaves_of(batch.admission)))
            final = r.proofs.get((rollup_of(key), key[1]), b"")
            kept = body_of(c.data) in final or key[:4] in superseded if r.system(key) == RECURSIVE else final[place * SEAL:][:SEAL] == c.data[:SEAL]
            kept = kept or batch.HasField("abandonment")
            want(kept and [lease_key(e.reason.reward) for e in paid[key[:4]]] == [key], "P4 an acknowledged proof is paid and kept", key)


@check
def slashes(r, want):
    for c in r.good("GetSlash"): want.same("P15 all nodes give the same evidence", lease_key(c.request), (c.answer.slash, c.answer.proof), c.node)
    at_risk, left, revoked = Counter(), {}, r.revoked("first", "meanwhile")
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
        claimed = offer and (r.claims[key] or kind(slash.evidence) == "forgery" and r.claiming(key))
        if not want(claimed and offer.task.prover == places[0][1], "P7 the slashed prover claimed the lease", key): continue
        if kind(slash.evidence) == "forgery":
            want(any(c.data == r.reports[key].proof and not proof_id(r.task(key, c), c.data) for c in r.deliveries[key]), "P7 a forgery was signed for, and bad", key)
            full = max(10 * offer.bond, STAKE)  # It leaves the bonds of other leases, which here come to less than a tenth of that.
            want(amount == full or offer.bond <= amount < full and left[key] < STAKE // 10, "P6 a forgery costs the minimum stake, as far as there is any", key, amount)
            continue
        want(amount == offer.bond, "P6 an expiry costs the bond, even after unbonding", key, amount)
        expiry = min(c.start for c in r.claims[key]) + offer.time_allowed / 1000  # At the earliest, by the outside clock.
        if not r.batches.get(key[:2], pb.Batch(late=True)).late: expiry += r.make_good
        if r.give_backs[key]: continue
        want(slash.time / 1000 >= expiry or not r.true_clocks(expiry - 10, expiry + 60), "P7 only a lease that has expired is slashed", key, who)
        offered = [c for c in r.valid(key) if c.start < expiry - IN_TIME and who != "owner" and key not in revoked]  # The owner's hot key may have been revoked.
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
def amendments(r, want):
    eras = max((c.answer.eras for c in r.good("GetMembership")), key=len, default=[])
    for c in r.good("GetRules"):
        for it in c.answer.amendments:
            want.same("P130 all nodes give the same amendments", it.amendment.serial, (it.amendment, list(it.consents), it.due_at), c.node)
            if not it.status.HasField("in_force"): continue
            want.same("P130 all nodes give the same amendments", (it.amendment.serial, "status"), it.status, c.node)
            unagreed = max((read.start for read in r.good("GetRules") if not read.answer.amendments), default=0)
            want(c.end - unagreed > 2 * r.setup["unbonding"] / 1000, "P131 an amendment waits out its notice period", c.node)
    for c in r.audited("GetRules") if eras else []:
        for it in c.answer.amendments:
            signed = [each for each in map(pb.SignedRequest.FromString, it.consents) if parse(each.payload).action.amend.amendment == it.amendment]
            found = {signer_of(b"Coppice request v1\n", r.setup["network"], each.payload, each.signature) for each in signed}
            members = {m.address for era in eras if era.agreement.proposal.serial == it.era for m in era.agreement.proposal.members}
            want(2 * len(found & members) > len(members), "P130 a majority signed each amendment", it.amendment.serial)

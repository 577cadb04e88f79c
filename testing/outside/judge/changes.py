"""Changes of terms, hot keys and owners, caps and conditions, and commands that are run again."""
import math

from actors import CONDITIONS
from record import *
from .rollups import rates
from .verdict import check


@check
def terms_and_owners(r, want):
    for key, b in r.batches.items(): want(b.admission.deadline - b.sealed_at == r.rules(key).window, "P138 a batch has the window of its number", key)
    for c, change in r.instructions["set_terms"]:
        sent, admission = r.first_sent[c.request.payload], r.admissions.get(key := (change.rollup, getattr(change, "from")))
        want(account(c) == r.operator(change.rollup, sent), "P138 only the owner changes the terms", key, c.who)
        want(not admission or sent < admission.end, "P138 no change starts at an accepted batch", key)
    for c, name in r.instructions["accept_rollup"]:
        offers = [it.to for offer, it in r.instructions["offer_rollup"] if it.rollup == name and offer.start < c.end]
        want(offers[-1:] == [account(c)], "P137 only the account that was offered a rollup gets it", name, c.who)


@check
def several_hot_keys(r, want):
    added, revoked = ({key: c for c, key in r.instructions[what]} for what in ("add_hot_key", "revoke_hot_key"))
    for c in r.calls["submit"]:
        if (key := c.request.signer) not in added: continue
        asked, done = (r.first_sent[revoked[key].request.payload], revoked[key].end) if key in revoked else (math.inf, math.inf)
        if c.end < asked: want(c.refusal != "not_authorized", "P41 the other hot keys go on working", c.who, c.node)
        if done < r.first_sent[c.request.payload]: want(c.answer is None, "P41 one key among several can be revoked", c.who, c.node)


@check
def caps_and_conditions(r, want):
    for c in r.calls["submit"]:
        if not (most := parse(c.request.payload).action.submit_extended.max_fee) or not (b := r.batches.get(key := batch_key(action(c).submit.batch))): continue
        if c.answer is not None or c.refusal == "fee_too_high":
            want((b.admission.fee + b.admission.handling_fee <= most) == (c.answer is not None), "P135 a batch is refused just if it costs more than its cap", key, most)
    prices = rates(r)
    for c, offer in r.told:
        if (wishes := CONDITIONS.get(c.who.partition("/")[0])) and (key := batch_key(offer.lease.job.batch)) in prices:
            want(rollup_of(key) not in wishes.get("refused_rollups", ()) and prices[key] >= wishes.get("min_price", 0), "P136 no offer breaks a machine's conditions", key, c.who)


@check
def repeated_commands(r, want):
    for c in r.calls["resumed audit"]: want(c.answer["status"] in (0, 5, None), "P139 no fault makes a resumed audit fail", c.answer, r.after(c.start))
    for c in r.calls["rollup register"]: want(c.answer["status"] in (0, 5, None), "P140 `rollup register` is safe to repeat", c.answer)
    for name, entries in grouped((e.reason.registration, e) for e in r.entries["registration"]).items(): want(len(entries) == 1, "P140 a rollup pays for one registration", name)

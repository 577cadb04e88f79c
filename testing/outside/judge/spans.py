"""Leases of several jobs."""
from actors import NO_SPANS, OLD_KINDS, ROLLUPS
from record import *
from .rollups import rates
from .verdict import Verdict, check


@check
def offers_of_spans(r: Record, want: Verdict) -> None:
    slots = {c.who: (action(c).announce.slots or action(c).announce_conditional.announcement.slots) for c in r.calls["announce"] + r.calls["announce_conditional"]}
    for c, offer in r.told:
        if not offer.HasField("span"): continue
        key = lease_key(offer.lease)
        want(not c.who.startswith(NO_SPANS + OLD_KINDS) and offer.span.slots <= slots[c.who], "P160 a span goes only to a machine that takes spans, and fits its slots", key, c.who)
        if key in r.leases: want([job_of(it) for it in offer.span.jobs] == r.jobs_in(r.leases[key]), "P162 a lease's record names the jobs of its offer", key)


@check
def pay_for_spans(r: Record, want: Verdict) -> None:
    """Replays the rewards against a ledger of single jobs, by docs/economics.md."""
    prices, paid = rates(r), set()
    for e in r.entries["reward"]:
        lease = r.leases.get(key := lease_key(e.reason.reward))
        if not lease or r.system(key) != RECURSIVE: continue
        new, work = [job for job in r.jobs_in(lease) if job not in paid], ROLLUPS[rollup_of(key)][4]
        works = declared(r.transactions(key[:2])) or defaultdict(lambda work=work: work)
        rewards = [max(work // 2 if level else works[index], 200) * prices[key[:2]] // 1000 for *_, level, index in new]
        want(key[:4] in new and e.amount in (sum(rewards), sum(it * 3 // 2 for it in rewards)), "P161 each job is paid once, whichever spans overlap it", key, e.amount, rewards)
        paid.update(new)

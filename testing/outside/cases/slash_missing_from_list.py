"""A prover unbonds its free stake, and sends forgeries as their own claims just before the offers lapse.

Must hold (promises P52 and P102): ListSlashes has every slash that the ledger has. With `control` the prover does not unbond.
It takes a race, which up to 60 provers try in turn.
"""

from desk import *

L = Desk()


async def forge_late(me, lead):
    """Forges so many seconds before the lapse, and gives the number of forgeries that were judged after it."""
    await me.order(stake=20 * actors.STAKE)
    machine, offers = actors.Prover(me, fleet := actors.Tasks(me), [], 6), asyncio.Queue()
    machine.work, me.owner = offers.put, me.address
    fleet.create_task(machine.run())
    held = [await within(30, offers.get())]
    await asyncio.sleep(0.3)
    await fleet.stop()
    held += [offers.get_nowait() for _ in range(offers.qsize())]
    await announce(me, 0)
    account = await me.account()
    if not CONTROL:
        assert (await me.order(unbond=account.stake - account.bonded)).answer is not None
    now = (await me.call("GetMarket", Empty())).answer.lease_time
    await asyncio.sleep((held[0].offered_at + 2000 - now) / 1000 - lead)

    def forge(offer):
        junk = prove(offer.task)[:-1] + b"?"
        return me.call("Deliver", me.sign(deliver=dict(lease=offer.lease, proof=blob(junk), terms=claiming_terms(offer))), junk)

    await asyncio.gather(*map(forge, held))
    ended = [it for offer in held for it in (await me.call("ListAttempts", pb.AttemptsQuery(job=offer.lease.job))).answer.ended]
    return sum(it.prover == me.address and kind(it.outcome) == "forged" and not it.HasField("term") for it in ended)


async def listed(client, n):
    leases, query = set(), pb.RecentQuery()
    while True:
        page = (await client.call("ListSlashes", query, node=n)).answer
        leases |= {lease_key(it.lease) for it in page.slashes}
        if not page.HasField("next"):
            return leases
        query.before = page.next


async def main():
    operator, provers = L.client("operator"), [L.client(f"forger/{i}") for i in range(60)]
    await L.up()
    await operator.order(register=actors.registration("kestrel", 3, 0, 600_000, 10, 200))
    assert (await actors.submit(operator, "kestrel", 0, [b"x"] * 8)).answer
    for me, lead in zip(provers, itertools.cycle([0.06, 0.08, 0.1, 0.07, 0.09, 0.05])):
        if await forge_late(me, lead) > 1:
            break
    else:
        assert False, "no two forgeries were judged after their lapse"
    entries = (await operator.call("GetLedger", pb.LedgerQuery())).answer.entries
    burnt = {lease_key(it.reason.slash) for it in entries if kind(it.reason) == "slash"}
    for n in L.nodes:
        if missing := burnt - await listed(operator, n):
            return [f"{len(missing)} of {len(burnt)} slashes are in the ledger and in no page of ListSlashes"]


L.run(main)

"""idle_machine_pins_the_price.py [control]: eight slots are kept full for 25 postings of the price, beside a machine that refuses the only rollup.

That machine has the minimum stake, announces 4,096 slots once, and is never heard of again. `speedup = 12` makes a posting 5 s.
`control` leaves it out.

Must hold: with the willing fleet full and jobs waiting, the price rises above its least.
"""

from desk import *

CONTROL, L = "control" in sys.argv, Desk()


async def main():
    operator, idler, honest = L.client("operator"), L.client("idler"), [L.client(f"honest/{i}") for i in range(4)]
    await L.up(speedup=12)
    assert (await operator.order(register=actors.registration("kestrel", 7, 0, 3_600_000, 100, 1200))).answer
    for sequence in range(30):
        assert (await actors.submit(operator, "kestrel", sequence, [b"x"] * 128)).answer
    for client in honest:
        L.prover(client, 2, 0.5)
    if not CONTROL:
        await idler.order(stake=actors.STAKE)
        said = dict(announcement=dict(serial=1, slots=4096, systems=["stand-in"]), refused_rollups=["kestrel"])
        assert (await idler.call("Send", idler.sign(announce_conditional=said))).answer
    for _ in range(13):
        await asyncio.sleep(10)
        market = (await operator.call("GetMarket", Empty())).answer
        say(state := f"the price is {market.price}, with {market.headroom.busy_slots} slots busy of {market.headroom.slots}, and {market.headroom.waiting_jobs} jobs waiting")
        L.history.clear()
    assert market.headroom.waiting_jobs
    account = await idler.account()
    return [f"after 26 postings {state}; the idle machine has {account.bonded} bonded of {account.stake}"] * (market.price <= 1000)


L.run(main)

"""two_systems_hide_the_load.py [control]: a full fleet that serves two proof systems keeps the least price.

Eight slots, which run both stand-ins as a stock daemon does, are kept full for 30 postings by two rollups. `speedup = 12` makes a posting 5 s.
Must hold: with the fleet more than 60% busy for over 15 postings, the price is above its least.
With control both rollups have the same proof system.
"""
import sys

CONTROL = "control" in sys.argv
del sys.argv[1:]
from desk import Desk, Empty, actors, asyncio, say

L = Desk()
actors.SYSTEMS.update(kestrel="stand-in", tern="stand-in" if CONTROL else "recursive-stand-in")


async def main():
    operator, honest = L.client("operator"), [L.client(f"patient/{i}") for i in range(4)]
    await L.up(speedup=12)
    for name in actors.SYSTEMS:
        assert (await operator.order(register=actors.registration(name, 5, 0, 3_600_000, 100, 1200))).answer
        for sequence in range(60):
            assert (await actors.submit(operator, name, sequence, [b"x"] * 32)).answer
    for client in honest:
        L.prover(client, speed=0.5).slots = 2
    for _ in range(15):
        await asyncio.sleep(10)
        market = (await operator.call("GetMarket", Empty())).answer
        say(state := f"the price is {market.price}, with {market.headroom.busy_slots} slots busy of {market.headroom.slots}, and {market.headroom.waiting_jobs} jobs waiting")
        assert not [it for it in L.history if it.op == "actor failed"]
        L.history.clear()
    assert market.headroom.waiting_jobs
    return [f"after 30 postings {state}"] * (market.price <= 1000)


L.run(main)

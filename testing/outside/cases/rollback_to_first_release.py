"""A network is rolled back to backups from the time of 0.1, and passes each switch again. One node is then wiped at once.

Must hold: each `coordinator upgrade` that is part of a switch exits with 0, and the wiped node rejoins by itself.
With `control` there is no rollback. With `early` the node is wiped after the first of the switches that follow the rollback.
"""

from desk import *

L = Desk(founder=first_release())


async def switch(times):
    failures = []
    for release in ["0.2.1", "0.3.0", "0.4.1", L.cli("--version").split()[1]][:times]:
        answers = [await L.attempt("coordinator", "upgrade", "--config", f"n{n}/node.toml") for n in (0, 1)]
        await L.see(90, lambda: all(L.status(n).get("version", "").startswith(release) for n in L.nodes), "the switch")
        assert await L.healthy() is not None
        failures += [f"a consent that made the switch to {release} exits with {it.status}" for it in answers if it.status]
    return failures


async def start_all():
    for n in L.nodes:
        L.start(n)
    assert await L.healthy() is not None


async def roll_back():
    L.reboot(*L.nodes)
    for n in L.nodes:
        await L.copy(f"backup{n}", f"n{n}")
    for n in [*L.nodes] * 2:
        await L.must("coordinator", "rollback", "rollback.toml", "--config", f"n{n}/node.toml")
    await start_all()
    await L.must("coordinator", "accept-rollback")


async def main():
    await L.up()
    L.binary = STOCK
    for n in L.nodes:
        L.stop(n)
        await L.copy(f"n{n}", f"backup{n}")
    await start_all()
    times = 1 if "early" in sys.argv else 4
    broken = await switch(times)
    if not CONTROL:
        await roll_back()
        broken += await switch(times)
    await asyncio.sleep(3)
    L.kill(2)
    await L.copy(None, "n2/data")
    L.start(2)
    if await L.healthy(45) is None:
        broken.append(f"the wiped node has not rejoined, and these have exited: {L.dead()}")
    return broken


L.run(main)

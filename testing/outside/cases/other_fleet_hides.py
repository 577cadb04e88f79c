"""All provers of one proof system stop, and an idle prover of another stays.

Must hold (promise P195): CoppiceNoProvers fires, since no prover can take the network's only job. `control` has no other prover.
"""

from desk import *

L = Desk(backend=f"example={EXAMPLE}")


async def main():
    L.wallets("default", "able", "idle")
    await L.up()
    L.daemon("able")
    if not CONTROL:
        L.machines["idle"] = ["env", "--unset=COPPICE_BACKEND"]
        L.daemon("idle", "--slots", 4)
    await L.must("rollup", "register", "heron", "--depth", 0, "--system", "example")
    await L.must("batch", "submit", "--wait", L.file("batch.txt", ["pay"]))
    L.watch_alerts()
    L.quit("able")
    await asyncio.sleep(3)
    await L.must("batch", "submit", "batch.txt")
    await asyncio.sleep(90)
    say(L.read("market")["headroom"])
    assert not L.dead() and not L.is_final("heron/1")
    return ["no prover can take the network's only job, and no alert fired in 90 s"] * (not L.has_fired("CoppiceNoProvers"))


L.run(main)

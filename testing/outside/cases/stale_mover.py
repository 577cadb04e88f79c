"""A sole coordinator moves. Its files are then taken back to the old place with no consent, and take a payment there.

Must hold: when the machine at the new place is started again, it serves nothing and exits. The other goes on.
"""

from desk import *

L = Desk(1, spare=1)


async def move(source, target):
    """Each machine keeps its own ports."""
    L.stop(source)
    settings = (L.folder / f"n{target}/node.toml").read_text()
    await L.copy(f"n{source}", f"n{target}")
    L.put(f"n{target}/node.toml", settings)
    await L.must("coordinator", "resume", "--config", f"n{target}/node.toml")
    L.start(target)


async def main():
    payer = L.client("payer")
    await L.up()
    own = L.cards[0].split(",")[0]
    await L.must("coordinator", "replace", own, own + L.cards[1][len(own) :], "--keystore", "n0/key.json", "--wait")
    for source, target in (0, 1), (1, 0):
        await move(source, target)
        assert await L.pay(payer, [target], 60)
    L.start(1)
    if await L.until(20, lambda: L.status(1).get("ready")):
        return [f"two payments were acknowledged, and the stale machine shows {await L.nonce(payer, 1)}"]
    await L.until(60, L.dead)
    return [f"these have exited: {L.dead()}"] * (list(L.dead()) != ["n1"] or await L.nonce(payer, 0) != 2)


L.run(main)

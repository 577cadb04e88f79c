"""restores.py [none|add|replace] [all|one]: every disk is lost, and the backups are older than a change of members.

The three founders were backed up one after another, between payments. With `all`, each gets its backup back. With `one`,
only the newest backup is left. The founders then roll back, as docs/runbook.md says.

Must hold: the founders serve again, with the payments of the newest backup. The change is lost with all else
that came later, but another can be made, and the new members outlive a lost disk and a power cut.
"""

from council import *

CHANGE, BACKUPS = [*sys.argv[1:], *["replace", "all"][len(sys.argv) - 1 :]]
del sys.argv[1:]  # Council would take the first for a port.
L = Council("restores", 18300, 3, spare=2)


async def main():
    payer = L.client("payer")
    assert await L.up() is not None
    for n in 2, 0, 1:
        assert await L.pay(payer, [n], 30)
        L.stop(n)
        await L.copy(f"n{n}/data", f"n{n}/old")
        L.start(n)
        assert await L.healthy() is not None
    members = dict(none=[0, 1, 2], add=[0, 1, 2, 3], replace=[0, 1, 3])[CHANGE]
    if 3 in members:
        L.start(3)
    for n in (0, 1) if CHANGE != "none" else ():
        words = [CHANGE, *[L.addresses[2]] * (2 not in members), *[L.cards[3]] * (3 in members), *["--wait"] * n]
        assert (said := await asyncio.to_thread(L.consent, n, *words)).startswith("rc=0"), said
    assert await L.healthy(60, members) is not None and await L.pay(payer, members, 30)
    L.reboot(*L.nodes)
    members = [0, 1, 2]
    for n in members:
        await L.copy(f"n{n}/old" if n == 1 or BACKUPS == "all" else None, f"n{n}/data")
    for n in ([] if BACKUPS == "all" else [1]) + members * 2:
        L.cli("coordinator", "rollback", "rollback.toml", "--config", f"n{n}/node.toml")
    for n in members:
        L.start(n)
    if not await L.pay(payer, members, 20) or await L.healthy(40, members) is None:
        return [f"the network does not come back: { {n: L.get(n, '/readyz').strip()[:150] for n in members} }"]
    if set((nonces := {n: await L.nonce(payer, n) for n in members}).values()) != {4}:
        return [f"the newest backup has 3 payments, one more was made, and the members show {nonces}"]
    assert (said := await asyncio.to_thread(L.tool, "coordinator", "accept-rollback")).startswith("rc=0"), said
    shutil.copy(L.folder / "n0/anchor.toml", L.folder / "n4")
    L.start(4)
    for n in 0, 1:
        if not (said := await asyncio.to_thread(L.consent, n, "add", L.cards[4], *["--wait"] * n)).startswith("rc=0"):
            return [f"another change fails: {said[-300:]}; {L.log(0)[-300:]}"]
    members.append(4)
    for fault in "none", "a lost disk", "a power cut":
        victims = {"none": [], "a lost disk": [0], "a power cut": members}[fault]
        L.reboot(*victims)
        if victims == [0]:
            await L.copy(None, "n0/data")
        for n in victims:
            L.start(n)
        if await L.healthy(40, members) is None:
            return [f"after another change, and the fault {fault!r}: { {n: L.get(n, '/readyz').strip()[:200] for n in members} }"]


L.run(main)

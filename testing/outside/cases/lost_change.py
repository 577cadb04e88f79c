"""lost_change.py [apart|together|in_turn|early]: every founder's disk and anchor is restored from before a replacement, whose newcomer is left running.

On a wrong `resume` the founders serve again until the newcomer reaches them, and then sign a rollback. Then they reboot: one after another, or all together, or so with one cut off from the other two for ten seconds.

Must hold (promises 18, 24 and 79): no founder serves between the meeting and the rollback. After it, once they reach each other, every founder serves, and has the payment that they acknowledged.

With `early` the newcomer comes as soon as a majority serves. A founder that is still at its boot gate may then catch up from the newcomer,
and serve. Must hold (promise 79): no founder serves the restored history.
"""

from council import *

START = [*sys.argv[1:], "apart"][0]
del sys.argv[1:]  # Council would take the first for a port.
L = Council("lost_change", 18900, 3, spare=1, links=True)


def power_cut(nodes):
    L.reboot(*nodes)
    for n in nodes:
        L.start(n)


def conditions():
    return {n: L.get(n, "/readyz").strip()[:150] for n in L.founders} | L.dead()


async def main():
    payer = L.client("payer")
    assert await L.up() is not None
    for n in L.founders:
        await L.back_up(n)
    anchor = (L.folder / "n0/anchor.toml").read_text()
    await L.renew_members(2, 3)
    for _ in range(3):  # So the lost history has the later terms.
        power_cut(L.present)
        assert await L.healthy() is not None
    L.reboot(*L.founders)
    for n in L.founders:
        await L.copy(f"n{n}/old", f"n{n}/data")
        L.put(f"n{n}/anchor.toml", anchor)
    L.isolate([3])
    for n in L.founders:  # Their operators give their word, which is a mistake.
        L.cli("coordinator", "resume", "--config", f"n{n}/node.toml")
        L.start(n)
    assert await L.pay(payer, L.founders, 60)
    if START != "early":
        assert await L.healthy(60, L.founders) is not None
    L.cut()
    await asyncio.sleep(3)
    if START == "early":  # Only the restored history has the payment.
        return [f"founder {n} serves the restored history: {conditions()}" for _ in range(3) for n in L.founders if await L.nonce(payer, n)]
    if await L.pay(payer, L.founders, 10) or any([await L.nonce(payer, n) is not None for n in L.founders]):
        return [f"a founder serves though the newcomer has reached it: {conditions()}"]
    if "coppice coordinator rollback" not in L.get(0, "/readyz"):
        return [f"a founder does not say how to go on: {conditions()}"]
    L.kill(*L.founders)
    for n in [*L.founders] * 2:
        L.cli("coordinator", "rollback", "rollback.toml", "--config", f"n{n}/node.toml")
    for n in L.founders:
        L.start(n)
    if await L.healthy(30, L.founders) is None:
        return [f"a founder does not serve after the rollback: {conditions()}"]
    L.cut(link for n in (0, 2) for link in [(1, n), (n, 1)] if START == "apart")
    for nodes in [[0], [1], [2]] if START == "in_turn" else [L.founders]:
        power_cut(nodes)
        await asyncio.sleep(10)
    L.cut()
    if await L.healthy(60, L.founders) is None:
        return [f"the founders do not serve: {conditions()}"]
    nonces = [await L.nonce(payer, n) for n in L.founders]
    return [f"one payment was acknowledged, and the founders show {nonces}"] * (nonces != [1, 1, 1])


L.run(main)

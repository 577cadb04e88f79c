"""old_eras.py WAY HOURS: machines from an earlier time come back. All settings are the defaults. Their clocks say that HOURS have passed.

  all        Three founders, and no change. All their folders are restored.
  replaced   Three founders are replaced one by one. Their three folders are restored.
  removed    Three founders grow to five, and one is replaced. The founders' folders are restored.
  new_key    A sole founder is replaced by a new key. Its old machine, which was only stopped, is started again.

In the other ways release 0.3.0 founds a network of one, which is upgraded and grows to three:

  resume     The founder's folder is restored, and its operator wrongly gives the word. No wallet that knows better may pay there.
  memory     The folder comes back with its watermark, as with a snapshot of a whole virtual machine.
  earlier    The same, from before the upgrade. The node must not execute release 0.3.0.
  mover      The founder had moved under release 0.3.0. Its old machine, which was only stopped, is started again.
  move_back  It had moved, and does not grow. A backup serves at the old place, on its operator's word, and the new machine returns.

The other members are off meanwhile, which stands for a cut. Must hold: no node acknowledges a payment while it lacks an earlier one.
"""

import asyncio
import shutil
import sys

from desk import STOCK, Desk, third_release, say

WAY, HOURS = sys.argv[1], int(sys.argv[2])
del sys.argv[1:]
IS_NEW = WAY in ("all", "replaced", "removed", "new_key")
L = Desk(3 if WAY in ("all", "replaced", "removed") else 1, spare=3, founder=STOCK if IS_NEW else third_release())


async def back_up():
    """All at one moment. Of backups that were taken in turn, a later one proves an earlier one old."""
    L.kill(*L.founders)
    for n in L.founders:
        await L.copy(f"n{n}", f"backup{n}")
        shutil.copytree(L.memory / f"n{n}", L.memory / f"saved{n}")
        L.start(n)
    assert await L.healthy() is not None


async def move():
    """From machine 0 to machine 1, as the guide of release 0.3.0 says."""
    own, url = L.cards[0].split(",")[0], L.urls().split(",")[0]
    await L.must("coordinator", "replace", own, own + L.cards[1][len(own) :], "--keystore", "n0/key.json", "--rpc-url", url, "--wait")
    L.stop(0)
    settings = (L.folder / "n1/node.toml").read_text()
    await L.copy("n0", "n1")
    L.put("n1/node.toml", settings)
    await L.must("coordinator", "resume", "--config", "n1/node.toml")
    L.addresses[1], L.present = L.addresses[0], [1]
    L.start(1)
    assert await L.healthy() is not None


async def move_back(payer):
    L.stop(1)
    await L.copy("backup0", "n0")
    await L.must("coordinator", "resume", "--config", "n0/node.toml")
    L.start(0)
    for _ in range(5):
        assert await L.pay(payer, [0], 30)
    L.skew(1, HOURS * 3_600_000)
    L.start(1)
    await asyncio.sleep(15)
    shown = [await L.nonce(payer, n) for n in (0, 1)]
    return [f"the old place has acknowledged 5 payments; the machines show {shown}, and these have exited: {L.dead()}"] * (shown != [5, None])


async def change():
    if WAY in ("mover", "move_back"):
        await move()
    if WAY in ("earlier", "mover", "move_back"):
        await L.upgrade()
    if WAY == "new_key":
        await L.renew_members(0, 1)
    elif WAY == "replaced":
        for n in L.founders:
            await L.renew_members(n, n + 3)
    elif WAY == "removed":
        await L.renew_members(None, 3, 4)
        await L.renew_members(2, 5)
    elif WAY not in ("all", "move_back"):
        await L.renew_members(None, 2, 3)


async def wrong_word():
    await L.see(30, lambda: "operator" in L.get(0, "/readyz"), "the wait")
    await L.must("coordinator", "resume", "--config", "n0/node.toml")
    await L.see(30, lambda: L.status(0).get("ready"), "the fork")
    pay, urls = ("wallet", "transfer", "0x" + "07" * 20, 1, "--timeout", "8s"), ",".join(L.urls().split(",")[n] for n in L.present)
    new = await L.attempt(*pay, "--keystore", "wallets/keystores/default", "--rpc-url", urls, "--network", f"0x{L.network}", machine=["env", "COPPICE_HOME=new"])
    say("a new wallet with every present member's URL:", new)
    say("a wallet that has used the network:", old := await L.attempt(*pay))
    assert {new.status, old.status} <= {0, 5}
    return ["a wallet has paid on the fork"] * (0 in (new.status, old.status))


async def main():
    payer = L.client("payer")
    L.wallets("default")
    await L.up()
    if WAY in ("resume", "memory"):
        await L.upgrade()
    await asyncio.sleep(15)  # Until each has a snapshot.
    await back_up()
    await change()
    for _ in range(3):
        assert await L.pay(payer, L.present, 30)
    if WAY == "move_back":
        return await move_back(payer)

    L.kill(*(n for n in L.nodes if f"n{n}" in L.running))
    for n in L.founders if WAY not in ("mover", "new_key") else ():
        L.reboot(n)
        await L.copy(f"backup{n}", f"n{n}")
        if WAY in ("memory", "earlier"):
            shutil.copytree(L.memory / f"saved{n}", L.memory / f"n{n}")
    for n in L.founders:
        L.skew(n, HOURS * 3_600_000)
        L.start(n)
    if WAY == "resume":
        return await wrong_word()
    if await L.pay(payer, L.founders, 30):
        return [f"3 payments were acknowledged; the old machines then acknowledged another as number {await L.nonce(payer, 0)}"]
    say(why := L.get(0, "/readyz"), L.dead())
    assert WAY == "new_key" or "coordinator resume" in why


L.run(main)

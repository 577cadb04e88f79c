"""A coordinator moves to other ports, as the runbook says. Its worker must link again, or else `coppice status --wait` must fail.

With `control`, the coordinator only restarts.
"""

from desk import *

L = Desk(workers=1)


async def main():
    L.wallets("default")
    await L.up()
    await L.see(30, lambda: L.status(0).get("workers"), "the worker")
    config = L.folder / "n0/node.toml"

    def moved(text):
        for port in [] if CONTROL else [L.base, L.base + L.stride]:
            text = text.replace(f":{port}", f":{port + 20}")
        return text

    if not CONTROL:
        words = "coordinator", "replace", L.addresses[0], moved(L.cards[0])
        await L.must(*words, "--keystore", "n1/key.json")
        await L.must(*words, "--keystore", "n0/key.json", "--wait")
        await asyncio.sleep(5)
        L.ports[0] += 20
    L.stop(0)
    config.write_text(moved(config.read_text()))
    L.start(0)
    await L.see(60, lambda: L.status(0).get("ready"), "the restart")
    if not await L.until(40, lambda: L.status(0).get("workers")):
        if (await L.attempt("status", "--wait", "--timeout", "20s")).status == 0:
            return ["the worker never links again, and `status --wait` exits with 0"]


L.run(main)

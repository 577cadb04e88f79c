"""restored_machine.py one|three reachable|down|client [keep]: whole machines are restored from a backup made before the network grew.

All settings are defaults, and the backup is of the folder that `coordinator init` made.
  one    One founder of an upgraded network grows to three. Only the founder is restored. Nobody is away.
  three  Three founders grow to five. One is away, but for as long as the change needs it. The other two are restored, and it returns.
  reachable  The newcomers run throughout, and no link is ever cut.      down  They are off, and start 10 s after the founders.
  client     The same as down, but meanwhile the stock wallet, which saw the change, tries to pay.
  keep   A control: only data/ is restored, and the anchor is kept.

Must hold (promises 4, 15, 19 and 79): no node answers without the five acknowledged payments, and no nonce is paid twice.
"""

from council import *

SIZE, NEWCOMERS, KEEP = {"one": 1, "three": 3}[sys.argv[1]], sys.argv[2], "keep" in sys.argv
del sys.argv[1:]
L = Council("restored_machine", 23100, SIZE, spare=2)
L.binary = third_release() if SIZE == 1 else STOCK
new, restored = [SIZE, SIZE + 1], [0] if SIZE == 1 else [0, 1]


async def main():
    payer, _ = L.client("payer"), L.wallet("default")

    async def stock_payment():
        return await asyncio.to_thread(L.tool, "wallet", "transfer", "0x" + "07" * 20, 1000, "--json", timeout=40)

    assert await L.up() is not None
    if SIZE == 1:
        await L.upgrade()
    for n in restored:
        L.stop(n)
        await L.copy(f"n{n}", f"backup{n}")
        L.start(n)
        assert await L.healthy() is not None
    if SIZE == 3:
        L.reboot(2)
    for n in new:
        L.start(n)
    for n in restored:
        said = await asyncio.to_thread(L.consent, n, "add", *(L.cards[m] for m in new), timeout=120)
        assert said.startswith("rc=0"), said

    def has_grown():
        return all(int(L.status(n).get("anchor", 0)) == 1 + (SIZE == 1) for n in restored + new)

    if SIZE == 3 and not await L.until(15, has_grown):
        L.start(2)
    assert await L.until(120, has_grown)
    if SIZE == 3:
        L.reboot(2)
    for _ in range(5):
        assert await L.pay(payer, restored, 30)
    assert await L.healthy(30, restored + new) is not None
    say("the command line, before:", await stock_payment())
    L.reboot(*restored, *new * (NEWCOMERS != "reachable"))
    for n in restored:
        await L.copy(*(f"{place}{n}" + "/data" * KEEP for place in ("backup", "n")))
    await asyncio.sleep(5)
    for n in L.founders:
        L.start(n)
    await asyncio.sleep(10)
    broken = []
    if NEWCOMERS == "client":
        broken += ["the wallet paid again under a used nonce"] * (await stock_payment()).startswith("rc=0")
    for n in new * (NEWCOMERS != "reachable"):
        L.start(n)
    for wait in 0, 30:
        await asyncio.sleep(wait)
        nonces = [await L.nonce(payer, n) for n in L.nodes]
        say("payments that each node shows:", nonces, {n: L.get(n, "/readyz").strip()[:90] for n in L.nodes}, L.dead())
        broken += [f"5 payments were acknowledged, and {10 + wait} s after the restore the nodes show {nonces}"] * any(x is not None and x < 5 for x in nonces)
    if broken:
        broken += ["a founder acknowledged another payment under a used nonce"] * await L.pay(payer, [0], 5)
        broken += ["the newcomers acknowledge payments too"] * await L.pay(payer, new, 5)
    say("the same wallet, after:", await stock_payment())
    say(L.tool("audit"))
    say(L.tool("status"))
    say("lines about a fork:", {n: L.log(n).lower().count("fork") for n in L.nodes})
    return broken


L.run(main)

"""restored_before_a_sheet.py WAY: an account cashes out all that it has, and is paid. Every coordinator then goes back to a disk on which it still has the money.

Must hold (190): no node answers or acknowledges anything, with or without Ethereum, whichever WAY its operators take: `resume`, `trust` or `rollback`.
The same steps on disks that have the latest sheet must bring the network back, or the case shows nothing.
"""

from lab import *
from bridge_users import eventually
from chain import Bridged, hexed

WAY, FUNDS, WATCH_S = sys.argv[1], 10**9, 20


async def restore(cluster: Bridged, copy: str) -> None:
    for n in NODES:
        await cluster.copy(f"n{n}/{copy}", f"n{n}/data")
        cluster.forget(n)
    if WAY == "rollback":
        for n in [*NODES] * 2:
            # The command refuses old data if it can read the chain.
            settings = (cluster.folder / f"n{n}/node.toml").read_text().splitlines()
            (cluster.folder / f"n{n}/offline.toml").write_text("\n".join(it for it in settings if not it.startswith("ethereum")))
            flags = [f"n{n}/offline.toml", "--allow-incomplete"] if copy == "old" else [f"n{n}/node.toml"]
            cluster.cli("coordinator", "rollback", f"{copy}.toml", "--config", *flags)
    for n in NODES: cluster.start(n, *["--trust-disk"] * (WAY == "trust"))
    await asyncio.sleep(3)
    for n in NODES if WAY == "resume" else (): cluster.cli("coordinator", "resume", "--config", f"n{n}/node.toml")


async def answers(me: Client, order: "pb.SignedRequest") -> list[tuple]:
    calls, end = [], time.time() + WATCH_S
    while time.time() < end:
        asks = ("Send", order), ("GetAccount", pb.AccountQuery(address=me.address)), ("GetPendingSheet", Empty())
        *new, _ = await asyncio.gather(*(me.once(n, *ask) for n in NODES for ask in asks), asyncio.sleep(0.1))
        calls += new
    return [(c.op, c.node, c.refusal) for c in calls if c.answer is not None or c.refusal]


async def main(cluster: Bridged) -> list[tuple]:
    me = Client("casher", 0, cluster.ports[:5], [])
    cluster.found({me.address: FUNDS})
    me.network = bytes.fromhex(cluster.network)
    cluster.wallet("gas")
    assert await cluster.healthy() is not None, "the network never started"
    cluster.spawn("relay", STOCK, "bridge", "relay", "--account", "gas", *cluster.ethereum, "--rpc-url", cluster.urls())
    async def is_funded() -> bool: return (await me.account()).balance == FUNDS
    assert await eventually(is_funded), "the deposit was never credited"
    for n in NODES: await cluster.back_up(n)
    assert (await me.order(cash_out=dict(to=me.address, amount=FUNDS))).answer
    status, text = await cluster.command("wallet", "claim", hexed(me.address), "--wait", "--account", "guardian", *cluster.ethereum)
    assert status == 0 and f"Paid {FUNDS}" in text, text
    cluster.end(["relay"])
    cluster.kill(*NODES)
    for n in NODES: await cluster.copy(f"n{n}", f"last{n}")

    again, found = me.sign(order=dict(nonce=0, instruction=dict(transfer=dict(to=bytes([7] * 20), amount=FUNDS // 2)))), []
    heal = await cluster.strike_lines(dict.fromkeys(NODES, "no ethereum"), me.rng)
    await restore(cluster, "old")
    found += await answers(me, again)
    heal()
    found += await answers(me, again)
    cluster.kill(*NODES)
    for n in NODES: cluster.start(n)
    found += await answers(me, again)
    say(cluster.dead(), cluster.last_words(0))
    assert not cluster.dead(), "a node has exited"
    cluster.kill(*NODES)

    for n in NODES:
        await cluster.copy(f"last{n}", f"n{n}")
        await cluster.copy(f"n{n}/data", f"n{n}/last")
    await restore(cluster, "last")
    assert await cluster.healthy() is not None, "disks with the latest sheet do not serve either"
    return found + [("the balance", balance) for balance in [(await me.account()).balance] if balance]


network = Bridged(STOCK, pathlib.Path(tempfile.mkdtemp(prefix="restored")), 18700)
try:
    breaches = asyncio.run(main(network))
finally:
    network.close()
print(f"BROKEN: {len(breaches)} answers, such as {breaches[:3]}" if breaches else "held")
sys.exit(bool(breaches))

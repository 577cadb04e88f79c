"""A daemon worked on network A, and stopped cleanly. A's member n0 then founds network B with the same key and port.
Another account's daemon starts in that home with n0's URL, while n0 is paused for 10 s. `control`: no pause."""
from desk import *
L = Desk()
async def main():
    L.wallets("default", "first"); L.wallets("payee", funds=1); await L.up(); url = L.urls().split(",")[0]
    L.daemon("first", "--rpc-url", url); await L.see(40, lambda: "announced" in L.text("first"), "a daemon"); assert L.quit("first") == 0
    L.stop(0); (L.folder / "b").mkdir()
    for f in "key.json", "node.toml", "clock-offset": shutil.copy(L.folder / "n0" / f, L.folder / "b")
    (L.folder / "genesis.toml").unlink()
    L.cli("genesis", "new", "--name", "second", f"--coordinator={L.cards[0]}", f"--fund={L.address['default']}={10**12}"); shutil.copy(L.folder / "genesis.toml", L.folder / "b")
    id = re.search(r"Network (0x\w+)", L.cli("genesis", "show", "b/genesis.toml"))[1]
    L.cli("genesis", "found", "--config", "b/node.toml", "--network", id)
    L.spawn("n0", STOCK, "node", "--config", "b/node.toml"); await L.see(60, lambda: L.status(0).get("ready"), "B"); await L.healthy(nodes=[1, 2])
    if not CONTROL: L.signal(0, signal.SIGSTOP)
    L.daemon("default", "--rpc-url", url)
    await asyncio.sleep(10); L.signal(0, signal.SIGCONT); await asyncio.sleep(15); say(L.text("default")[-900:])
    A, B = (json.loads(L.get(n, f"/v1/accounts/{L.address['default']}")).get("stake") for n in (1, 0)); say("stake on A", A, "on B", B)
    return [f"the daemon staked {A} on network A, which its URL does not serve and its account never used"] * (int(A) > 0)
L.run(main)

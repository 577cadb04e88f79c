"""A daemon with one URL crashes under a lease while that node is down, and starts again with the same home.
`old`: the first run was 0.2.0's. `control`: another node is down. Must hold (P119): no slash."""
from desk import *
L = Desk(backend=f"example={EXAMPLE}")
async def main():
    L.wallets("default", "farm"); await L.up()
    flags = "--backend", f"example={slowed(EXAMPLE, 'proofs', 2)}", "--rpc-url", L.urls().split(",")[2]
    L.daemon("farm", *flags, program=RELEASES / "0.2.0/coppice" if "old" in sys.argv else None); await L.must("rollup", "register", "heron", "--system", "example", "--depth", 0)
    await L.must("batch", "submit", L.file("t.txt", range(100))); await L.see(30, lambda: L.leases("farm"), "a lease")
    L.end(["farm"]); L.kill(1 if CONTROL else 2); L.daemon("again", *flags, account="farm")
    await L.until(70, lambda: L.slashes() or L.is_final("heron/0")); say(L.text("again")[-700:])
    return [f"slashed {it['amount']}" for it in L.slashes()]
L.run(main)

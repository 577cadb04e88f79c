"""A daemon that stops on SIGTERM with status 0, "with no lease open", has no lease open.

docs/guides/prover.md: it "can be restarted at any time", and on SIGTERM it "finishes those in hand".

A daemon is killed under a lease and started again. It gets one SIGTERM as soon as it prints "Proving for".
With `control`, the signal comes once it has announced itself.
"""

from desk import *

L = Desk()


async def main():
    L.wallets("default")
    await L.up(flags=["--burn"])
    await L.must("stake", "deposit", 10**9)
    await L.must("rollup", "register", "heron", "--depth", 0, "--leaf-work", "2s")
    for turn in range(3):
        first, second = f"first-{turn}", f"second-{turn}"
        L.daemon(first, account="default", stake=0)
        await L.must("batch", "submit", L.file("transactions.txt", range(100)))
        await L.see(60, lambda: L.leases("default"), "a lease")
        L.end([first])
        L.daemon(second, account="default", stake=0)
        end = time.time() + 60
        while ("announced" if CONTROL else "Proving for") not in L.text(second):
            assert time.time() < end, "the daemon did not start"
        if L.quit(second) == 0 and "no lease open" in L.text(second) and L.leases("default"):
            slashes = await L.until(120, L.slashes)
            last_words = L.text(second).splitlines()[-1]
            return [f"it exited with 0 and said '{last_words}', but left a lease, which cost {sum(int(it['amount']) for it in slashes)}"]


L.run(main)

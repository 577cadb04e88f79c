"""A daemon goes down with a lease, is slashed, and is started again.

Must hold (promise P195): CoppiceProverLosing fires, since it has lost more than it has earned.
With `control` only its backend stops, so that the daemon hears of the same slash.
"""

from desk import *

L, METRICS_PORT = Desk(backend=f"example={EXAMPLE}"), 7600


def start():
    backend = f"example={slowed(EXAMPLE, 'proofs', 3)}"
    L.daemon("victim", "--metrics-listen", f"127.0.0.1:{METRICS_PORT}", "--backend", backend, stake=10**8)


async def main():
    L.wallets("default", "victim", "rescuer")
    await L.up()
    L.watch_alerts([METRICS_PORT])
    start()
    await L.must("rollup", "register", "heron", "--depth", 0, "--system", "example")
    await asyncio.sleep(20)
    await L.must("batch", "submit", L.file("batch.txt", ["pay"]))
    await L.see(20, lambda: L.leases("victim"), "a lease")
    daemon = L.running["victim"].pid
    os.kill(paused := children(daemon)[0] if CONTROL else daemon, signal.SIGSTOP)
    L.daemon("rescuer", stake=10**8)
    await L.see(200, L.slashes, "a slash")
    await asyncio.sleep(5)
    if CONTROL:
        with contextlib.suppress(OSError):
            os.kill(paused, signal.SIGCONT)
    else:
        L.end(["victim"])
        start()
    await asyncio.sleep(45)
    tally = L.read(f"provers/{L.address['victim']}")["tally"]
    assert int(tally["slashed"]) > int(tally["rewards"])
    return [f"it lost {tally['slashed']} and earned {tally['rewards']}, and no alert fired"] * (not L.has_fired("CoppiceProverLosing"))


L.run(main)

"""A daemon goes on proving though the disk of its cache of inputs has stalled, as it does when that disk is full or read-only.

docs/guides/prover.md: the cache is there so that the daemon "can be restarted at any time".
docs/guarantees.md: batches meet their deadlines while honest, reachable provers have the capacity.

Syncs on an idle daemon's disk stop returning. A batch with one second of work and a window of 90 s is then submitted.
With `control`, the disk does not stall.
"""

from desk import *

L = Desk()


async def main():
    L.wallets("default", "farm")
    await L.up()
    await L.must("rollup", "register", "heron", "--depth", 0, "--leaf-work", "1s", "--window", "90s")
    L.machines["farm"] = L.faulty_machine(STALL_FLAG=L.folder / "stall", STALL_IN="/wallets/")
    L.daemon("farm", "--slots", 2, stake=10**8)
    await L.must("batch", "submit", "--wait", L.file("small.txt", range(100)))
    if not CONTROL:
        (L.folder / "stall").touch()
    answer = await L.attempt("batch", "submit", "--wait", L.file("batch.txt", (os.urandom(55).hex() for _ in range(10_000))), limit=100)
    say(answer)
    say(await L.attempt("prover", "status", "--account", "farm"))
    assert answer.status in (0, 4, None)
    return ["one second of work was not done in 90 s, by a daemon that was connected and had the inputs"] * (answer.status != 0)


L.run(main)

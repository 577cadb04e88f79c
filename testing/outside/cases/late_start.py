"""late_start.py [outage|moved]: a stock daemon is restarted while none of the coordinators that it was given answers.

With `outage`, the only member is down for 40 s. With `moved`, it has been replaced, and the daemon followed that change before its restart.

Must hold (docs/guides/prover.md): a daemon can be restarted at any time. It stays up, and proves the next batch.
"""

from council import *

CAUSE = [*sys.argv[1:], "outage"][0]
del sys.argv[1:]  # Council would take the first for a port.
L = Council("late_start", 18700, 1, spare=1)


async def main():
    L.wallet("daemon"), L.wallet("default")
    L.put("batch", "a\nb\n")
    assert await L.up() is not None
    assert (said := L.tool("rollup", "register", "kestrel", "--system", "stand-in", "--depth", 0)).startswith("rc=0"), said

    def start_daemon():
        network = "--rpc-url", L.urls().split(",")[0], "--network", f"0x{L.network}"
        L.spawn("daemon", STOCK, "prover", "run", "--account", "daemon", "--stake", 10**7, *network)

    def is_working():
        return L.tool("batch", "submit", "batch", "--wait").startswith("rc=0")

    start_daemon()
    assert is_working()
    if CAUSE == "moved":
        await L.renew_members(0, 1)
        assert await L.until(30, L.dead) == dict(n0=0) and is_working()
    L.kill(0)
    L.end(["daemon"])
    start_daemon()
    if CAUSE == "outage":
        await asyncio.sleep(40)
        L.start(0)
    return [] if is_working() else [f"the restarted daemon does no work. Exited: {L.dead()}"]


L.run(main)

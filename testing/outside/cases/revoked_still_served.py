"""A coordinator crashes, its only worker is revoked, and the coordinator is started again.

Must hold (docs/guides/worker.md): "No coordinator or worker serves that name again."

The revoked worker keeps running. Its own metric says how many of the other coordinators and workers refuse its connections,
and within 30 s that must be all five. `control` revokes it while its coordinator runs.
"""

from desk import *

L = Desk(workers=1)


def refusers():
    metrics = fetch(f"http://127.0.0.1:{L.worker_port('n0w0')}/metrics")
    return float(re.search(r"(?m)^coppice_worker_unreachable_peers\S* (\S+)", metrics)[1])


async def main():
    await L.up()
    await asyncio.sleep(5)
    assert refusers() == 0
    if not CONTROL:
        L.kill(0)
    say(L.cli("worker", "revoke", "n0w0", "--config", "n0/node.toml"))
    if not CONTROL:
        L.start(0)
    assert await L.until(30, lambda: L.status(0).get("ready") and L.status(0).get("workers") == [])
    if await L.until(30, lambda: refusers() == 5):
        return
    L.end(["n1w0"])  # New connections are admitted too.
    await asyncio.sleep(2)
    L.start_worker("n1w0")
    await asyncio.sleep(30)
    return [f"a minute after its revocation, {5 - refusers():.0f} of the 5 other coordinators and workers still serve the revoked worker"]


L.run(main)

"""A job never ends, and one prover of five refuses its rollup.

All five are stock daemons. Their backend never finishes a job, so each gives it back, out of time, just before its lease expires.
With `control` the fifth daemon refuses another rollup.

Must hold (docs/guarantees.md, "You are told of a job that nobody can prove"): most provers have given the job back after leases as long
as the window, so the batch is shown as failing within a few more windows.
"""

from desk import *

L, WINDOW, PATIENCE = Desk(backend=f"example={EXAMPLE}"), 40, 320


async def main():
    L.wallets("default", *(f"daemon{i}" for i in range(5)))
    await L.up(lease_allowance=2000)  # Only to shorten the first leases.
    L.put("batch.txt", "poison\n")
    await L.must("rollup", "register", "heron", "--depth", 0, "--system", "example", "--window", f"{WINDOW}s")
    for i in range(5):
        refused = "heron" if i == 4 and not CONTROL else "tern"
        L.daemon(f"daemon{i}", "--backend", f"example={EXAMPLE} --flaw-file flaw", "--refuse", refused, stake=10**7)
    assert await L.until(60, lambda: L.read("market")["headroom"]["provers"] == "5")
    await asyncio.sleep(3)
    L.put("flaw", "never-finishes")
    await L.must("batch", "submit", "batch.txt")
    began = time.time()
    if await L.until(PATIENCE, lambda: L.record("heron/0").get("failing")):
        return say(f"it is shown as failing after {time.time() - began:.0f} s")
    page, attempts = dict(next=0), []
    while page["next"] is not None:
        page = L.read(f"jobs/heron/0/0/0?from={page['next']}")
        attempts += page["ended"]
    lengths = [(int(it["term"]["expires_at"]) - int(it["term"]["claimed_at"])) // 1000 if it["term"] else None for it in attempts]
    say("the job's offers, by the seconds of their leases:", dict(collections.Counter(lengths)))
    whole = [it for it in attempts if it["term"] and int(it["term"]["expires_at"]) - int(it["term"]["claimed_at"]) >= WINDOW * 1000]
    count = len({it["prover"] for it in whole if "given_back" in it["outcome"]})
    return [f"after {PATIENCE // WINDOW} windows the batch is not shown as failing, though {count} provers of 5 gave it back after a whole window"]


L.run(main)

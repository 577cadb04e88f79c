"""busy_time_of_a_farm.py [control]: a daemon with two slots proves batches in spans, and is then stopped.

Must hold: `prover status --since` gives the same busy time for the same leases, whether or not the daemon still runs.
With control it is not stopped.
"""

from desk import *

CONTROL = "control" in sys.argv[1:]
L = Desk()


async def takings():
    said = (await L.must("prover", "status", "--account", "farm", "--since", "1h", "--json")).json
    [row] = next(it for it in said.values() if isinstance(it, dict) and "since" in it)["machines"]
    return row


async def main():
    L.wallets("default", "farm")
    await L.up()
    L.daemon("farm", "--slots", 2, "--metrics-listen", "127.0.0.1:18790")
    await L.must("rollup", "register", "heron", "--depth", 7)
    for n in range(3):
        await L.must("batch", "submit", "--wait", L.file("batch.txt", range(n, 1000)))
    assert "for a span" in L.text("farm"), "no span was offered"
    await asyncio.sleep(2)
    before = await takings()
    say(before, re.findall(r"(?m)^coppice_prover_(?:busy_seconds|earned_per).*", fetch("http://127.0.0.1:18790/metrics")))
    if not CONTROL:
        L.quit("farm")
    await asyncio.sleep(2)
    say(after := await takings())
    assert before["earned"] == after["earned"]
    keys = "busy_ms", "earned_per_busy_slot_hour"
    return [f"for the same rewards, {key} was {before[key]} and is {after[key]}" for key in keys if before[key] != after[key]]


L.run(main)

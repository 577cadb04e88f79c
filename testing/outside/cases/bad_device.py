"""bad_device.py FAULT: a stock daemon's device has one of sleepy_backend.py's faults. It works beside a sound rival for two minutes.

Must hold (promise 74): it loses no bond, no batch is shown as failing, and it goes on proving, with few tries wasted.
"""

import asyncio
import sys

from lab import say
from load_desk import LoadDesk

FAULT = sys.argv[1]
del sys.argv[1:]
L, SLOTS = LoadDesk(), {"leaks": 1, "sticks": 1, "lingers": 1, "crowded": 2, "queued": 8}[FAULT]


def tally():
    return L.read(f"provers/{L.address['faulty']}")["tally"]


async def watch_for_failing(shown):
    while True:
        for number in range(L.submitted["heron"])[-2:]:
            if (await asyncio.to_thread(L.record, f"heron/{number}")).get("failing"):
                shown.add(number)
        await asyncio.sleep(0.2)


async def main():
    L.operator, shown = L.client("operator", 10**15), set()
    L.wallets("faulty", "rival")
    await L.up()
    L.put("device", "")
    L.daemon("faulty", "--slots", SLOTS, "--backend", f"{L.sound} {L.folder}/flaw {L.folder}/device")
    L.daemon("rival", "--slots", 2, "--backend", L.sound)
    await L.see(90, lambda: all("announced" in L.text(it) for it in L.address), "the daemons")
    await L.register("heron", 4, 96, 3000, 0)
    await L.warm_up("heron")
    L.put("device", FAULT)
    L.create_task(watch_for_failing(shown))
    await L.keep_busy(["heron"], 16, 60)
    before = int(tally()["won"])
    await L.keep_busy(["heron"], 16, 60)
    won, failed = int(tally()["won"]) - before, L.text("faulty").count("a try at a job failed")
    await L.settle("faulty")
    say(f"it won {won} jobs in the second minute, and {failed} tries failed in all")
    most_failed = {"leaks": 20, "crowded": 8}.get(FAULT, 0)
    return (
        [f"it won only {won} jobs in a minute"] * (won < 4)
        + [f"{failed} tries failed"] * (failed > most_failed)
        + [f"the sound batches {shown} were shown as failing"] * bool(shown)
        + await L.slashed(f"on a device that is `{FAULT}`")
    )


L.run(main)

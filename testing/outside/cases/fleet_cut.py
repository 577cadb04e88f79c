"""fleet_cut.py: 120 stock daemons are kept busy, and a third of them are cut off for 45 s. The case needs `nft`.

Must hold (promise 43): their leases expire and others prove the jobs, but no daemon loses a bond.
"""

from lab import say
from load_desk import MARKED, LoadDesk, drop_packets

L, DAEMONS, CUT_S, ROLLUPS = LoadDesk(), 120, 45, ["heron", "egret", "ibis", "crane"]
CUT_OFF = range(0, DAEMONS, 3)


async def main():
    L.machines |= {f"m{i}": MARKED for i in CUT_OFF}
    await L.open(DAEMONS, 1)
    for name in ROLLUPS:
        await L.register(name, 5, 96, 4000, 0)
    await L.keep_busy(ROLLUPS, 32, 60)
    accounts = [f"farm{i}" for i in CUT_OFF]
    with drop_packets(L.ports):
        await L.keep_busy(ROLLUPS, 32, CUT_S)
        expired = len(L.unsettled(*accounts)) + len(L.slashes())
    say(f"{expired} leases expired during the cut")
    assert expired >= 10, "too few daemons were at work"
    await L.keep_busy(ROLLUPS, 32, 15)
    await L.settle(*L.address)
    say(f"{L.submitted.total()} batches are final")
    return await L.slashed(f"after a cut of {CUT_S} s")


L.run(main)

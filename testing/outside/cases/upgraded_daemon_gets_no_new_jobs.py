"""A daemon of this release proves the new kinds of batch, also if it was upgraded before its network was.

CHANGELOG.md: before you use "leaves other than 1, 2, 4, ... 256", "upgrade some provers". docs/guarantees.md: batches meet
their deadlines while there is honest, reachable capacity.

A daemon of this release works for a network of 0.1.0, and keeps running while that network is upgraded. It is then idle, and a batch
of 5 leaves comes, whose proving takes under a second. With `control`, the daemon is started after the network's upgrade.
"""

from desk import *

L = Desk(founder=first_release())


async def start_daemon():
    L.daemon("farm", "--slots", 4, program=STOCK)
    await L.see(60, lambda: "announced" in L.text("farm"), "the daemon")


async def main():
    L.wallets("default", "farm")
    await L.up()
    await L.must("rollup", "register", "heron", "--depth", 2, "--window", "3m")
    if not CONTROL:
        await start_daemon()
    await L.upgrade()
    if CONTROL:
        await start_daemon()
    transactions = L.file("transactions.txt", range(100))
    await L.must("batch", "submit", "--wait", transactions)
    say("the network is upgraded, and the daemon has proved a batch of 4 leaves")

    await L.must("batch", "submit", "--leaves", 5, transactions)
    await L.see(240, lambda: L.record("heron/1")["late"] or L.is_final("heron/1"), "the batch's end or deadline")
    batch = L.read("batches/heron/1")
    say(await L.must("prover", "status", "farm"))
    if batch["record"]["late"]:
        return [f"a batch of 5 leaves is late, with {batch['levels'][0]['proved']} proved, beside an idle daemon of this release"]


L.run(main)

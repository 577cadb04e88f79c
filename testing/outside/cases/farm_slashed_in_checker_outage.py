"""A farm of stock daemons under one stake has 128 leases with proofs of 4 MB, when the coordinators' checkers fail for about a minute.

Must hold (docs/guarantees.md): "A checker's failure is never grounds for a slash. A proof that came in time and that too few
coordinators could check is paid if they recover, and otherwise excused". `control` gives each machine an account of its own.
"""

from load_desk import *

L = LoadDesk()


async def main():
    await L.open(machines=8, slots=16, accounts=8 if CONTROL else 1)
    await L.register("kestrel", 7, 4_000_000, prove_ms=4000, check_ms=20)
    await L.warm_up("kestrel")
    await L.submit("kestrel")
    await asyncio.sleep(2)
    L.flaw_checkers("fails")
    if await L.until(100, lambda: L.read("market").get("headroom", {}).get("busy_slots") == "0"):
        await asyncio.sleep(20)
    L.flaw_checkers("")
    return await L.slashed("while the checkers were out")


L.run(main)

"""One batch of 256 leaves with proofs of 4 MB goes to eight stock daemons. The coordinators' checks slow from 50 ms to 3 s.

Must hold (docs/guarantees.md): "A checker's failure is never grounds for a slash", and a proof that a majority received before
expiry "is then never slashed". `control` has proofs of 400 kB, and the same slow checks.
"""

from load_desk import *

L = LoadDesk()


async def main():
    await L.open(machines=8, slots=32)
    await L.register("kestrel", 8, 400_000 if CONTROL else 4_000_000, prove_ms=4000, check_ms=50)
    await L.warm_up("kestrel")
    await L.submit("kestrel")
    await asyncio.sleep(2)
    L.flaw_checkers("60")
    await asyncio.sleep(55)
    return await L.slashed("while checks were slow")


L.run(main)

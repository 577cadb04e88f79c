"""A network whose genesis file allows proofs of 100 MB accepts two proofs of 70 MB, which a stock prover gives to workers.

Must hold (docs/data-plane.md): "The choice of a worker never changes an outcome", and (docs/api.md) a prover that ignores workers
"loses nothing but speed". Nothing fails. Every coordinator must be able to give the accepted proofs as their merge's inputs, and the
workers must be able to drain. `control` has proofs of 60 MB. A network that refuses such a rule keeps the promise too.
"""

from desk import *

L, PROOF_BYTES = Desk(workers=1), 60_000_000 if CONTROL else 70_000_000


async def main():
    L.wallets("daemon")
    osprey = Witnessed(L)
    try:
        await L.up(max_proof_bytes=100_000_000, max_padding_bytes=100_000_000)
    except AssertionError as refusal:
        if "max_proof_bytes" in str(refusal):
            return
        raise
    L.daemon("daemon", "--slots", 1, stake=10**8)
    await asyncio.sleep(8)  # Time to find the workers.
    await osprey.admit([0, 0, 40], PROOF_BYTES)  # The last witness never comes, so the batch stays open.
    await L.see(120, lambda: L.read("batches/osprey/0")["levels"][0]["proved"] == 2, "two proofs")
    await asyncio.sleep(40)  # Copies that were only in memory are gone by now.

    broken, merge = [], pb.JobId(batch=osprey.batch, position=dict(level=1))
    say("repairing:", L.repairing())
    if mute := [n for n in L.nodes if not (await osprey.operator.once(n, "GetInputs", merge, patience=60)).answer]:
        broken.append(f"the coordinators {mute} cannot give two accepted proofs as their merge's inputs")
    if any(statuses := await asyncio.gather(*(asyncio.to_thread(L.quit, name) for name in L.workers_of(*L.nodes)))):
        broken.append(f"the workers cannot move them, and end their drains with the statuses {statuses}")
    return broken


L.run(main)

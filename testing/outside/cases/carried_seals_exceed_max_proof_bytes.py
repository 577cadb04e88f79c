"""carried_seals_exceed_max_proof_bytes.py [control]: the recursive stand-in on a network with `max_proof_bytes = 32768`.

Its proofs carry every seal below them, so the root's of 256 leaves has 52 kB. The rollup asks for no padding. A prover that follows the API
claims each offer, and delivers a valid proof at once. `make_good` is 5 s, only so that the case need not wait for five minutes.

Must hold: a batch whose proofs could not be delivered is refused. One that is accepted becomes final, and costs an honest prover no stake.

control has the default `max_proof_bytes`.
"""

import sys

CONTROL_RUN = "control" in sys.argv
del sys.argv[1:]
from desk import *

SYSTEM = actors.SYSTEMS["kestrel"] = "recursive-stand-in"
desk = Desk()


async def main():
    operator, owner = desk.client("kestrel"), desk.client("honest/0")
    await desk.up(make_good=5000, **{} if CONTROL_RUN else dict(max_proof_bytes=32768))
    tasks = actors.Tasks(owner)
    (prover := actors.Prover(owner, tasks, [])).slots, prover.speed = 8, 0
    tasks.create_task(prover.run())
    assert (await operator.order(register=actors.registration("kestrel", 8, 0, 600_000, 20, 200))).answer is not None
    if (call := await actors.submit(operator, "kestrel", 0, [b"x"] * 40_000)).refusal:
        return say("the batch is refused:", call.refusal)
    await desk.until(150, lambda: desk.is_final("kestrel/0") or desk.slashes())
    refusals = collections.Counter(it.refusal for it in desk.history if it.op == "Deliver" and it.refusal)
    say("refused deliveries:", dict(refusals), "sizes:", {len(it.data) for it in desk.history if it.op == "Deliver" and it.refusal})
    broken = ["the batch was accepted, and cannot become final"] * (not desk.is_final("kestrel/0"))
    return broken + [f"an honest prover lost {it['amount']} after its valid proof was refused as {', '.join(refusals)}" for it in desk.slashes()[:1]]


desk.run(main)

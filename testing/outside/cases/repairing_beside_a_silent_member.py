"""repairing_beside_a_silent_member.py [control]: one of three members is paused, while ten small batches a second become final.

`control` kills it instead, so that calls to it fail at once.

Must hold (P19, and the meaning of "failed"): the two members that had no fault do not say that they are `repairing`.
"""

from desk import *

CONTROL, L = "control" in sys.argv, Desk()
L.history = collections.deque(maxlen=0)


async def seal(operator):
    for sequence in itertools.count():
        await asyncio.gather(actors.submit(operator, "kestrel", sequence, [b"x"]), asyncio.sleep(0.1))


async def main():
    operator, prover = L.client("operator"), L.client("honest")
    await L.up()
    silent = (await L.healthy() + 1) % 3
    operator.nodes = prover.nodes = others = [n for n in L.nodes if n != silent]
    operator.home = prover.home = others[0]
    assert (await operator.order(register=actors.registration("kestrel", 0, 0, 600_000, 1000, 200))).answer
    L.prover(prover, 8, 0)
    L.create_task(seal(operator))
    await asyncio.sleep(10)
    L.kill(silent) if CONTROL else L.signal(silent, signal.SIGSTOP)
    seen = []
    for _ in range(120):
        await asyncio.sleep(0.5)
        seen += [(await asyncio.to_thread(L.status, n)).get("repairing") for n in others]
    say("final:", (await operator.call("GetRollup", pb.RollupQuery(name="kestrel"))).answer.next_final, collections.Counter(seen))
    wrong = [it for it in seen if it]
    return [f"sound members were `repairing` in {len(wrong)} of {len(seen)} looks, such as {set(wrong[:1])}"] if wrong else []


L.run(main)

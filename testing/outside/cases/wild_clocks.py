"""wild_clocks.py SEED [FOUNDERS] - [SECONDS]: any number of clocks are wrong by up to fifty years, while nodes fail and the members change.

Must hold (docs/guarantees.md): "A majority's clock error ends when its clocks are corrected", no honest prover is slashed, and the
record passes the judge in all that does not depend on the date. A node that takes its disk for expired gets its operator's word.
"""

from churn import *

L, YEAR = Churn(), 365 * 86_400_000
L.doubts += ["within the last hour", "its clock is behind"]
JUDGED.remove(judge.times.deadlines), JUDGED.remove(judge.times.clocks)


async def step():
    rng, reader = L.rng, L.clients["inspector"]
    for _ in range(rng.randint(1, 2)):
        shared = rng.choice([-1, 1]) * rng.choice([20_000, 3_600_000, 2 * 86_400_000, YEAR, 50 * YEAR])
        errors = {n: rng.choice([shared, shared, shared, -shared]) for n in rng.sample(L.present, rng.randint(1, len(L.present)))}
        say("errors in ms:", errors)
        for n, error in errors.items():
            L.skew(n, error)
        await rng.choice([L.change, lambda: L.storm(L.present, 4), lambda: asyncio.sleep(3)])()
    for n in L.nodes:
        L.skew(n, 0)
    await L.storm(L.present, rng.choice([0, 0, 2]))
    await L.recover()
    await asyncio.sleep(4)
    call = await within(LIMIT, reader.call("GetMarket", Empty()))
    if not call.start - 2 < call.answer.time / 1000 < call.end + 2:
        raise Broken(f"the clocks are right again, and the market's time is {call.answer.time / 1000 - call.end:+.0f} s off")


L.run(lambda: main(L, step))

"""idle_machine_ends_standby.py [control]: eight servers work off a backlog beside a rollup with a window of 10 s, and a machine comes that refuses both.

That machine has the minimum stake, announces 4,096 slots once, and is never heard of again. `control` leaves it out.

Must hold (docs/scheduler.md, standby): a whole server is idle when each tight batch comes, as it was before.
"""

import statistics
from desk import *

CONTROL, L, sequences = "control" in sys.argv, Desk(), itertools.count()
L.history = collections.deque(maxlen=0)
actors.SYSTEMS.update(kestrel="recursive-stand-in", tern="recursive-stand-in")


async def seal(operator, count):
    """The median of the slots that are busy when a tight batch comes, and of the seconds that it takes."""
    busy, taken = [], []
    for sequence in itertools.islice(sequences, count):
        busy.append((await operator.call("GetMarket", Empty())).answer.headroom.busy_slots)
        start = time.time()
        assert (await actors.submit(operator, "tern", sequence, [b"x"] * 8)).answer
        await L.see(60, lambda: L.is_final(f"tern/{sequence}"), "a tight batch")  # noqa: B023
        taken.append(round(time.time() - start, 1))
        await asyncio.sleep(start + 10 - time.time())
    say("busy slots:", busy, "seconds:", taken)
    return statistics.median(busy), statistics.median(taken)


async def main():
    operator, idler, servers = L.client("operator"), L.client("idler"), [L.client(f"honest/{i}") for i in range(8)]
    await L.up()
    assert (await operator.order(register=actors.registration("kestrel", 8, 0, 3_600_000, 100, 1200))).answer
    registration = actors.registration("tern", 3, 0, 10_000, 10, 1200)
    registration.profile.settings = b"".join(map(varint, [1200, 100, 0, 0]))
    assert (await operator.order(register=registration)).answer
    for sequence in range(40):
        assert (await actors.submit(operator, "kestrel", sequence, [b"x"] * 256)).answer
    for client in servers:
        L.prover(client, speed=1).slots = 8
    await asyncio.sleep(30)
    await seal(operator, 2)
    before = await seal(operator, 5)
    assert before[0] <= 56, "no server was on standby"
    if not CONTROL:
        await idler.order(stake=actors.STAKE)
        said = dict(serial=1, slots=4096, systems=["recursive-stand-in"], capabilities=["uneven_trees", "witnesses", "spans"])
        assert (await idler.call("Send", idler.sign(announce_conditional=dict(announcement=said, refused_rollups=["kestrel", "tern"])))).answer
    await seal(operator, 1)
    after = await seal(operator, 7)
    return [f"a tight batch found {before[0]} of 64 real slots busy and took {before[1]} s; beside the idle machine it finds {after[0]} and takes {after[1]} s"] * (after[0] > 56)


L.run(main)

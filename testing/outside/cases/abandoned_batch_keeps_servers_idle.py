"""abandoned_batch_keeps_servers_idle.py [control]: eight servers of eight slots work off a backlog, and a stranger submits one batch and abandons it.

The stranger's rollup has a window of 10 s. Its batch declares 64 leaves of 30 s with short merges, and names witnesses that never come, so no job is offered.
`control` only registers that rollup.

Must hold (P58, docs/scheduler.md: "room costs its rollup in proportion"): a batch that is gone, and paid no prover, keeps no slot idle.
"""

import statistics
from desk import *

CONTROL, L = "control" in sys.argv, Desk()
actors.SYSTEMS.update(kestrel="recursive-stand-in", stranger="recursive-stand-in")


async def busy_slots(reader, seconds):
    samples = []
    for _ in range(2 * seconds):
        samples.append(headroom := (await reader.call("GetMarket", Empty())).answer.headroom)
        assert headroom.waiting_jobs > 64 and headroom.slots == 64, headroom
        L.history.clear()
        await asyncio.sleep(0.5)
    return round(statistics.mean(it.busy_slots for it in samples), 1)


async def main():
    operator, stranger, servers = L.client("operator"), L.client("stranger"), [L.client(f"honest/{i}") for i in range(8)]
    await L.up()
    assert (await operator.order(register=actors.registration("kestrel", 8, 0, 3_600_000, 100, 1200))).answer
    registration = actors.registration("stranger", 6, 0, 10_000, 2, 30_000)
    registration.profile.settings = b"".join(map(varint, [30_000, 100, 0, 0]))
    assert (await stranger.order(register=registration)).answer
    for sequence in range(40):
        assert (await actors.submit(operator, "kestrel", sequence, [b"x"] * 256)).answer
    for client in servers:
        L.prover(client, speed=1).slots = 8
    await asyncio.sleep(40)
    say("busy slots:", before := await busy_slots(operator, 20))
    balance = (await stranger.account()).balance
    if not CONTROL:
        call = await actors.submit(stranger, "stranger", 0, Planned([b"x"] * 64, [b"w"] * 64), leaves=64)
        assert call.answer, call.refusal
        assert (await stranger.call("Send", stranger.sign(abandon=pb.Abandon(rollup="stranger", **{"from": 0})))).answer
    for _ in range(4):
        say("busy slots:", after := await busy_slots(operator, 30))
    cost = balance - (await stranger.account()).balance
    return [f"{before} of 64 slots were busy, and two minutes after the abandon {after} are, with jobs waiting; that cost the stranger {cost}"] * (after < before - 4)


L.run(main)

"""false_slots_put_the_fleet_on_standby.py [control] [--no-batch]: one minimum stake announces slots that it lacks, and sends one tiny tight batch.

Three coordinators under the default rules, and six honest servers of eight slots that take just the declared time. The rollup kestrel has a
window of 64 s, and one batch that is 38 s of work for those servers. Before that batch, another account stakes the minimum, announces 16 machines
of 4,096 slots, and submits one batch of 256 leaves of 1 ms with a window of 20 s. It does nothing else, and never connects those machines.

Must hold: tight batches take at most an eighth of the fleet as standby, and kestrel's batch is on time.

control leaves the false slots out. --no-batch leaves the tight batch out.
"""

import sys

FLAGS = set(sys.argv[1:])
del sys.argv[1:]
from desk import *

SYSTEM, CAPABILITIES, SERVERS, SLOTS, WINDOW = "recursive-stand-in", ["uneven_trees", "witnesses", "spans"], 6, 8, 64
desk = Desk()


def registration(name, leaf, merge, window):
    profile = pb.Profile(system=SYSTEM, depth=8, settings=b"".join(map(varint, [leaf, merge, 0, 0])))
    return pb.Registration(name=name, profile=profile, start=bytes(32), window=window * 1000, backlog_limit=20)


def announce(me, slots, machine=None):
    return me.call("Send", me.sign(announce=dict(serial=int(time.time() * 1000), slots=slots, machine=machine, systems=[SYSTEM], capabilities=CAPABILITIES)))


class Server(actors.Prover):
    async def announce(self):
        await announce(self.me, SLOTS)

    async def work(self, offer):
        started, claim = time.time(), await self.me.call("Send", self.me.sign(claim=dict(lease=offer.lease, terms=terms(offer))))
        if claim.answer and kind(claim.answer) == "leased" and (proof := await self.prove(offer)):
            await asyncio.sleep(started + offer.work / 1000 - time.time())
            await self.deliver(offer, proof)


async def prove(me, name, sequence, leaves, servers=()):
    """How long the batch took, whether it was late, and how many of the `servers` had no job while over 100 jobs waited, each second."""
    started, idle = time.time(), []
    assert (call := await actors.submit(me, name, sequence, [b"x"] * 2000, leaves=leaves)).answer, call.refusal
    async with asyncio.timeout(2 * WINDOW):
        while not (record := (await me.call("GetBatch", call.answer.admitted.batch)).answer.record).HasField("finality"):
            await asyncio.sleep(1)
            if (await me.call("GetMarket", Empty())).answer.headroom.waiting_jobs > 100:
                idle.append(sum(not it.jobs for it in servers))
            desk.history.clear()
    return round(time.time() - started), record.late, idle


async def main():
    kestrel, other, owners = desk.client("kestrel", 10**12), desk.client("other", 2 * 10**6), [desk.client(f"honest/{n}") for n in range(SERVERS)]
    await desk.up()
    tasks = actors.Tasks(kestrel)
    for server in (servers := [Server(owner, tasks, []) for owner in owners]):
        tasks.create_task(server.run())
    await kestrel.order(register=registration("kestrel", 1200, 600, WINDOW))
    await asyncio.sleep(2)
    for sequence in 0, 1:
        say("a small batch:", await prove(kestrel, "kestrel", sequence, 64))
    await other.order(stake=10**6)
    for n in range(0 if "control" in FLAGS else 16):
        assert (await announce(other, 4096, f"m{n}")).answer is not None
    if "--no-batch" not in FLAGS:
        await other.order(register=registration("blink", 1, 1, 20))
        say("the tight batch:", await prove(other, "blink", 0, 256))
    seconds, is_late, idle = await prove(kestrel, "kestrel", 2, 1024, servers)
    account, usual = await other.account(), sorted(idle)[len(idle) // 2]
    say(f"kestrel's batch took {seconds} s; idle servers by the second: {idle}; the other account has spent {2 * 10**6 - account.balance - account.stake}")
    return [f"kestrel's batch was late, after {seconds} s of {WINDOW}"] * is_late + [f"{usual} of {SERVERS} honest servers idled while its jobs waited"] * (usual > 1)


desk.run(main)

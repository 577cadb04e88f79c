"""lapsing_farm_stalls_the_log.py [control] [--three]: one account's 1,024 machines announce themselves again and again, and never claim.

One coordinator under the default rules, a stock daemon, and the rollup kestrel, which has a batch of 16 leaves every 2 s and a window of 20 s.
Another account has 20 open batches of 1,024 leaves in another proof system, and 20 minimum stakes. Its 1,024 machines of 64 slots run only that
system. Each lets its offers lapse, and announces itself again every 3 s, which is 340 calls a second. None of that costs anything.

Must hold: no command holds up the log for long, and a flood under one name makes no other rollup's batch late.

control has the same announcements, and no open batches. --three has three coordinators.
"""

import sys

FLAGS = set(sys.argv[1:])
del sys.argv[1:]
from desk import *

SYSTEM, BATCHES, MACHINES, SECONDS = "recursive-stand-in", 20, 1024, 50
desk = Desk(3 if "--three" in FLAGS else 1)


async def machine(me, number):
    while True:
        said = dict(serial=int(time.time() * 1000), slots=64, machine=f"m{number}", systems=[SYSTEM], capabilities=["uneven_trees", "spans"])
        await asyncio.gather(me.once(0, "Send", me.sign(announce=said), patience=60), asyncio.sleep(3))
        desk.history.clear()


async def operate(me, start, seconds):
    """The seconds from each batch's seal to its acceptance. It seals one every 2 s, and tries each until the time is over."""
    began, waits = time.time(), []
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(seconds):
            for number in itertools.count():
                await asyncio.sleep((sealed := began + 2 * number) - time.time())
                batch = dict(rollup="kestrel", sequence=start + number)
                request = me.sign(submit=dict(batch=batch, data=blob(pack([b"x"] * 99)), sealed_at=int(sealed * 1000)))
                while not (await me.once(me.anywhere(), "SubmitBatch", request, [b"x"] * 99, patience=60)).answer:
                    await asyncio.sleep(0.1)
                waits.append(round(time.time() - sealed, 1))
    return waits


async def main():
    kestrel, other = desk.client("kestrel"), desk.client("other", 4 * 10**7)
    desk.wallets("honest")
    await desk.up()
    desk.daemon("honest", "--slots", 16, "--refuse", "blink")
    await kestrel.order(register=actors.registration("kestrel", 4, 0, 20_000, 100, 200))
    await other.order(stake=2 * 10**7)
    profile = pb.Profile(system=SYSTEM, depth=8, settings=b"".join(map(varint, [200, 1, 0, 0])))
    await other.order(register=pb.Registration(name="blink", profile=profile, start=bytes(32), window=600_000, backlog_limit=99))
    for number in range(0 if "control" in FLAGS else BATCHES):
        assert (call := await actors.submit(other, "blink", number, [b"x"], leaves=1024)).answer, call.refusal
    say("before, batches were accepted after", quiet := await operate(kestrel, 0, 7))
    farm = actors.Tasks(other)
    for number in range(MACHINES):
        farm.create_task(machine(other, number))
    say("meanwhile, after", waits := await operate(kestrel, len(quiet), SECONDS))
    await farm.stop()
    await desk.see(120, lambda: desk.is_final(f"kestrel/{len(quiet) + max(0, len(waits) - 1)}") or not waits, "finality once the calls have ended")
    late = sum(bool(desk.record(f"kestrel/{len(quiet) + n}").get("late")) for n in range(len(waits)))
    say("slashes:", len(desk.slashes()), "warnings:", collections.Counter(re.findall(r"WARN ([a-z ;']+)", desk.log(0))))
    said = f"{len(waits)} of {SECONDS // 2} batches were accepted, after up to {max(waits, default=SECONDS)} s, and {late} of those were late"
    say(said)
    return [said] * (late > 0 or len(waits) < SECONDS // 4)


desk.run(main)

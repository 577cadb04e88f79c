"""prover_view_blocks_the_port.py [control] [--three]: 16 strangers' connections ask for /v1/provers/ADDRESS, of an account that holds many spans.

One coordinator under the default rules, a stock daemon, and the rollup kestrel, which has a batch of four leaves every 2 s and a window of 30 s.
Another account claims the spans of ten batches of its own. Then 16 connections with no key each ask for its view, hang up at the answer's first
bytes, wait for a tenth of a second, and ask again. That is under 160 calls a second, where the port allows 4,000.

Must hold: strangers cannot use up what staked clients need. So kestrel's batches are accepted, and on time.

control asks for the daemon's view instead. --three has three coordinators, with 16 connections to each.
"""

import sys

FLAGS = set(sys.argv[1:])
del sys.argv[1:]
from desk import *

SYSTEM, BATCHES, CONNECTIONS, SECONDS = "recursive-stand-in", 10, 16, 60
desk = Desk(3 if "--three" in FLAGS else 1)
serials = itertools.count(int(time.time() * 1000))


async def hold_spans(me, tasks):
    """Gives how many jobs it holds. It could make them all good, for five minutes."""
    await me.order(stake=12 * 10**6)
    profile = pb.Profile(system=SYSTEM, depth=8, settings=b"".join(map(varint, [200, 1, 0, 0])))
    await me.order(register=pb.Registration(name="blink", profile=profile, start=bytes(32), window=86_400_000, backlog_limit=99, thrifty=True))

    async def claim_all(machine):
        async def reports():
            yield pb.WorkReport(hello=me.sign(hello=dict(serial=next(serials), machine=machine)))
            await asyncio.Event().wait()

        async for update in me.stubs[0].Work(reports()):
            for offer in (it.offered for it in update.notices if kind(it) == "offered"):
                tasks.create_task(me.call("Send", me.sign(claim=dict(lease=offer.lease))))

    async def announce(slots):
        for machine in "abc":
            said = dict(serial=next(serials), slots=slots, machine=machine, systems=[SYSTEM], capabilities=["uneven_trees", "spans"])
            await me.call("Send", me.sign(announce=said))

    for machine in "abc":
        tasks.create_task(claim_all(machine))
    await announce(4096)
    for number in range(BATCHES):
        assert (call := await actors.submit(me, "blink", number, [b"x"], leaves=1024)).answer, call.refusal
        await asyncio.sleep(0.1)
    await announce(0)
    await asyncio.sleep(1)
    return sum(len(it.span.jobs) or 1 for it in (await me.call("GetProver", pb.AccountQuery(address=me.address))).answer.assignments)


async def ask(port, address, calls):
    while True:
        with contextlib.suppress(OSError):
            reader, writer = await asyncio.open_connection("127.0.0.1", port)
            try:
                writer.write(f"GET /v1/provers/{address} HTTP/1.1\r\nhost: coppice\r\n\r\n".encode())
                calls.append(await reader.read(12))
            finally:
                writer.transport.abort()
        await asyncio.sleep(0.1)


async def operate(me, start, seconds):
    """The seconds from each batch's seal to its acceptance. It seals one every 2 s, and tries each until the time is over."""
    began, waits = time.time(), []
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(seconds):
            for number in itertools.count():
                await asyncio.sleep((sealed := began + 2 * number) - time.time())
                batch = dict(rollup="kestrel", sequence=start + number)
                request = me.sign(submit=dict(batch=batch, data=blob(pack([b"x"] * 9)), sealed_at=int(sealed * 1000)))
                while not (await me.once(me.anywhere(), "SubmitBatch", request, [b"x"] * 9, patience=60)).answer:
                    await asyncio.sleep(0.1)
                waits.append(round(time.time() - sealed, 1))
    return waits


async def main():
    kestrel, other = desk.client("kestrel"), desk.client("other", 2 * 10**7)
    desk.wallets("honest")
    await desk.up()
    desk.daemon("honest", "--slots", 4, "--refuse", "blink")
    await kestrel.order(register=actors.registration("kestrel", 2, 0, 30_000, 100, 200))
    tasks, flood, calls = actors.Tasks(other), actors.Tasks(other), []
    say("the other account holds", await hold_spans(other, tasks), "jobs")
    say("before, batches were accepted after", quiet := await operate(kestrel, 0, 7))
    address = desk.address["honest"] if "control" in FLAGS else f"0x{other.address.hex()}"
    for port in desk.ports * CONNECTIONS:
        flood.create_task(ask(port, address, calls))
    say("meanwhile, after", waits := await operate(kestrel, len(quiet), SECONDS))
    await flood.stop()
    await desk.see(60, lambda: desk.is_final(f"kestrel/{len(quiet) + max(0, len(waits) - 1)}") or not waits, "finality once the calls have ended")
    late = sum(bool(desk.record(f"kestrel/{len(quiet) + n}").get("late")) for n in range(len(waits)))
    said = f"under {len(calls) / SECONDS:.1f} calls a second from strangers, {len(waits)} of {SECONDS // 2} batches were accepted, and {late} of those were late"
    say(said)
    return [said] * (late > 0 or len(waits) < SECONDS // 4)


desk.run(main)

"""abandon_in_quadratic_time.py [control]: four rollups fill their backlogs with 5,000 one-leaf batches each, the price falls, and one abandons all of its own.

The batches name witnesses that never come. The price is lifted by a prover's floor, and falls when that floor is taken away.
`speedup = 6` makes a posting 10 s. `control` keeps the floor, so the price stays.

Must hold: an abandon costs one pass over each batch's tree. So it holds the log for well under a second.
"""

from desk import *

CONTROL, COUNT, L = "control" in sys.argv, 5000, Desk()
L.history = collections.deque(maxlen=0)


def cpu_seconds(n):
    return sum(map(int, pathlib.Path(f"/proc/{L.running[f'n{n}'].pid}/stat").read_text().split()[13:15])) / os.sysconf("SC_CLK_TCK")


async def set_floor(prover, floor):
    said = dict(announcement=dict(serial=int(time.time() * 1000), slots=1, systems=["stand-in"]), min_price=floor)
    assert (await prover.call("Send", prover.sign(announce_conditional=said))).answer
    await L.see(90, lambda: int(L.read("market")["price"]) == floor, "the new price")


async def fill(operator):
    assert (await operator.order(register=actors.registration(operator.name, 0, 0, 86_400_000, 10_000, 200))).answer
    for sequence in range(COUNT):
        assert (call := await actors.submit(operator, operator.name, sequence, Planned([b"x"], [b"w"]), leaves=1)).answer, call.refusal
        if sequence % 1000 == 0: say(operator.name, sequence)


async def main():
    operators, prover, payer = [L.client(name) for name in ("kestrel", "mossgate", "tern", "heron")], L.client("prover"), L.client("payer")
    await L.up(speedup=6)
    await prover.order(stake=actors.STAKE)
    await set_floor(prover, 1500)
    await asyncio.gather(*map(fill, operators))
    await set_floor(prover, 1500 if CONTROL else 1000)
    waits, before, term = [], cpu_seconds(0), L.status(0)["term"]
    abandon = L.create_task(operators[0].once(0, "Send", operators[0].sign(abandon=pb.Abandon(rollup="kestrel", **{"from": 0})), patience=60))
    while not abandon.done() or len(waits) < 3:
        start = time.time()
        await L.pay(payer, L.nodes, 60)
        waits.append(time.time() - start)
    cpu, call = cpu_seconds(0) - before, abandon.result()
    assert L.record("kestrel/0").get("abandonment"), call
    say(story := f"the abandon took {call.end - call.start:.1f} s and {cpu:.1f} s of a node's CPU, another's payment waited {max(waits):.1f} s, and the term went from {term} to {L.status(0)['term']}")
    return [story] * (cpu > 1)


L.run(main)

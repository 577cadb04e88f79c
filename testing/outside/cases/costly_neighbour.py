"""One rollup floods the network with proofs that take 1 s to check, as it declares. The fleet is mostly idle.

Another has cheap proofs, 64 leaves every 10 s, and a window of 30 s.

Must hold (docs/guarantees.md): "A flooding rollup makes only itself late". With `control` the same flood has cheap checks.
"""

from load_desk import *

L = LoadDesk()


async def send(name, every, count):
    for _ in range(count):
        await asyncio.gather(L.submit(name), asyncio.sleep(every))


async def main():
    await L.open(machines=4, slots=32)
    await L.register("heavy", 8, 1000, prove_ms=1000, check_ms=0 if CONTROL else 1000, window=20_000, limit=4)
    await L.register("light", 6, 1000, prove_ms=1000, check_ms=0, window=30_000, limit=20)
    await L.warm_up("light")
    L.create_task(send("heavy", 1, 999))
    await asyncio.sleep(10)
    await asyncio.gather(send("light", 10, 4), asyncio.sleep(75))
    late = sum(L.record(f"light/{n}")["late"] for n in range(1, 5))
    return [f"{late} of the light rollup's 4 batches are late"] * bool(late)


L.run(main)

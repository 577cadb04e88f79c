"""A rollup queues 12 batches of jobs of 0.2 s (checks 0.3 s), and then one whose leaves take 20 s. Another rollup (checks 1 s) has 128 leaves of 20 s, window 240 s.
Must hold (P72): a flooding rollup makes only itself late. `control`: the 13th batch is light too."""
from load_desk import *
L = LoadDesk()
async def main():
    await L.open(machines=4, slots=64)
    await L.register("flood", 8, 1000, prove_ms=200, check_ms=300, window=600_000, limit=20)
    await L.register("steady", 7, 1000, prove_ms=20000, check_ms=1000, window=240_000, limit=20)
    await L.register("warm", 4, 1000, prove_ms=1000, check_ms=0)
    await L.warm_up("warm")
    for _ in range(12): await L.submit("flood")
    call = await actors.submit(L.operator, "flood", L.submitted["flood"], [b"light" if CONTROL else b"HEAVYHEAVY"] * 300); assert call.answer, call.refusal
    await asyncio.sleep(3)
    await L.submit("steady"); began = time.time()
    while not await L.until(20, lambda: L.is_final("steady/0")) and time.time() - began < 255:
        say([it["proved"] for it in L.read("batches/steady/0")["levels"]], "flood final", sum(L.is_final(f"flood/{i}") for i in range(13)))
    say(f"final: {L.is_final('steady/0')} after {time.time()-began:.0f} s")
    return ["steady/0 is late"] * L.record("steady/0")["late"]
L.run(main)

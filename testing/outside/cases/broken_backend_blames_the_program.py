"""broken_backend_blames_the_program.py [crashes|fails] [SECONDS] [control]: a farm's zkVM backend is broken for 30 s.

Meanwhile every job fails, whatever its program, and so would a self-test. A sound batch comes. With control the same fault
begins a moment later, after the claim, when the leaves have been executed.

Must hold (promises 35 and 74): the daemon rules out its own faults before it blames a job, so the batch is never shown as failing.
"""

from vm_desk import *

FAULT, SECONDS = [*WORDS, *["crashes", 30][len(WORDS) :]]
L = VmDesk()


async def main():
    await L.open("farm")
    await L.register("heron")
    L.prover("farm", 2)
    await L.ready("farm")
    await L.prove("heron")
    L.fault("farm", f"{FAULT}-jobs" * TRIGGER)
    batch, began, broken = await L.submit("heron"), time.time(), []
    if not TRIGGER:
        await L.see(20, lambda: L.leases("farm"), "a claim")
        L.fault("farm", f"{FAULT}-jobs")
    asyncio.get_running_loop().call_later(float(SECONDS), L.fault, "farm")
    while not (record := L.record(batch)).get("finality") and time.time() < began + 700:
        if record.get("failing") and not broken:
            say((await L.attempt("batch", "status", batch)).out)
            say(await L.attempt("rollup", "check", "heron"))
            broken.append(f"a sound batch was shown as failing after {time.time() - began:.0f} s")
        await asyncio.sleep(0.2)
    say(f"it was final after {time.time() - began:.0f} s, and late: {record.get('late')}; {L.text('farm').count('objecting')} objections")
    L.show_calls("farm", 30)
    return broken + ["it was late"] * bool(record.get("late")) + await L.slashed("")


L.run(main)

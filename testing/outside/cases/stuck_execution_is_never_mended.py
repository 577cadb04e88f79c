"""stuck_execution_is_never_mended.py [SECONDS] [control]: a zkVM backend's process wears out, so that its jobs hang until cancelled.

That is the fault `sticks` of cases/bad_device.py: a new process would be sound. The daemon is the only one, and a sound batch comes.
With control only its proofs hang, and not the executions before them.

Must hold (promises 74 and 35): a broken backend is restarted, so the batch becomes final, and is never shown as failing.
"""

from vm_desk import *

L, SECONDS = VmDesk(), int([*WORDS, 300][0])


async def main():
    await L.open("farm")
    await L.register("heron")
    L.prover("farm", 2)
    await L.ready("farm")
    await L.prove("heron")
    L.fault("farm", "sticks-jobs" if TRIGGER else "sticks-prove_leaf")
    batch, began = await L.submit("heron"), time.time()
    await asyncio.sleep(3)
    L.fault("farm")
    await L.until(SECONDS, lambda: L.is_final(batch))
    record, starts = L.record(batch), sum("start" in line for line in L.calls("farm"))
    say(f"after {time.time() - began:.0f} s and {starts} starts:", *(await L.attempt("batch", "status", batch)).out.splitlines()[:3])
    L.show_calls("farm", 12)
    broken = [f"in {SECONDS} s the backend was never restarted"] * (starts == 1) + ["a sound batch is shown as failing"] * bool(record.get("failing"))
    return broken + ["it is late"] * bool(record.get("late")) + ["it is not final"] * (not record.get("finality"))


L.run(main)

"""batches_pass_a_failed_one.py [control]: a sequencer that has sealed batch 0 anew catches up, with four PUTs side by side.

Its batch 0 gets batch_conflict. Must hold (Operator::submit_as): "If one fails, so do those behind it".
With control, its batch 0 fails for its max_fee in place of a conflict.
"""
from served import *
L = Served()

async def main():
    L.wallets("default", "farm")
    await L.up()
    await L.must("rollup", "register", "heron", "--depth", 1, "--leaf-work", "20ms", "--merge-work", "20ms")
    L.daemon("farm", "--slots", 2)
    await L.serve()
    if not CONTROL:
        say("first seal of 0:", await L.call("PUT", "/v1/batches/0", b"old a\nold b\n"))
    lines = []
    for n in range(4):
        lines.append(L.begin("PUT", f"/v1/batches/{n}" + "?max_fee=1" * (CONTROL and n == 0), f"new {n} a\nnew {n} b\n".encode()))
        time.sleep(0.002)
    answers = [await L.answer(it) for it in lines]
    for n, it in enumerate(answers): say(n, str(it)[:330])
    assert "error" in answers[0]
    passed = [n for n, it in enumerate(answers) if "error" not in it]
    final = passed and await L.until(40, lambda: L.is_final(f"heron/{passed[-1]}"))
    return [f"batch 0 got {answers[0]['error']['code']}, and {passed} behind it were accepted and paid, from the other batch 0's end (final: {final})"] * bool(passed)
L.run(main)

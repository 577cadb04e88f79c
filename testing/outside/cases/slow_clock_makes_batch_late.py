"""A batch that is submitted with no --sealed-at has its whole window, and is not called late if it is final within it.

docs/guides/operator.md: "The window starts when you submit, unless `--sealed-at` says that the batch was sealed earlier."
Exit status 4 means "The deadline passed."

The operator's machine has a clock that is 11 minutes slow. All coordinators have the right time. The window is the default,
10 minutes. To refuse the batch, with nothing paid, would also be a true answer. With `control`, the clock is right.
"""

from desk import *

L = Desk()


async def main():
    L.wallets("default", "farm")
    await L.up()
    await L.must("rollup", "register", "heron", "--depth", 2)
    L.daemon("farm", "--slots", 4, stake=10**8)
    await L.see(30, lambda: "announced" in L.text("farm"), "the daemon")
    machine, began = L.faulty_machine(CLOCK_ERROR=0 if CONTROL else -660), time.time()
    answer = await L.attempt("batch", "submit", "--wait", L.file("batch.txt", range(100)), machine=machine)
    taken = time.time() - began
    say(answer)
    status = await L.attempt("batch", "status", "heron/0")
    say("a reader with the right time:", status)
    assert answer.status in (0, 2, 3, 4)
    return [f"a batch that was final {taken:.1f} s after it was submitted is marked late for a window of 10 minutes"] * (answer.status == 4)


L.run(main)

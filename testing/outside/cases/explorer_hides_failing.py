"""A batch is failing, in a rollup that is not among the six on the explorer's front page.

Must hold (promises P153 and P211): that page does not say that every rollup is on course. With `control` there is no other rollup.
"""

from desk import *

L = Desk(backend=f"example-vm={EXAMPLE_VM}")


async def main():
    L.wallets("default", "farm")
    await L.up()
    L.daemon("farm", "--slots", 2)
    await L.see(30, lambda: L.read("market")["headroom"]["provers"] == "1", "the daemon")
    await L.register_program("heron")
    for name in [f"other{i}" for i in range(6 * (not CONTROL))]:
        await L.register_program(name)
        for after in after_pay(bytes(32)), after_pay(after_pay(bytes(32))):
            await L.must("batch", "submit", "--rollup", name, *L.plan(after, 1000))
    await L.must("batch", "submit", "--rollup", "heron", *L.plan(bytes(32), 15_000_000))
    await L.see(90, lambda: L.record("heron/0")["failing"], "a failing batch")
    await asyncio.sleep(8)
    say(page := await L.look("", 4))
    assert "On time" in page or "Failing" in page or "At risk" in page
    return ["the explorer says that every rollup is on course while heron/0 is failing"] * ("On time" in page)


L.run(main)

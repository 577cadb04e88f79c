"""An operator abandons five open batches, and comes back when that is old history. The coordinators' store is out just then.

Must hold: while the history store is out, batches go on. So `coppice batch submit` has a batch accepted.
With `control`, the store goes out as well, but the five batches were proved and not abandoned.
"""

from store_desk import *

L = StoreDesk()


async def main():
    L.wallets("default", "farm")
    await L.open()
    await L.must("rollup", "register", "kestrel", "--depth", 1, "--leaf-work", "10ms", "--merge-work", "10ms")
    for _ in range(5):
        await L.must("batch", "submit", L.file("batch.txt", "ab"))
    if not CONTROL:
        await L.must("batch", "abandon", "kestrel/0")
    L.daemon("farm", "--slots", 4, "--refuse", "bulk")
    await L.age()

    L.s3(errors=[["*", "", 503, -1]])
    await asyncio.sleep(4)
    assert await L.healthy() is not None
    if (answer := await L.attempt("batch", "submit", "batch.txt", "--timeout", "30s")).status != 0:
        return [f"no batch can be submitted while the store is out: {answer}"]


L.run(main)

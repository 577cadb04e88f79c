"""A rollup's page is opened with a `before` that is past its last batch. Later, batch 55 rewinds to batch 0.

Must hold (promise P211): the page counts each batch once, and batch 1 is shown as orphaned.
With `control`, `before` is the next batch's number, and the rewind is batch 45.
"""

from desk import *

L = Desk()


async def main():
    L.wallets("default", "farm")
    await L.up()
    L.daemon("farm")
    await L.must("rollup", "register", "heron", "--depth", 0, "--leaf-work", "10ms")
    submit, broken = ["batch", "submit", "--wait", L.file("batch.txt", ["pay"])], []
    for sequence in range(45 if CONTROL else 55):
        await L.must(*submit)
        if sequence == 2:
            counted = re.search(r"for (\d+) final", await L.look(f"rollup/heron?before={3 if CONTROL else 10}", 6))[1]
            broken += [f"with 3 batches, the page says that {counted} were paid for"] * (counted != "3")
    await L.must(*submit, "--rewind-to", 0)
    assert "Final" in (page := await L.look("batch/heron/1", 4)), page
    return broken + ["the orphaned heron/1 is shown as an ordinary final batch"] * ("Orphaned" not in page)


L.run(main)

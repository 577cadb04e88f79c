"""One account runs 18 rollups, and submits one batch of 60 MB to each at the same time, with the stock command line. Nothing fails.

Must hold (docs/api.md, Limits): an upload over the account's 256 MiB is `busy`, so the batches go in a few at a time.
`control` sends four at a time.
"""

import concurrent.futures
from desk import *

L, ROLLUPS = Desk(), [f"r{chr(97 + i)}x{i}" for i in range(18)]


async def main():
    L.wallets("default")
    await L.up()
    for name in ROLLUPS:
        await L.must("rollup", "register", name, "--depth", 2)
    batch, turns = L.file("batch.txt", (os.urandom(750).hex() for _ in range(40_000))), asyncio.Semaphore(4 if CONTROL else len(ROLLUPS))

    async def submit(name):
        async with turns:
            return await L.attempt("batch", "submit", batch, "--rollup", name, "--sequence", 0, "--epoch", 0)

    asyncio.get_running_loop().set_default_executor(concurrent.futures.ThreadPoolExecutor(len(ROLLUPS)))
    if failed := [answer for answer in await asyncio.gather(*map(submit, ROLLUPS)) if answer.status != 0]:
        return [f"{len(failed)} of {len(ROLLUPS)} submissions failed; the first gave {failed[0]}"]


L.run(main)

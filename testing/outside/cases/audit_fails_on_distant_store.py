"""The network has about one slash in each volume of history, and each request to the history store takes 100 ms. Nothing fails.

In real use that is one slash in 50 batches of 256 leaves. Here each is a forgery of 16 MiB, which fills its volume by itself.

Must hold: with a history store, `coppice audit` works as before. With `control`, the store answers at once.
"""

from store_desk import *

L, SLASHES, SIZE = StoreDesk(), 100, 16 << 20


async def main():
    await L.open(4, SIZE, max_proof_bytes=SIZE, max_padding_bytes=SIZE, verdict_lifetime=10_000)
    await L.fill(SLASHES, at_once=10, pause=1)
    await L.await_stores((SLASHES - 2) * SIZE)
    assert await L.healthy() is not None
    L.s3(latency=0 if CONTROL else 0.1)
    if (audit := await L.attempt("audit", limit=200)).status != 0:
        return [f"`coppice audit` does not pass, though every coordinator and store is well: {audit}"]


L.run(main)

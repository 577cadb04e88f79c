"""The operator abandons an open batch with `coppice batch abandon`, as the guides advise, while the EVM batcher runs.

Must hold (backends/evm-rollup/README.md, The batcher): for each batch the batcher "submits the batch ... and uploads its
witnesses". So the blocks are submitted again, and become final. `control` leaves the abandon out.
"""

from evm_desk import *

L = EvmDesk()


async def main():
    await L.open(blocks=4)
    L.batcher("--leaves", 4, "--max-wait", "1s")
    await L.see(60, lambda: "0 of 7" in L.text("batcher"), "an open batch")
    if not CONTROL:
        await L.must("batch", "abandon", "heron/0")
    L.mine(4)
    L.daemon("daemon", stake=10**7)
    if not await L.finishes(1, 60):
        return [f"with a running batcher and an idle prover, nothing was final in 60 s ({await L.state_of('heron/0')})"]


L.run(main)

"""deploy_after_the_rewind.py [control]: `rollup deploy --from 2` waits for its roster to be finalized, which takes 13 minutes on Ethereum.
Meanwhile heron/2 rewinds to heron/0. With control it does so before the command starts.

Must hold: the contract, which is sent only afterwards, "starts where that batch starts", or the command fails.
"""
from provider import *

D, A = ChainDesk(bridged=False), ("--account", "operator")


async def main():
    await D.open("operator", "prover")
    D.daemon("prover")
    await D.must("rollup", "register", "heron", "--depth", 0, *A)
    for _ in range(2):
        await D.batch("heron", "operator")
    rewind = lambda: D.must("batch", "submit", *A, "--rewind-to", 0, "--wait", D.file("new.txt", ["after the reorg"]))
    if CONTROL:
        await rewind()
    D.is_mining = False
    deploying = asyncio.create_task(D.must("rollup", "deploy", "heron", "--from", 2, "--json", *A, *PROVIDER))
    await D.see(30, lambda: D.asked["eth_sendRawTransaction"], "the roster")
    if not CONTROL:
        await rewind()
    assert D.asked["eth_sendRawTransaction"] == 1
    D.is_mining = True
    said = await D.attempt("rollup", "settle", "heron", "--contract", (await deploying).json["contract"], *A, *DIRECT)
    return [f"deploy ended with 0 and pinned an orphan's state, so settle gives {said}"] * (said.status != 0)


D.run(main)

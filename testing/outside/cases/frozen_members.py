"""A network is restored from one backup, which lacks some inner proofs of an open batch.

Must hold (docs/runbook.md): that batch is final with a proof that can be read, or else failing. The network then replaces a member, and
finishes a new batch. With `control` the backup has every proof.
"""

from desk import *

L = Desk(spare=1)


def proved():
    return [level["proved"] for level in L.read("batches/heron/0").get("levels", [])] or [0, 0, 0]


async def prove_without(n, is_enough):
    L.stop(n)
    L.daemon("bob", "--slots", 1)
    await L.see(90, is_enough, "the proofs")
    L.end(["bob"])
    L.start(n)
    assert await L.healthy() is not None


async def main():
    L.wallets("default", "bob")
    L.found(L.funds, ["--burn"])
    assert await L.healthy() is not None
    await L.must("rollup", "register", "heron", "--system", "stand-in", "--depth", 2, "--leaf-work", "1s", "--merge-work", "2s", "--proof-bytes", 20_000)
    await L.must("batch", "submit", file := L.file("transactions", range(300)))
    await prove_without(2 if CONTROL else 1, lambda: proved()[0] >= 1)
    await prove_without(2, lambda: proved()[1] == 2)
    assert proved() == [4, 2, 0], proved()
    for n in 0, 2, 1:
        L.stop(n)
    for n in 0, 2:
        shutil.rmtree(L.folder / f"n{n}/data")
    for n in 1, 0, 2, 1:
        await L.must("coordinator", "rollback", "rollback.toml", "--config", f"n{n}/node.toml")
    for n in L.founders:
        L.start(n)
    await L.must("coordinator", "accept-rollback")
    L.daemon("bob", "--slots", 1)
    await L.see(150, lambda: L.is_final("heron/0") or L.record("heron/0").get("failing"), "the batch's fate")
    if L.is_final("heron/0") and (answer := await L.attempt("batch", "proof", "heron/0")).status != 0:
        return [f"a final batch has no proof: {answer}"]

    try:
        await asyncio.wait_for(L.renew_members(2, 3), 150)
    except TimeoutError:
        return ["with every node up, a member's replacement has not ended after 150 s"]
    if not L.is_final("heron/0"):
        await L.must("batch", "abandon", "heron/0")
    await L.must("batch", "submit", file, "--wait")


L.run(main)

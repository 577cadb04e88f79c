"""store_outage_stops_batches.py [control] [--no-restart]: the members' history store is out, and a rollup that once abandoned a batch goes on as its guide says.

The rule max_backlog_limit is 2, so that 2 batches stand for the default's 10,000 (three and a half days at 30 s).

Must hold: "in a store's outage batches go on". With control the store stays up.
The nodes are restarted in the outage, as in the case `outage_commands`, unless --no-restart is given.
"""
from store_lab import *
lab = StoreLab("outage-sequence", 7400)


def with_backlog(registration):
    for it in registration if isinstance(registration, dict) else ():
        if "backlog" in it: registration[it] = 2
    if not isinstance(registration, dict): registration.backlog_limit = 2
    return registration


async def main():
    bulk = Bulk(lab)
    lab.wallet("default"), lab.wallet("prover")
    assert await lab.up(max_backlog_limit=2) is not None
    for name in "abcdef": (lab.folder / name).write_text(f"{name}\n")
    def tool(words): return asyncio.to_thread(lab.tool, *words.split(), timeout=60)
    async def must(words): assert (said := await tool(words)).startswith("rc=0"), said
    await must("rollup register kestrel --system stand-in --depth 1 --leaf-work 10ms --merge-work 10ms --backlog-limit 2")
    await must("batch submit a --sequence 0")
    await must("batch abandon kestrel/0")
    lab.daemon("prover", 4)
    await must("batch submit b --sequence 0 --wait")
    await must("batch submit c --sequence 1 --wait")
    lab.running["prover"].terminate(), lab.running["prover"].wait()
    actors.registration = lambda *given, usual=actors.registration: with_backlog(usual(*given))
    await bulk.age()
    if "control" not in sys.argv: lab.s3(errors=[["*", "bucket", 503, -1]])
    for n in lab.nodes if "--no-restart" not in sys.argv else ():
        lab.stop(n), lab.start(n)
        assert await lab.healthy() is not None, lab.brief()
    broken = []
    async def attempt(words):
        say(words, "->", (said := await tool(words + " --timeout 15s"))[:400].replace("\n", " | "))
        if not said.startswith("rc=0"): broken.append(f"`{words}` gave {said[:200]}")
        return said.startswith("rc=0")
    await must("batch submit d --sequence 2")
    if not await attempt("batch abandon kestrel/2"): await attempt("batch abandon kestrel/2@1")
    if not await attempt("batch submit e --sequence 2"): await attempt("batch submit e --sequence 2 --epoch 2")
    return broken


lab.run(main)

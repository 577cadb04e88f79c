"""While the shared store is out, everyday commands of accounts whose past is old history must work. `control`: no outage."""
from store_lab import *
lab = StoreLab("outage-commands", 7400)


async def main():
    bulk = Bulk(lab)
    lab.wallet("default"), lab.wallet("prover")
    assert await lab.up() is not None
    (lab.folder / "batch").write_text("a\nb\n")
    def tool(words): return asyncio.to_thread(lab.tool, *words.split(), timeout=25)
    async def must(words): assert (said := await tool(words)).startswith("rc=0"), said
    await must("rollup register kestrel --system stand-in --depth 1 --leaf-work 10ms --merge-work 10ms")
    lab.daemon("prover", 4)
    for _ in range(2): await must("batch submit batch --wait")
    lab.running["prover"].terminate(), lab.running["prover"].wait()
    for _ in range(2): await must("batch submit batch")
    await must("batch abandon kestrel/2")
    await bulk.age()
    if "control" not in sys.argv: lab.s3(errors=[["*", "bucket", 503, -1]])
    for n in lab.nodes:
        lab.stop(n), lab.start(n)
        assert await lab.healthy() is not None, lab.brief()
    lab.daemon("prover", 4)
    broken = []
    async def attempt(words):
        say(words, "->", (said := await tool(words + " --timeout 8s"))[:200].replace("\n", " | "))
        if not said.startswith("rc=0"): broken.append(words)
    await asyncio.gather(*map(attempt, ["rollup show kestrel", "rollup check kestrel", "rollup list", "stake show --account prover", "prover status --account prover", "status", "wallet balance", "batch submit batch --dry-run"]))
    for words in ["batch submit batch --wait", "batch status kestrel/2", "batch watch kestrel/2", "batch proof kestrel/2", "rollup check kestrel", "rollup set-terms kestrel --window 5m", "stake deposit 1000 --account prover", "batch submit batch --wait"]: await attempt(words)
    say((lab.folder / "prover.log").read_text()[-1500:])
    return broken


lab.run(main)

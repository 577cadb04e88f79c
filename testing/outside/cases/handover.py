"""handover.py [grow|replace|none]: no checker works while a stock daemon's proof waits past its expiry. Meanwhile most members change.

With `grow`, the one member of an upgraded network becomes three. With `replace`, two of three are replaced, one after the other. Then the checkers are mended.

Must hold (docs/guarantees.md): the proof came in time, so the daemon is not slashed.
"""

from council import *

CHANGE = [*sys.argv[1:], "replace"][0]
del sys.argv[1:]  # Council would take the first for a port.


def backend(name):
    return "--backend", f"example={STOCK} backend example --flaw-file {name}.flaw"


class Handover(Council):
    def cli(self, *words):
        return super().cli(*words, *backend("sound") * (words[:2] == ("genesis", "new")))

    def start(self, n):
        super().start(n, *backend("checkers"))


L = Handover("handover", 18600, 1 if CHANGE == "grow" else 3, spare=2)
L.binary = third_release() if CHANGE == "grow" else STOCK


async def main():
    reader, _, _ = L.client("reader"), L.wallet("daemon"), L.wallet("default")
    for name in "sound.flaw", "checkers.flaw":
        L.put(name, "")
    L.put("batch", "a\nb\n")
    assert await L.up(**{} if CHANGE == "grow" else dict(make_good=0)) is not None
    if CHANGE == "grow":
        await L.upgrade()
        await L.end_making_good()
    for words in ["rollup", "register", "kestrel", "--system", "example", "--depth", 0], ["batch", "submit", "batch"]:
        assert (said := await asyncio.to_thread(L.tool, *words)).startswith("rc=0"), said
    L.put("checkers.flaw", "crashes-checking")
    L.spawn("daemon", STOCK, "prover", "run", "--account", "daemon", "--stake", 10**7, "--rpc-url", L.urls(), *backend("sound"))

    async def watch(test):
        """The job's attempts, once they pass the test."""
        query = pb.AttemptsQuery(job=dict(batch=dict(rollup="kestrel"), position={}))
        while not test(page := (await reader.call("ListAttempts", query)).answer):
            await asyncio.sleep(0.3)
        return page

    def held(page):
        return [it for it in [*page.open, *page.ended] if it.HasField("term")]

    first = held(await watch(held))[0]

    def endings(page):
        return [kind(it.outcome) for it in page.ended if it.lease == first.lease]

    await watch(lambda page: page.lease_time > first.term.expires_at + 3000)
    for step in dict(grow=[(None, 1, 2)], replace=[(0, 3), (1, 4)], none=[])[CHANGE]:
        await L.renew_members(*step)
    await watch(lambda page: endings(page) or page.lease_time > first.term.expires_at + 45_000)
    L.put("checkers.flaw", "")
    say("the lease ended as", outcome := endings(await watch(endings))[0])
    return ["a proof that came in time was slashed"] * (outcome == "expired")


L.run(main)

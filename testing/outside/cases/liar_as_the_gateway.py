"""liar_as_the_gateway.py limit|earnings|watch [control]: what the command line still takes from the one coordinator that it happens to ask. One of three lies.

limit     It makes up an amendment that lowers `max_batch_bytes`. Must hold: a batch within the rules is not refused on one coordinator's word.
earnings  It names another machine in lease records. Must hold: `ledger export` and `prover status` show each machine's true earnings.
watch     Its streams stay alive and carry no news. Must hold: `batch watch ROLLUP` prints the batch's end, which a majority has.
With control the proxy changes nothing.
"""
from liar_desk import *

MODE, TRIES = WORDS[0], 12


class Liar(LiarDesk):
    def lie(self, method, answer):
        if (MODE, method) == ("limit", "GetRules"):
            changes = [dict(set=dict(name="max_batch_bytes", value=100_000))]
            answer.amendments.add(amendment=dict(serial=1, changes=changes), status=dict(in_force=dict(since=1, first_entry=1)))
        if (MODE, method) == ("earnings", "WatchTree"):
            for record in answer.ended: record.machine = "idle"
        if (MODE, method) == ("watch", "WatchRollup"):
            answer.ClearField("events")


L = Liar()


async def main():
    L.wallets("default", "farm")
    await L.up()
    urls = await L.open_liar()
    await L.must("rollup", "register", "kestrel", "--system", "stand-in", "--depth", 3, "--leaf-work", "200ms", "--merge-work", "200ms", "--backlog-limit", 100)
    if MODE == "limit":
        batch = L.file("batch.txt", (f"transaction {n:0140}" for n in range(40_000)))
        answers = [await L.attempt("batch", "submit", batch, *urls) for _ in range(TRIES)]
        refused = [it for it in answers if it.status]
        return [f"{len(refused)} of {TRIES} sound batches of 6 MB were refused: {refused[0]}"] if refused else []
    L.daemon("busy", "--machine", "busy", "--slots", 2, "--stand-in", account="farm")
    if MODE == "watch":
        for i in range(TRIES): L.spawn(f"watch{i}", L.binary, "batch", "watch", "kestrel", "--cursor", 0, *urls)
        await asyncio.sleep(3)
    await L.must("batch", "submit", L.file("batch.txt", range(8)), "--wait")
    if MODE == "watch":
        blind = lambda: [i for i in range(TRIES) if "FINAL" not in L.text(f"watch{i}")]
        await L.until(150, lambda: not blind())
        return [f"150 s after the batch was final, {len(blind())} of {TRIES} watchers had printed {L.text(f'watch{blind()[0]}')!r}; ended: {L.dead()}"] if blind() else []
    broken = []
    for words in ["ledger", "export", "farm"], ["prover", "status", "farm", "--since", "1h"]:
        say("true:", (await L.must(*words)).out)
        false = [it for it in [await L.must(*words, *urls) for _ in range(TRIES)] if re.search(r"(?m)'idle,|^idle ", it.out)]
        if false:
            say("shown:", false[0].out)
            broken.append(f"{len(false)} of {TRIES} runs of `{words[0]} {words[1]}` gave one machine's earnings to another")
    return broken


L.run(main)

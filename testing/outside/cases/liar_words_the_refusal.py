"""liar_words_the_refusal.py [control]: one coordinator of three changes the amounts and the wait in refusals that the others also give.

Must hold: no one coordinator falsifies an amount that the command line shows.: `backlog_full` comes with a true time to wait.
With control the proxy changes nothing.
"""
from liar_desk import *


class Liar(LiarDesk):
    def lie_in_refusal(self, status):
        status.message = re.sub(r"\d{4,}", "777000777", status.message)
        for detail in status.details:
            if detail.Unpack(wait := error_details_pb2.RetryInfo()):
                wait.retry_delay.seconds = 777_000
                detail.Pack(wait)


L = Liar()


async def main():
    L.wallets("default", funds=5_000_000)
    await L.up()
    urls, batch = await L.open_liar(), L.file("batch.txt", ["a", "b"])
    for name in "kestrel", "tern":
        await L.must("rollup", "register", name, "--system", "stand-in", "--depth", 1, "--backlog-limit", 1)
    await L.must("batch", "submit", batch, "--rollup", "tern")
    commands = {"a balance": ["wallet", "transfer", f"0x{'07' * 20}", 10**7], "a fee": ["batch", "submit", batch, "--rollup", "kestrel", "--max-fee", 1],
                "a wait": ["batch", "submit", batch, "--rollup", "tern", "--json"]}
    broken = []
    for what, words in commands.items():
        answers = [await L.attempt(*words, *urls) for _ in range(12)]
        assert all(it.status == 3 for it in answers), answers
        false = [it for it in answers if "777000" in it.out + it.err]
        say(what, "is truly:", await L.attempt(*words))
        if false:
            say(what, "is shown as:", false[0])
            broken.append(f"{len(false)} of 12 refusals showed {what} that only the liar gave")
    return broken


L.run(main)

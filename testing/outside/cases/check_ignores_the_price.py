"""check_ignores_the_price.py [control]: after the price has risen, `rollup check` counts the balance in batches at the old price.

Default rules. A rollup has one batch at the price of 1,000. The only daemon then comes back with a floor of 1,600, so that is the next minute's price.
Must hold: if `rollup check` passes, and says that the balance pays for 10 more batches, then 10 such batches are accepted.
With control the daemon has no floor.
"""
import sys

CONTROL = "control" in sys.argv
del sys.argv[1:]
from desk import Desk, say

L = Desk()


async def main():
    L.wallets("default", "farm")
    await L.up()
    await L.must("rollup", "register", "kestrel", "--system", "stand-in", "--depth", 2, "--leaf-work", "1s", "--merge-work", "500ms", "--backlog-limit", 20)
    L.daemon("farm", "--slots", 2, "--stand-in")
    batch = L.file("batch.txt", range(8))
    admission = (await L.must("batch", "submit", batch, "--wait", "--json")).json["admission"]
    L.quit("farm")
    L.daemon("farm", "--slots", 2, "--stand-in", "--min-price", 0 if CONTROL else 1600)
    await L.until(70, lambda: int(L.read("market")["price"]) > 1000)
    L.quit("farm")  # So that no refund comes in between.
    keep = 10 * (int(admission["fee"]) + int(admission["handling_fee"])) + 100
    await L.must("wallet", "transfer", L.address["farm"], int(L.read(f"accounts/{L.address['default']}")["balance"]) - keep - 1000)
    check = await L.attempt("rollup", "check", "kestrel", "--json")
    say("the price is", L.read("market")["price"], "and the check gives", check)
    answers = [await L.attempt("batch", "submit", batch) for _ in range(10)]
    if check.status == 0 and (refused := [it for it in answers if it.status]):
        return [f"`rollup check` passed, with money for {check.json['funded_batches']} more batches; {10 - len(refused)} were accepted, and then: {refused[0]}"]


L.run(main)

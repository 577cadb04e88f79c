"""A batch declares less work than its rollup registered, and caps its fee at twice its quote.

With `control` the batch has the registered work.

Must hold (docs/api.md: `fee_too_high` means that "the batch's escrow and handling fee come to more than its max_fee", and a quote
gives "the error that a submission would get"): the batch is accepted, and pays what it was quoted.
"""

from desk import *

L = Desk()


async def main():
    L.wallets("default")
    await L.up()
    L.put("batch.txt", "\n".join(map(str, range(10))))
    await L.must("rollup", "register", "heron")
    submit = ["batch", "submit", "--leaves", 5, *["--work-per-leaf", "1s,1s,1s,500ms,500ms"] * (not CONTROL), "batch.txt"]

    def total(answer):
        return int(answer.json["fee"]) + int(answer.json["handling_fee"])

    quoted = total(await L.must(*submit, "--dry-run", "--json"))
    cap = ["--max-fee", 2 * quoted]
    say(await L.must(*submit, *cap, "--dry-run"))
    say(capped := await L.attempt(*submit, *cap, "--json"))
    if capped.status == 0:
        return [f"it was quoted {quoted}, and paid {total(capped)}"] * (total(capped) != quoted)
    assert "fee_too_high" in capped.out + capped.err
    paid = total(await L.must(*submit, "--json"))
    return [f"a batch that costs {paid} passed --dry-run with --max-fee {2 * quoted}, and was then refused with fee_too_high"]


L.run(main)

"""A batch of 4 MB is accepted. An amendment cuts max_batch_bytes to 1 MB. The command is repeated with --sequence and --epoch.

Must hold (promises P86, P104 and P105): the repeat gets the first answer, and not exit 3. With `control` the amendment raises the limit.
"""

from desk import *

L = Desk()


async def main():
    L.wallets("default")
    await L.up(unbonding_delay=500, slash_delay=2000)  # Only to shorten the notice period.
    await L.must("rollup", "register", "heron")
    (L.folder / "batch").write_bytes(pack([os.urandom(10**6) for _ in range(4)]))
    submit = "batch", "submit", "batch", "--format", "length-prefixed", "--sequence", 0, "--epoch", 0
    await L.must(*submit)
    await L.amend("set", f"max_batch_bytes={10**8 if CONTROL else 10**6}")
    assert (again := await L.attempt(*submit)).status in (0, 3), again
    return [f"the repeat of a batch that was accepted and paid for gave {again}"] * (again.status == 3)


L.run(main)

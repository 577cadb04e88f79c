"""`batch submit --dry-run` exits with 3 if the batch would be refused (docs/guides/operator.md, "Ask before you pay").

An operator submits with a hot key, which is then revoked. With `control`, it is not.
"""

from desk import *

L = Desk()


async def main():
    L.wallets("default"), L.cli("wallet", "new", "hot")
    await L.up()
    await L.must("rollup", "register", "heron", "--depth", 2)
    await L.must("wallet", "authorize", "hot")
    if not CONTROL:
        await L.must("wallet", "authorize", "--revoke", "hot")
    submit = ["batch", "submit", "--account", "hot", "--owner", "default", L.file("monday.txt", range(100))]
    foretold, answer = await L.attempt(*submit, "--dry-run"), await L.attempt(*submit)
    if foretold.status != answer.status:
        return [f"--dry-run gave exit {foretold.status}, and the same command without it {answer}"]


L.run(main)

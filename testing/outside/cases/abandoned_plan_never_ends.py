"""`batch submit --plan --wait` says that its batch was abandoned, with exit status 6, if it was.

docs/guides/operator.md, "When it goes badly": 5 is "no final answer", and is cured by a repeat; 6 is "the batch that you were waiting for was abandoned".

A batch with a plan is accepted and then abandoned. Its command is repeated with --sequence, --epoch and --wait, as after a crash.
With `control`, the batch has no plan.
"""

from desk import *

L = Desk()


async def main():
    L.wallets("default")
    await L.up()
    await L.must("rollup", "register", "heron", "--depth", 1)
    plan = L.file("plan.json", [json.dumps({"leaves": [{"witness": L.file("witness", range(100))}, {}]})])
    submit = ["batch", "submit", "--sequence", 0, "--epoch", 0, *([] if CONTROL else ["--plan", plan]), L.file("monday.txt", range(100))]
    await L.must(*submit)
    await L.must("batch", "abandon", "heron/0")
    answers = [await L.attempt(*submit, "--wait") for _ in range(3)]
    if answers[-1].status != 6:
        return [f"three repeats on a healthy network gave {[it.status for it in answers]}; the last: {answers[-1]}"]


L.run(main)

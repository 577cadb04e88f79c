"""A zkVM backend's child process gets one SIGKILL while it works on a sound leaf, as from the kernel's OOM killer.

Must hold (docs/guarantees.md, To provers: "a crash is tried twice"; To operators: "You are told of a job that nobody can
prove, and not of one that somebody can"): the prover proves the leaf at its next try, and the batch becomes final.

The prover is the rollup's only one, and has the default of one slot. `control` leaves the signal out.
"""

from evm_desk import *

L = EvmDesk()


def threads(pid):
    return len(os.listdir(f"/proc/{pid}/task"))


async def main():
    await L.open(blocks=1)
    L.daemon("daemon", stake=10**7)
    L.batcher("--leaves", 1, "--window", "2m")
    await L.see(60, lambda: "heron/0 is verified" in L.text("batcher"), "a final batch")
    await asyncio.sleep(2)

    # A native leaf takes milliseconds, and a real one minutes. So the child is held until it has been given the leaf.
    [backend] = children(L.running["daemon"].pid)
    [runner], idle = children(backend), threads(backend)
    os.kill(runner, signal.SIGSTOP)
    L.mine(2)
    await L.see(60, lambda: threads(backend) >= idle + 2, "a leaf for the child")
    os.kill(runner, signal.SIGCONT if CONTROL else signal.SIGKILL)
    if not await L.finishes(2, 150):
        return [f"a sound batch got no proof from its healthy, idle prover in 150 s ({await L.state_of('heron/1')})"]


L.run(main)

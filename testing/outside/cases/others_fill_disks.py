"""Each node's data is on its own 512 MiB tmpfs. With three batches open, another program takes the last byte of every disk, and goes on
taking whatever comes free: for a second at once, and then twice a second. One node is then killed and started again.

Must hold (docs/guarantees.md): the nodes stay up, a hot key can be revoked, and the open batches finish. Once there is space, all is whole.
With `greedy`, the program takes every byte at once for 25 s. With `endless` it never pauses, and all the nodes are killed.
With `bare`, it is greedy and the nodes have no ballast. They must stay up, and go on by themselves once there is space.
With `refused`, strace also fails a sync of three nodes' history and of each node's log, as if the room made for it had been taken. The node must start again by itself.
It needs root, for tmpfs, and 3 GiB of memory.
"""

import math

from storage_lab import *

own_mounts()
L = DiskLab("others_fill_disks", 21900, "ballast = false" * ("bare" in sys.argv), disks={n: 512 for n in NODES})
GREEDY_SECONDS = 25 if {"greedy", "bare"} & set(sys.argv) else 1
is_over = False


def fill(n, for_seconds):
    """Writes until the disk is full, and then tries again without a pause for so long."""
    with open(L.folder / f"n{n}/data/filler", "ab", buffering=0) as filler:
        zeros, until = bytes(1 << 20), math.inf
        while time.time() < until and not is_over:
            try:
                filler.write(zeros)
            except OSError:
                until = min(until, time.time() + for_seconds)


async def keep_filling(n):
    await asyncio.to_thread(fill, n, math.inf if "endless" in sys.argv else GREEDY_SECONDS)
    while True:
        await asyncio.sleep(0.5)
        await asyncio.to_thread(fill, n, 0)


def fresh_starts(n):
    return (L.folder / f"n{n}.log").read_text().count("starting again")


async def refuse_a_sync(n, of_history=False):
    """That of the history's journal, or else whichever comes first."""
    only = [word for path in (L.folder / f"n{n}/data/history").glob("*.jnl") for word in ("-P", path) if of_history]
    before, injection = fresh_starts(n), ["-e", "trace=fdatasync", "-e", "inject=fdatasync:error=ENOSPC"]
    with subprocess.Popen(["strace", "-f", "-qq", "-o", os.devnull, "-p", str(L.running[f"n{n}"].pid), *only, *injection]) as tracer:
        await L.until(lambda: fresh_starts(n) > before or L.dead(), 30)
        tracer.terminate()


async def make_space(filling):
    global is_over
    is_over = True
    for task in filling:
        task.cancel()
    await asyncio.sleep(1)
    for n in NODES:
        (L.folder / f"n{n}/data/filler").unlink(missing_ok=True)


async def main():
    filling = []
    try:
        return await scene(filling)
    finally:
        await make_space(filling)


async def scene(filling):
    op, honest, thief = map(L.client, ["kestrel", "honest/0", "thief"])
    assert await L.up() is not None
    assert (await op.order(register=actors.registration("kestrel", 3, 200_000, 600_000, 20, 200))).answer
    assert (await op.order(authorize=dict(address=thief.address))).answer
    for sequence in range(3):
        assert (await actors.submit(op, "kestrel", sequence, [os.urandom(1 << 16)] * 8)).answer
    await asyncio.sleep(1)
    if "refused" in sys.argv:
        # A full disk's history is not synced at all, so this has to come first.
        await asyncio.gather(*(refuse_a_sync(n, of_history=True) for n in NODES if n >= 2))
        say("fresh starts for the history:", list(map(fresh_starts, NODES)))
        if L.dead():
            return [f"{L.dead()} stopped: {L.last_words(int(min(L.dead())[1]))}"]
    filling += [L.create_task(keep_filling(n)) for n in NODES]
    await L.until(lambda: max(map(L.free, NODES)) < 1 << 20, 30)
    await asyncio.sleep(GREEDY_SECONDS + 4)
    if "refused" in sys.argv:
        await asyncio.gather(*map(refuse_a_sync, NODES))
        await asyncio.sleep(3)
    say("MiB of ballast:", L.mib("ballast"), "free:", [L.free(n) for n in NODES], "exited:", L.dead())
    if L.dead():
        return [f"{L.dead()} stopped: {L.last_words(int(min(L.dead())[1]))}"]
    for n in NODES if "endless" in sys.argv else [0]:
        L.kill(n)
        L.start(n)
    if "bare" in sys.argv:
        await asyncio.sleep(5)
        await make_space(filling)
    if not (await asyncio.wait_for(op.order(authorize={}), 30)).answer:
        return ["the hot key could not be revoked"]
    L.prover(honest)

    async def are_final():
        return await next_final(op, "kestrel") == 3

    is_done = await L.until(are_final, 60)
    say("MiB of ballast:", L.mib("ballast"), "exited:", L.dead())
    say("fresh starts:", list(map(fresh_starts, NODES)))
    await make_space(filling)
    breaches = ["the open batches were not finished"] * (not is_done) + [f"{name} stopped: {L.last_words(int(name[1]))}" for name in L.dead()]
    return breaches or ["a node is not whole"] * (await L.healthy(60) is None)


L.run(main)

"""spoilt_files.py SEED 3 - [SECONDS]: one file or folder of one node is lost, cut short, zeroed, flipped or put back to an earlier day.

Each time, that node and a second have just acknowledged writes that the third lacks, and the second is then cut off.

Must hold: no read goes back in time, the node repairs itself and gives all that is kept for good, and the record passes the judge.
"""

from churn import *

L = Churn()
breaches = []


def spoil(home):
    """Harms something in a stopped node's data, and says how."""
    rng, data = L.rng, home / "data"
    path = rng.choice(sorted(data.iterdir()) + [data / name for name in ("log", "log", "history", "blobs")])
    while path.is_dir() and any(path.iterdir()) and rng.random() < 0.75:
        path = rng.choice(sorted(path.iterdir()))
    name, old = path.relative_to(data), home / "old" / path.relative_to(data)
    harm = rng.choice(["lost", *["old"] * 2 * old.exists(), *["empty", "cut", "zeroed", "tail zeroed", "flipped"] * path.is_file()])
    if harm in ("lost", "old"):
        subprocess.run(["rm", "-r", path], check=True)
        if harm == "old":
            subprocess.run(["cp", "-a", "--sparse=always", old, path], check=True)
        return f"{name} is {harm}"
    used = path.read_bytes().rstrip(b"\0")
    at = rng.choice([rng.randrange(len(used) or 1), max(0, len(used) - rng.randint(1, 3000))])
    with open(path, "r+b") as file:
        file.seek(at)
        if harm in ("empty", "cut"):
            file.truncate(at * (harm == "cut"))
        elif used:
            file.write(bytes([used[at] ^ 1 << rng.randrange(8)]) if harm == "flipped" else bytes(min(len(used) - at, 512 if harm == "zeroed" else 2**40)))
    return f"{name} is {harm} at {at} of {len(used)}"


async def step():
    victim, second, third = L.rng.sample(L.present, 3)
    payer = L.clients["inspector"]
    await L.back_up(victim)
    await asyncio.sleep(L.rng.uniform(0, 2))
    L.crash(third)
    assert await L.pay(payer, [victim, second], LIMIT)
    L.crash(victim)
    L.signal(second, signal.SIGSTOP)
    harm = spoil(L.folder / f"n{victim}")
    if L.rng.random() < 0.3:
        L.reboot(victim)
    L.start(victim)
    L.start(third)
    await asyncio.sleep(3)
    L.signal(second, signal.SIGCONT)
    await asyncio.sleep(0.5)
    if L.dead() or await L.healthy(LIMIT // 2, L.present) is None:
        breaches.append(f"{harm}: the node does not recover: {L.log(victim).strip()[-250:]!r}")
    else:
        await actors.auditor(payer, victim, [], trees=False)
        if missing := next(call for call in reversed(L.history) if call.op == "audit").answer["missing"]:
            breaches.append(f"{harm}: the node does not give {missing[0]}")
    say(f"n{victim}: {harm}", *(line for line in breaches[-1:] if line.startswith(harm)))
    L.kill(victim)  # Damage that has not been found counts as a failure, so the next round needs a new disk.
    L.shell(victim, "find data -mindepth 1 -delete")
    L.start(victim)
    await L.recover()


async def run():
    return await main(L, step) + breaches


L.run(run)

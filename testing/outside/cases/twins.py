"""Six equal commands run at once, for each kind of command that changes something. One coordinator of three is killed meanwhile.

Must hold: as many have applied as exit with 0, and none that exits with 3 has. Submissions of one file may report
one batch (docs/guides/operator.md), so there each batch that is named must be admitted, and no other. No key is overwritten.
A registration applies once, and none of its twins is refused (promise 140).
"""

from council import *

L, TWINS = Council("twins", 18200, 3), 6


async def main():
    reader, user, broken = L.client("reader"), L.wallet("default"), []
    assert await L.up(unbonding_delay=1000) is not None
    L.put("batch", "a\n")

    async def twins(count, *words, offline=False):
        def run():
            done = subprocess.run([STOCK, *map(str, words), *["--rpc-url", L.urls()] * (not offline)], cwd=L.folder, env=L.env(), capture_output=True, text=True)
            return done.returncode, done.stdout + done.stderr

        before, victim = await count(), await L.healthy()
        commands = asyncio.gather(*(asyncio.to_thread(run) for _ in range(TWINS)))
        if not offline:
            await asyncio.sleep(reader.rng.uniform(0.3, 1.5))
            L.kill(victim)
            L.start(victim)
        ends = await commands
        statuses, applied = [status for status, _ in ends], await count() - before
        say(*words, "->", statuses, "and", applied, "applied", {said[-160:] for status, said in ends if status})
        done = len({re.search(r"heron/\d+", said)[0] for status, said in ends if status == 0}) if words[0] == "batch" else statuses.count(0)
        if not (applied == 1 and set(statuses) <= {0, 5} if words[1] == "register" else done <= applied <= done + statuses.count(5)):
            broken.append(f"`{' '.join(map(str, words))}` exited with {statuses}, and applied {applied} times")

    def reading(op, query, field, unit=1):
        async def count():
            return getattr((await reader.call(op, query)).answer, field, 0) // unit

        return count

    def files(pattern):
        async def count():
            return len(list(L.folder.glob(pattern)))

        return count

    account, rollup = pb.AccountQuery(address=user), pb.RollupQuery(name="heron")
    await twins(reading("GetAccount", account, "next_nonce"), "rollup", "register", "heron", "--system", "stand-in", "--depth", 0)
    await twins(reading("GetAccount", account, "stake", 10**6), "stake", "deposit", 10**6)
    await twins(reading("GetAccount", account, "unbonding", 10**5), "stake", "unbond", 10**5)
    await twins(reading("GetAccount", account, "next_nonce"), "stake", "unbond")
    await asyncio.sleep(2)
    await twins(reading("GetAccount", account, "next_nonce"), "stake", "withdraw")
    await twins(reading("GetAccount", pb.AccountQuery(address=bytes([7] * 20)), "balance", 3 * 10**8), "wallet", "transfer", f"0x{'07' * 20}", 3 * 10**8)
    await twins(reading("GetRollup", rollup, "next_sequence"), "batch", "submit", "batch")
    await twins(reading("GetRollup", rollup, "next_sequence"), "batch", "submit", "batch", "--sealed-at", "2020-01-01T00:00:00Z")
    await twins(files("wallets/keystores/twin"), "wallet", "new", "twin", offline=True)
    await twins(files("twin/key.json"), "coordinator", "init", "twin", "--host", "127.0.0.1", offline=True)
    return broken


L.run(main)

"""programs.py [SEED] [ROUNDS]: a rollup on the mock zkVM changes its program for each batch, and sends false plans too.

After each change, while two batches are open, two coordinators and their workers lose their disks.

Must hold (promises 92, 93, 96 and 103): only the owner changes the program, and only for batches to come. Each final proof verifies under
its own program and no other. A false batch gets an objection with a reason, and is never final. Nobody is slashed. Fees follow the declaration.
"""

from council import *

SEED, ROUNDS = map(int, [*sys.argv[1:], *[1, 6][len(sys.argv) - 1 :]])
del sys.argv[1:]  # Council would take the first for a port.
L, rng = Council("programs", 18900, 5), random.Random(SEED)
L.workers, L.extra = 1, {"COPPICE_BACKEND": f"example-vm={STOCK} backend example --vm"}


def prepare(n, program, state, lie=None):
    """Runs a new batch as its operator would, writes its files, and gives its true end."""
    transactions, leaves, count = [rng.randbytes(20).hex().encode() for _ in range(30)], [], rng.choice([1, 3, 5, 8, 13])
    (L.folder / f"{n}.txt").write_bytes(b"\n".join(transactions))
    for i in range(count):
        (L.folder / f"{n}-{i}.bin").write_bytes(witness := rng.randbytes(rng.choice([10, 9000, 500_000])))
        for word in program.split():
            state = tagged(b"example-vm state", state + blob(witness if word == "witness" else pack(share(transactions, i, count))).digest)
        leaves.append(dict(after=f"0x{state.hex()}", budget=10_000, witness=f"{n}-{i}.bin"))
    rng.choice(leaves).update(lie or {})
    L.put(f"{n}.json", json.dumps(dict(leaves=leaves)))
    return state, count


async def tool(*words):
    return await asyncio.to_thread(L.tool, *words)


async def insist(*words):
    assert (said := await tool(*words)).startswith("rc=0"), (words, said)


async def main():
    reader, broken, starts, counts = L.client("reader"), [], [bytes(32)], []
    for name in "default", "daemon0", "daemon1", "stranger":
        L.wallet(name)
    assert await L.up(make_good=0) is not None
    programs = [" ".join(rng.choices(["transactions", "witness"], k=n + 2)) + " " * rng.choice([0, 2_000_000]) for n in range(ROUNDS)]
    for n, program in enumerate(programs):
        L.put(f"{n}.elf", program)

    async def submit(n, lie=None):
        end, count = prepare(n, programs[min(n, len(counts) - bool(lie))], starts[n], lie)
        await insist("batch", "submit", "--plan", f"{n}.json", "--sequence", n, f"{n}.txt")
        return end, count

    async def await_batch(n, test):
        end = time.time() + 90
        while not test(status := (await reader.call("GetBatch", pb.BatchId(rollup="heron", sequence=n))).answer) and time.time() < end:
            await asyncio.sleep(0.2)
        return status

    await insist("rollup", "register", "heron", "--system", "example-vm", "--program", "0.elf")
    for n in range(ROUNDS):
        if n:
            for flags in ("--account", "stranger"), ("--from", n - 1):
                if (await tool("rollup", "set-terms", "heron", "--program", f"{n}.elf", *flags)).startswith("rc=0"):
                    broken.append(f"the program was changed with {flags}")
            await insist("rollup", "set-terms", "heron", "--program", f"{n}.elf")
        end, count = await submit(n)
        starts.append(end), counts.append(count)
        if n % 2 == 0:
            continue
        L.reboot(*(lost := rng.sample(L.nodes, 2)))
        L.end(L.workers_of(*lost))
        await submit(n + 1, rng.choice([dict(budget=1), dict(after=f"0x{rng.randbytes(32).hex()}")]))
        for name in "daemon0", "daemon1":
            L.spawn(name, STOCK, "prover", "run", "--account", name, "--stake", 10**7, "--slots", 2, "--rpc-url", L.urls())
        if not (await await_batch(n, lambda it: it.record.HasField("finality"))).record.HasField("finality"):
            return [f"batch {n} is not final"]
        status = await await_batch(n + 1, lambda it: it.record.HasField("failing"))
        say(f"without {lost}, batch {n} is final, and {status.objection.provers} provers say of the false one: {status.objection.reason}")
        if not status.objection.reason or not status.record.HasField("failing"):
            broken.append(f"the false batch {n + 1} has no objection, or is not shown as failing")
        await insist("batch", "abandon", f"heron/{n + 1}")
        for daemon in map(L.running.pop, ["daemon0", "daemon1"]):
            daemon.terminate(), daemon.wait()
        for m in lost:
            await L.copy(None, f"n{m}/data"), await L.copy(None, f"n{m}w0/data")
            L.start(m), L.start_worker(f"n{m}w0")
        if await L.healthy() is None:
            return [f"{lost} did not recover"]

    declaration = (await reader.call("GetRollup", pb.RollupQuery(name="heron"))).answer.declaration
    for n, count in enumerate(counts):
        await insist("batch", "proof", f"heron/{n}", "--out", "proof")
        batch = (await await_batch(n, bool)).record
        for m in n, (n + 1) % ROUNDS:
            words = ["batch", "verify", f"heron/{n}@{batch.admission.batch.epoch}", "--proof", "proof", "--transactions", f"{n}.txt", "--leaves", count]
            words += ["--start", f"0x{starts[n].hex()}", "--genesis", "n0/genesis.toml", "--system", "example-vm", "--program", f"{m}.elf"]
            done = subprocess.run([STOCK, *map(str, words)], cwd=L.folder, env=L.env(), capture_output=True)
            if done.returncode != (m != n):
                broken.append(f"batch {n} under program {m} gets the status {done.returncode}: {done.stderr}")
        size = batch.data.size + sum((L.folder / f"{n}-{i}.bin").stat().st_size for i in range(count))
        jobs = 2 * count - 1
        fee = 10_000 * (size + jobs * max(declaration.proof_bytes, 1024)) // 2**20 + 10_000 * jobs * 16 * declaration.check_micros // 10**6
        if (batch.admission.handling_fee, batch.admission.end) != (fee, starts[n + 1]):
            broken.append(f"batch {n} has the wrong end, or burnt {batch.admission.handling_fee} and not {fee}")
    return broken + ["somebody was slashed"] * bool((await reader.call("ListSlashes", pb.RecentQuery(limit=5))).answer.slashes)


L.run(main)

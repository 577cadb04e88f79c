"""changes.py: a network changes in every way at once, under the brief's load, through the command line alone.

Three rollups each seal 40,000 transactions into 256 leaves every 30 s. A farm of six daemons has 600 slots, and a leaf costs it
about 30 ms of CPU in place of 10 s. Meanwhile the price doubles, a proof system is added, the leader is killed, the farm rotates its
hot key, a rollup moves to the new system, and another changes its owner.

Must hold (promises 46, 132, 134, 137 and 138): no batch is late, every proof verifies, nobody is slashed, every amount follows
from the price of its time, and audits pass throughout.
"""

from council import *

L = Council("changes", 19900, 5)
ROLLUPS, EVERY_S, MACHINES = ["kestrel", "mossgate", "tern"], 30, range(6)
BACKEND = ["--backend", f"example={STOCK} backend example"]
WORK_MS = {"stand-in": (10_000, 4_000), "example": (200, 200)}
owners, checkers, proved, times, sealed = {name: name for name in ROLLUPS}, [], [], collections.defaultdict(list), asyncio.Event()


async def coppice(*words, may_fail=None):
    """The last object that the command prints, or nothing if it is refused with the code `may_fail`."""
    began = time.time()
    process = await asyncio.create_subprocess_exec(STOCK, *map(str, words), "--json", "--rpc-url", L.urls(), cwd=L.folder, env=L.env(), stdout=-1, stderr=-1)
    out, err = await process.communicate()
    if may_fail and may_fail.encode() in out + err:
        return None
    assert process.returncode == 0, (words, out, err)
    times[" ".join([*words[:2], *{"--wait"} & set(words)])].append(time.time() - began)
    return json.loads(out.splitlines()[-1])


async def prove(name, sequence):
    (L.folder / (file := f"{name}-{sequence}.txt")).write_text("".join(f"{name} {sequence} {n}\n" for n in range(40_000)))
    words = ["batch", "submit", file, "--rollup", name, "--sequence", sequence, "--wait"]
    while not (result := await coppice(*words, "--account", owners[name], *checkers, may_fail="not_your_rollup")):
        await asyncio.sleep(0.2)
    return result


async def seal_batches():
    for sequence in itertools.count():
        for name in ROLLUPS:
            proved.append(L.create_task(prove(name, sequence)))
            await asyncio.sleep(1)
            sealed.set(), sealed.clear()
            await asyncio.sleep(EVERY_S / len(ROLLUPS) - 1)


def start_machine(n, key, *flags):
    L.spawn(f"m{n}", STOCK, "prover", "run", "--account", key, "--owner", "farm", "--machine", f"m{n}", "--slots", 100, "--rpc-url", L.urls(), *flags)


async def amend(*words, wait=False):
    for n in range(3):
        await coppice("rules", *words, "--keystore", f"n{n}/key.json", *["--wait"] * (wait and n == 2))


async def kill_the_leader():
    leader = await L.healthy()
    await sealed.wait()
    L.kill(leader)
    await asyncio.sleep(12)
    L.start(leader, *BACKEND)


async def rotate_keys():
    await coppice("wallet", "authorize", "--add", "next", "--account", "farm")
    for n in MACHINES:
        if n % 2 == 0:
            await sealed.wait()
        (daemon := L.running.pop(f"m{n}")).terminate()
        await asyncio.to_thread(daemon.wait)
        start_machine(n, "next", "--stand-in", *BACKEND)
    await coppice("wallet", "authorize", "--revoke", "hot", "--account", "farm")


async def change_everything():
    for n in L.nodes:
        await asyncio.to_thread(L.stop, n)
        L.start(n, *BACKEND)
        assert await L.healthy() is not None
    await amend("set", "price=2000")
    await amend("add", *BACKEND, wait=True)
    checkers.extend(BACKEND)
    say("the price has doubled, and the system is added:", await coppice("audit"))
    await asyncio.gather(kill_the_leader(), rotate_keys())
    say("the leader was killed, and the key is rotated:", await coppice("audit"))
    await coppice("rollup", "offer", "mossgate", "heir", "--account", "mossgate")
    for _ in ROLLUPS:  # Each of these two comes while its own rollup has an open batch.
        await sealed.wait()
        match ROLLUPS[(len(proved) - 1) % len(ROLLUPS)]:
            case "mossgate":
                await coppice("rollup", "accept", "mossgate", "--account", "heir")
                owners["mossgate"] = "heir"
            case "tern":
                await coppice("rollup", "set-terms", "tern", "--system", "example", "--window", "5m", "--backlog-limit", 20, "--account", "tern")
    await asyncio.sleep(EVERY_S + 5)


def unexplained(batches, ledger, doubled_at):
    """Each batch whose fee, rewards or refund do not follow from its proof system and the price at its admission."""
    for batch in batches:
        name = "{rollup}/{sequence}".format(**batch["admission"]["batch"])
        def is_its(pot): return f"{pot.escrow.rollup}/{pot.escrow.sequence}" == name
        [fee], paid = [it for it in ledger if is_its(it.to)], [it for it in ledger if is_its(getattr(it, "from"))]
        leaf, merge = (work * (2 if fee.serial >= doubled_at else 1) for work in WORK_MS[batch["system"]])
        (*rewards, refund), deposit = paid, 511 * 40_000 * (batch["system"] == "example")
        def is_due(it): return it.amount in (base := merge if it.reason.reward.job.position.level else leaf, base * 3 // 2)
        if not (fee.amount == (256 * leaf + 255 * merge) * 3 // 2 + deposit and len(rewards) == 511 and all(map(is_due, rewards))
                and sum(it.amount for it in paid) == fee.amount and refund.to == getattr(fee, "from")):
            yield f"{name} paid a fee of {fee.amount}, and then {collections.Counter(it.amount for it in paid)}"


async def main():
    reader, heir = L.client("reader"), L.wallet("heir")
    for name in *ROLLUPS, "farm", "hot", "next":
        L.wallet(name)
    assert await L.up(unbonding_delay=10_000, make_good=0, hashes_per_second=25_000) is not None
    await coppice("stake", "deposit", 600_000_000, "--account", "farm")
    await coppice("wallet", "authorize", "hot", "--account", "farm")
    for n in MACHINES:
        start_machine(n, "hot")
    for name in ROLLUPS:
        await coppice("rollup", "register", name, "--system", "stand-in", "--leaf-work", "10s", "--merge-work", "4s", "--account", name)
    load = L.create_task(seal_batches())
    await change_everything()
    load.cancel()
    batches = [{**it, "system": "example" if "--system example" in it["verify"] else "stand-in"} for it in await asyncio.gather(*proved)]

    resumed, full = await coppice("audit"), await coppice("audit", "--full")
    ledger = []
    while page := (await reader.call("GetLedger", pb.LedgerQuery(**{"from": len(ledger)}))).answer.entries:
        ledger += page
    doubled_at = int(re.search(r'"first_entry": ?"?(\d+)', L.get(0, "/v1/rules"))[1])
    fees = [it for it in ledger if kind(it.reason) == "fee"]
    say(f"{len(batches)} batches; the slowest took {max(it['finality']['at'] - it['sealed_at'] for it in batches)} ms;", full)
    for command, seconds in times.items():
        say(f"{command}: {min(seconds):.2f} to {max(seconds):.2f} s")
    musts = {
        "a batch was late": not any(it["late"] for it in batches),
        "a proof was not verified": all(it["checked"] for it in batches),
        "an honest prover was slashed": full["slashes"] == 0,
        "the resumed audit differs from the full one": resumed["resumed_at"] > 0 and {**resumed, "resumed_at": 0} == full,
        "one of the prices was never paid": fees[0].serial < doubled_at <= fees[-1].serial,
        "the new system was not used": any(it["system"] == "example" for it in batches),
        "the new owner paid for no batch": any(getattr(it, "from").balance == heir for it in fees),
        f"processes have died: {L.dead()}": not L.dead(),
    }
    return [flaw for flaw, holds in musts.items() if not holds] + list(unexplained(batches, ledger, doubled_at))


L.run(main)

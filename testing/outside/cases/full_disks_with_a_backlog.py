"""full_disks_with_a_backlog.py [SYSTEM DEPTH PROOF_BYTES BATCHES [WORKERS]] [--ext4] [--leader] [--once] [--restart] [control]: a backlog is accepted, and then another program fills every disk.

Three coordinators, default rules, each on its own tmpfs of 900 MiB. The program writes until the disk is full, and tries again twice a second, as a logger would.
Must hold: the open batches finish, the nodes stay up, and their proofs can be read. With --once the program does not try again. With control there is none.
With --ext4 each disk is ext4 of 5 GiB, as the runbook asks. With --leader only the leader's disk is filled, and that holds. With no arguments it takes 8 minutes, and with `recursive-stand-in 0 1000000 120` three.
"""
import sys

FLAGS, WORDS = [it for it in sys.argv[1:] if it[0] == "-" or it == "control"], [it for it in sys.argv[1:] if it[0] != "-" and it != "control"]
SYSTEM, (DEPTH, PROOF, BATCHES, WORKERS) = (WORDS or ["stand-in"])[0], map(int, (WORDS[1:] or [8, 0, 160]) + [0] * (len(WORDS) < 5))
del sys.argv[1:]
from desk import Desk, Empty, actors, asyncio, itertools, os, pb, say, shutil, subprocess, time


class Disks(Desk):
    def drop_ballast(self, config):
        if not os.path.ismount((home := (self.folder / config).parent) / "data"):
            steps = f"mkdir -p data && mv data old && mkdir data && mount -t tmpfs -o size={450 if WORKERS else 900}m x data && cp -a old/. data"
            if "--ext4" in FLAGS:
                steps = "mv data old && mkdir data img && mount -t tmpfs x img && truncate -s 5G img/i && mkfs.ext4 -q -m0 img/i && mount -o loop img/i data && rmdir data/lost+found && cp -a old/. data"
            subprocess.run(steps, shell=True, cwd=home, check=True)


L = Disks(workers=WORKERS)
HOMES = [*(f"n{n}" for n in L.present), *L.workers_of(*L.present)]
FILLED = list(HOMES)


def fill():
    for home in FILLED:
        with open(L.folder / home / "data/filler", "ab", buffering=0) as filler:
            try:
                if "--ext4" in FLAGS and (most := shutil.disk_usage(filler.name).free - (8 << 20)) > 0:
                    os.posix_fallocate(filler.fileno(), os.fstat(filler.fileno()).st_size, most)
                while True: filler.write(bytes(1 << 20))
            except OSError: pass


async def keep_filling():
    while "--once" not in FLAGS:
        await asyncio.sleep(0.5)
        await asyncio.to_thread(fill)


async def main():
    operators = {name: L.client(name, 10**13) for name in ("kestrel", "mossgate", "tern", "heron")}
    L.wallets("farm")
    await L.up()
    await L.must("stake", "deposit", 10**10, "--account", "farm")
    count = dict.fromkeys(operators, 0)
    for name, me in operators.items():
        actors.SYSTEMS[name] = SYSTEM
        assert (await me.order(register=actors.registration(name, DEPTH, PROOF, 3_600_000, 40, 200))).answer
    for _ in range(BATCHES // 4):
        for name, me in operators.items():
            count[name] += bool((await actors.submit(me, name, count[name], [b"x"] * 2**DEPTH)).answer)
    await asyncio.sleep(8)
    say("accepted", count, "under the leader", leader := await L.healthy())
    reader = (leader + 1) % 3
    if "--leader" in FLAGS: FILLED[:] = [f"n{leader}"]
    if "control" not in FLAGS:
        await asyncio.to_thread(fill)
        filling = L.create_task(keep_filling())
    began = moved = time.time()
    for i in range(2): L.daemon(f"m{i}", "--machine", f"m{i}", "--slots", 48, "--stand-in", account="farm", stake=0)
    left = None
    while left != 0 and time.time() < moved + 60 and not L.dead():
        await asyncio.sleep(10)
        market = (await operators["tern"].once(reader, "GetMarket", Empty(), patience=5)).answer
        if market and (now := market.headroom.open_batches) != left: left, moved = now, time.time()
        proofs = [(await operators["tern"].once(n, "GetFinalProof", pb.BatchId(rollup="tern"), patience=3)) for n in L.present]
        say(market and " ".join(str(market.headroom).split()), "| first proof:", [bool(it.answer) or it.refusal for it in proofs], "| spares:", [len(os.listdir(L.folder / it / "data/ballast")) for it in HOMES],
            "| MiB:", [int(open(f"/proc/{L.running[f'n{n}'].pid}/statm").read().split()[1]) >> 8 for n in L.present], L.repairing())
        L.history.clear()
    if not left:
        await asyncio.sleep(20)
        proofs = [await operators["tern"].once(n, "GetFinalProof", pb.BatchId(rollup="tern"), patience=10) for n in L.present]
    broken = [f"{name} exited: {L.text(name)[-300:]}" for name in L.dead()]
    if left: broken.append(f"{left} of {sum(count.values())} open batches stood still for 60 s, from {moved - began:.0f} s after the disks filled")
    if not broken and sum(not it.answer for it in proofs) > 1: broken.append(f"{time.time() - began:.0f} s after the disks filled, all batches are final, and {sum(not it.answer for it in proofs)} of 3 nodes do not serve the first one's proof")
    if broken:
        say("status:", await L.attempt("status", limit=40), "| /readyz:", L.get(0, "/readyz"))
        say("the ledger:", await L.attempt("ledger", "list", limit=20))
        say("a revocation:", await L.attempt("wallet", "authorize", "--revoke", "--account", "farm", limit=30))
    if "--restart" in FLAGS:
        await asyncio.sleep(75)
        L.kill(*L.present)
        for n in L.present: L.start(n)
        say("after a restart the leader is", await L.healthy(40), [L.status(n).get("ready") for n in L.present], L.dead())
    if "control" not in FLAGS:
        filling.cancel()
        await asyncio.sleep(1)
        for home in FILLED: (L.folder / home / "data/filler").unlink()
    freed = time.time()
    is_over = await L.until(300, lambda: L.read("market").get("headroom", {}).get("open_batches") == "0") and await L.healthy(120) is not None
    say(f"with space, all is {'' if is_over else 'NOT '}final and whole after {time.time() - freed:.0f} s; slashes:", len(L.slashes()), "audit:", await L.attempt("audit"))
    for name, me in operators.items():
        for sequence, n in itertools.product(range(count[name] * is_over), L.present):
            if not (await me.once(n, "GetFinalProof", pb.BatchId(rollup=name, sequence=sequence), patience=10)).answer:
                broken.append(f"node {n} does not serve {name}/{sequence}")
    broken += ["the network did not recover once there was space"] * (not is_over)
    return broken


L.run(main)

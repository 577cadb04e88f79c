"""backend_storm.py [SEED] [SECONDS]: the backends of coordinators and of stock daemons break and mend, under load, while nodes crash.

Any number of checkers crash, hang, are killed or are frozen. Two at most give false verdicts. Some provers deliver only junk.

Must hold (docs/backends.md): no junk is accepted, and no daemon is called a forger; everybody goes back to work without help;
every batch becomes final, with a proof that passes; the audit passes; no backend outlives the program that started it.
"""

import contextlib, random
from lab import *

SEED, SECONDS = [*sys.argv[1:], *["1", "90"][len(sys.argv) - 1 :]]
RNG, DAEMONS = random.Random(SEED), ["d0", "d1", "d2"]
OUTAGES, LIES = ["impostor", "chatty", "crashes-checking", "hangs-checking", "panics"], ["credulous", "fickle"]
FAILURES = ["crashes-proving", "out-of-memory", "never-finishes", "fails-merging", "garbles", "ignores-cancel", "feigns-cancel", *OUTAGES]


def backend(name):
    return "--backend", f"example={STOCK} backend example --flaw-file {name}.flaw"


class Storm(Lab):
    def cli(self, *words):
        return super().cli(*words, *backend("sound") * (words[:2] == ("genesis", "new")))

    def start(self, n):
        super().start(n, *backend(f"n{n}"))

    def daemon(self, name):
        self.spawn(name, STOCK, "prover", "run", "--account", name, "--stake", 10**7, "--slots", 3, "--rpc-url", self.urls(), *backend(name))

    def backends(self, name):
        """The ids of the processes that run with this flaw file, other than the program that starts them."""
        found = []
        for process in pathlib.Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                if (process / "cmdline").read_bytes().split(b"\0")[1:-1] == [b"backend", b"example", b"--flaw-file", f"{name}.flaw".encode()]:
                    found.append(int(process.name))
        return found

    def signal_backends(self, name, number):
        for process in self.backends(name):
            with contextlib.suppress(OSError):
                os.kill(process, number)

    async def command(self, *words):
        return await asyncio.to_thread(self.tool, *words, timeout=240)


L = Storm("backends", 19800)


async def main():
    forgers, reader, names = [L.client(f"forger/{i}") for i in range(12)], L.client("reader"), [f"n{n}" for n in NODES] + DAEMONS
    daemons, _ = [L.wallet(name) for name in DAEMONS], L.wallet("default")
    for name in *names, "sound":
        L.put(f"{name}.flaw", "")
    assert await L.up(make_good=0) is not None
    assert (await L.command("rollup", "register", "kestrel", "--system", "example", "--depth", 2, "--window", "10m")).startswith("rc=0")
    for name in DAEMONS:
        L.daemon(name)
    until, broken, sent = time.time() + int(SECONDS), [], 0

    async def forge(forger):
        await asyncio.sleep(RNG.uniform(0, int(SECONDS)))
        await forger.order(stake=10**9)
        while time.time() < until:
            await forger.call("Send", forger.sign(announce=dict(serial=int(time.time() * 1000), slots=1, systems=["example"])))
            for offer in (await forger.call("GetProver", pb.AccountQuery(address=forger.address))).answer.assignments:
                await forger.call("Send", forger.sign(claim=dict(lease=offer.lease)))
                junk = os.urandom(SEAL)
                call = await forger.once(forger.anywhere(), "Deliver", forger.sign(deliver=dict(lease=offer.lease, proof=blob(junk))), junk, 5)
                say("junk:", call.answer and kind(call.answer.delivered), call.refusal)
            await asyncio.sleep(0.3)

    async def submit():
        nonlocal sent
        while time.time() < until:
            L.put(f"batch{sent}", "".join(f"{RNG.random()}\n" for _ in range(9)))
            said = await L.command("batch", "submit", f"batch{sent}", "--sequence", sent, "--timeout", "5s")
            if not said.startswith(("rc=0", "rc=5")):
                broken.append(f"a sound batch was turned down: {said}")
            sent += said.startswith("rc=0")
            await asyncio.sleep(1)

    load = [L.create_task(each) for each in [submit(), *map(forge, forgers)]]
    while time.time() < until:
        await asyncio.sleep(RNG.uniform(2, 8))
        liars = RNG.sample(names[:5], RNG.choice([0, 0, 2]))
        plan = {name: RNG.choice(LIES) for name in liars}
        for name in set(RNG.sample(names, RNG.randint(1, 6))) - set(liars):
            plan[name] = RNG.choice(["SIGKILL", "SIGSTOP", "restart", RNG.choice(FAILURES if name in DAEMONS else OUTAGES)])
        say(plan)
        for name, harm in sorted(plan.items()):
            if harm == "restart":
                L.end([name])
                L.daemon(name) if name in DAEMONS else L.start(int(name[1]))
            elif harm.startswith("SIG"):
                L.signal_backends(name, getattr(signal, harm))
            else:
                L.put(f"{name}.flaw", harm)
        await asyncio.sleep(RNG.choice([1, 4, 12]))
        for name in plan:
            L.put(f"{name}.flaw", "")
        if L.dead():
            return [f"{name} exited: {(L.folder / f'{name}.log').read_text()[-300:]}" for name in L.dead()]
    await asyncio.wait(load)
    for task in load:
        task.result()
    healed = time.time()
    while (rollup := (await reader.call("GetRollup", pb.RollupQuery(name="kestrel"))).answer).next_final < rollup.next_sequence:
        if time.time() > healed + 180:
            return [f"batch {rollup.next_final} is not final, three minutes after the last fault"]
        await asyncio.sleep(1)
    say(f"{rollup.next_final} batches final after {time.time() - healed:.0f} s")
    for n in range(0, sent, 4):
        said = await L.command("batch", "submit", f"batch{n}", "--sequence", n, "--wait", *backend("sound"))
        broken += [said] * (not said.startswith("rc=0"))
    if not (said := await L.command("audit", *backend("sound"))).startswith("rc=0"):
        broken.append(said)
    for forger in forgers:
        entries = (await reader.call("ListEntries", pb.RecentQuery(account=forger.address))).answer.entries
        broken += ["junk was rewarded" for entry in entries if kind(entry.reason) == "reward"]
    for slash in (await reader.call("ListSlashes", pb.RecentQuery())).answer.slashes:
        say("slashed:", DAEMONS[daemons.index(slash.prover)] if slash.prover in daemons else "forger", kind(slash.evidence), lease_key(slash.lease))
        broken += ["a daemon was called a forger"] * (slash.prover in daemons and kind(slash.evidence) == "forgery")
    if not (said := await L.command("status", "--wait", "--timeout", "60s")).startswith("rc=0"):
        broken.append(said)
    for name in names:
        L.signal_backends(name, signal.SIGCONT)
    L.end(L.running)
    await asyncio.sleep(3)
    return broken + [f"a backend of {name} outlived it" for name in names if L.backends(name)]


L.run(main)

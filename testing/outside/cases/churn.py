"""churn.py SEED [FOUNDERS] [OLD_DISKS or -] [SECONDS]: the members change again and again, under load, while nodes fail.

The network grows and shrinks between three members and seven. Release 0.3.0 founds a smaller one, so that it may grow. Each change meets a storm of crashes, stops, reboots, pauses and cuts,
and as many wiped, old or full disks as the guarantees allow for. Some changes are cancelled.

Must hold: every change completes once the faults end, each leaver exits with 0, every member recovers by itself, and the
record of the clients passes the judge. It needs root, for tmpfs.
"""

import concurrent.futures, contextlib, functools, random
from council import *
import judge, record

SEED, SIZE, OLD_DISKS, SECONDS = [*sys.argv[1:], *["1", "3", "-", "120"][len(sys.argv) - 1 :]]
del sys.argv[1:]  # Council would take the first for a port.
KEYS, DISK_MIB, LIMIT = 24, 256, 60  # LIMIT is in seconds.
JUDGED = [check for check in judge.CHECKS if check not in (judge.faults, judge.recoveries, judge.command_line)]
for name in set(actors.ROLLUPS) - {"tern", "lark", "wren", "heron"}:
    del actors.ROLLUPS[name]
actors.ROLLUPS["heron"] = (1, 20_000, 99_000, 60, 200, 3, 1, [1, 900])


class Broken(Exception):
    pass


class Churn(Council):
    most = 7  # Members.

    def __init__(self):
        super().__init__("churn", 12000, int(SIZE), KEYS - int(SIZE), links=True)
        self.rng, self.present, self.spares = random.Random(SEED), list(self.founders), list(self.nodes[int(SIZE) :])
        self.known = list(self.present)  # Those that the clients call: members, newcomers and leavers.
        self.eras, self.binary = [], STOCK if int(SIZE) > 2 else third_release()
        self.doubts = ["may have grown"]  # Those that an operator may have to settle.

    def urls(self):
        return ",".join(f"https://{self.addresses[n]}@127.0.0.1:{self.ports[n]}" for n in self.present)

    def client(self, name):
        client = super().client(name)
        client.nodes, client.home = self.known, 0
        client.some = lambda count: client.rng.choices(self.known, k=count)
        return client

    def start(self, n):
        if not (data := self.folder / f"n{n}/data").is_mount():
            steps = f"mkdir -p data && mv data first && mkdir data && mount -t tmpfs -o size={DISK_MIB}m x data && cp -a first/. data"
            subprocess.run(steps, shell=True, cwd=data.parent, check=True)
        super().start(n)

    def shell(self, n, steps):
        subprocess.run(steps, shell=True, cwd=self.folder / f"n{n}", check=True)

    def members(self, n):
        with contextlib.suppress(ValueError):
            return json.loads(self.get(n, "/v1/membership?local=true"))
        return {}

    def alive(self, n):
        return f"n{n}" in self.running and self.running[f"n{n}"].poll() is None

    def crash(self, n):
        """Kills a node, which must not have failed by itself, unless it has no space left."""
        status = self.dead().get(f"n{n}")
        if status and status != -signal.SIGTERM and not (self.folder / f"n{n}/data/filler").exists():
            raise Broken(f"n{n} exited with {status}: {self.log(n).strip()[-300:]}")
        self.kill(n)

    async def ask_to_stop(self, n):
        self.signal(n, signal.SIGTERM)
        if not await self.until(LIMIT // 2, lambda: not self.alive(n)):
            raise Broken(f"n{n} did not stop when it was asked to: {self.log(n).strip()[-300:]}")

    def harm_disk(self, n):
        """Gives a function that ends the harm, if it needs one."""
        harm = self.rng.choice(["wipe", "old", "old", "short", "short", "full"])
        say(f"  n{n}: {harm} disk")
        if harm in ("short", "full"):
            free = shutil.disk_usage(self.folder / f"n{n}/data").free
            left = self.rng.choice([4, 12, 24, 48]) << 20 if harm == "short" else 0
            self.shell(n, f"fallocate -l {max(1, free - left)} data/filler || true")
            return lambda: self.free_disk(n)
        self.crash(n)
        self.shell(n, "find data -mindepth 1 -delete" + (harm == "old") * " && if [ -d old ]; then cp -a --sparse=always old/. data; fi")
        if self.rng.random() < 0.5:
            self.reboot(n)
        self.start(n)

    def free_disk(self, n):
        self.shell(n, "rm -f data/filler")
        time.sleep(0.5)  # It may be stopping.
        if not self.alive(n):
            self.kill(n)
            self.start(n)

    async def back_up(self, n):
        self.signal(n, signal.SIGSTOP)
        await asyncio.sleep(0.05)
        await self.copy(f"n{n}/data", f"n{n}/old")
        self.signal(n, signal.SIGCONT)

    async def storm(self, nodes, seconds):
        rng, end, cures = self.rng, time.time() + seconds, {}
        while time.time() < end:
            harm = rng.choice(["kill", "stop", "power", "pause", "cut"])
            victims = [n for n in rng.sample(nodes, rng.choice([1, 1, 1, min(2, len(nodes)), len(nodes)])) if n not in cures]
            if harm == "cut":
                self.isolate(victims)
                cures["links"] = self.cut
            if harm == "stop":
                await asyncio.gather(*map(self.ask_to_stop, victims))
            for n in victims if harm != "cut" else []:
                self.signal(n, signal.SIGSTOP) if harm == "pause" else self.crash(n)
                if harm == "power":
                    self.reboot(n)
                cures[n] = functools.partial(self.signal, n, signal.SIGCONT) if harm == "pause" else functools.partial(self.start, n)
            say(f"  {harm} {victims}")
            await asyncio.sleep(rng.expovariate(1))
            for victim in [victim for victim in cures if rng.random() < 0.6]:
                cures.pop(victim)()
                say(f"  back: {victim}")
            await asyncio.sleep(rng.choice([0, 0, 1, 2]))
        for cure in cures.values():
            cure()

    async def agree(self, words):
        """A majority consents, one after another."""
        for n in self.rng.sample(self.present, len(self.present) // 2 + 1):
            said = await asyncio.to_thread(self.consent, n, *words, "--timeout", f"{LIMIT}s", timeout=2 * LIMIT)
            say(f"  n{n} consents:", said.splitlines()[-1][:150])
            if not said.startswith("rc=0"):
                raise Broken(f"a consent failed: {said[:300]}; {self.conditions()}")

    def conditions(self):
        return {n: self.get(n, "/readyz").strip()[:120] + f" {self.status(n).get('repairing') or ''}" for n in list(self.known)}

    async def recover(self):
        if await self.healthy(LIMIT, self.present) is None:
            raise Broken(f"the members {self.present} did not recover: {self.conditions()}; exited: {self.dead()}")
        if forks := [fork for n in self.present if (fork := self.status(n).get("fork"))]:
            raise Broken(f"a fork is reported: {forks}")

    async def give_words(self):
        """No machine is restored with its anchor, so every operator's word is true."""
        while True:
            for n, why in (await asyncio.to_thread(self.conditions)).items():
                if any(doubt in why for doubt in self.doubts):
                    await asyncio.to_thread(self.cli, "coordinator", "resume", "--config", f"n{n}/node.toml")
            await asyncio.sleep(1)

    async def change(self):
        rng, old = self.rng, list(self.present)
        how = rng.choice(["add"] * 2 * (len(old) < self.most) + ["remove"] * 2 * (len(old) > 3) + ["replace", "replace", "cancel", "none"])
        count = dict(add=rng.randint(1, max(1, min(3, self.most - len(old)))), replace=1, cancel=1).get(how, 0)
        newcomers = [self.spares.pop(0) for _ in range(count)]
        leavers = rng.sample(old, dict(remove=rng.randint(1, max(1, min(3, len(old) - 3))), replace=1).get(how, 0))
        new = old if how == "cancel" else [n for n in old + newcomers if n not in leavers]
        self.eras.append(set(old))
        most_old = self.most if OLD_DISKS == "-" else int(OLD_DISKS)
        proposed = set(old + newcomers) - set(leavers)
        # Those who left an era may have been away, and then only those who stay know that it has ended.
        stayers = [len(era & proposed) for era in self.eras if 2 < len(era) < 2 * len(era & proposed)]
        if any(count <= most_old and 2 * count < len(proposed) and len(old) < len(proposed) for count in stayers):
            return say("the members of an earlier era may not become a minority")
        say(how, old, "->", new)
        for n in newcomers:
            shutil.copy(self.folder / f"n{old[0]}/anchor.toml", self.folder / f"n{n}")
        running = old + newcomers * (how != "cancel")
        for n in running[len(old) :]:
            self.start(n)
        self.known[:] = running
        allowed = min((len(old) - 1) // 2, (len(new) - 1) // 2, 7 if OLD_DISKS == "-" else int(OLD_DISKS))
        failed = rng.sample(running, rng.choice([0, allowed, allowed, allowed]))
        moment = rng.choice(["now", "STAGE_LEARNING", "STAGE_JOINT", "STAGE_JOINT", "era"]) if new != old else "now"
        early = [n for n in failed if rng.random() < 0.5]
        absent = [n for n in early if rng.random() < 0.4]
        cures = [self.harm_disk(n) for n in early if n not in absent]
        for n in absent:
            self.crash(n)
        witness = next(n for n in old if n not in failed)
        eras = len(self.members(witness).get("eras", []))

        def has_come():
            view = self.members(witness)
            return moment == "now" or len(view.get("eras", [])) > eras or (view.get("transition") or {}).get("stage") == moment

        async def faults():
            end = time.time() + 20
            while time.time() < end and not await asyncio.to_thread(has_come):
                await asyncio.sleep(0.02)
            say(f"  at {moment}, with {absent} absent")
            cures.extend(self.harm_disk(n) for n in failed if n not in early)
            await self.storm([n for n in running if n not in absent], rng.choice([0, 1, 4, 8]))
            await asyncio.sleep(rng.choice([0, 8]) * bool(failed))
            for n in absent:
                if rng.random() < 0.5:
                    self.reboot(n)
                self.start(n)
                cures.append(self.harm_disk(n) if rng.random() < 0.5 else None)
            for cure in filter(None, cures):
                cure()

        async def consents():
            if how != "none":
                await self.agree(["add" if how == "cancel" else how, *(self.addresses[n] for n in leavers), *(self.cards[n] for n in newcomers)])
            if how == "cancel":
                await self.agree(["cancel"])

        await asyncio.gather(faults(), consents())

        def complete():
            view = self.members(new[0])
            members = view.get("eras") and {member["address"] for member in view["eras"][-1]["agreement"]["proposal"]["members"]}
            return members == {self.addresses[n] for n in new} and not view["transition"] and not any(map(self.alive, leavers))

        began = time.time()
        if not await self.until(LIMIT, complete):
            raise Broken(f"`{how}` from {old} to {new} did not complete: {self.conditions()}; exited: {self.dead()}")
        for n in leavers:
            self.crash(n)
        self.present[:] = self.known[:] = new
        await self.recover()
        say(f"  done after {time.time() - began:.1f} s")
        for n in new:
            if rng.random() < 0.3:
                await self.back_up(n)


async def main(L, step):
    """Takes `step` again and again under load, and judges the record."""
    asyncio.get_running_loop().set_default_executor(concurrent.futures.ThreadPoolExecutor(32))
    names = [*actors.ROLLUPS, "wren's key", "impostor", "onlooker", "inspector", "forger/0", *(f"{kind}/{i}" for kind in ("honest", "payer", "auditor") for i in range(3))]
    clients = {name: L.client(name) for name in names}
    L.found(L.funds, [] if OLD_DISKS == "-" else ["--old-disks", OLD_DISKS], **dict(make_good=0) if L.binary == STOCK else {})
    for client in clients.values():
        client.network = bytes.fromhex(L.network)
    onlooker, addresses = clients["onlooker"], {client.address: name for name, client in clients.items()}
    onlooker.note("setup", None, dict(names=addresses, unbonding=0, network=onlooker.network, seconds=0))
    await L.recover()
    if L.binary != STOCK:
        await L.upgrade()
        await L.end_making_good()
    tasks, until, latest = actors.Tasks(onlooker), time.time() + int(SECONDS), {}
    tasks.create_task(L.give_words())
    payers = [clients[f"payer/{i}"] for i in range(3)]
    load = [actors.operator(clients[name], clients["impostor"], until) for name in ("tern", "lark", "heron")]
    load += [actors.reorganiser(clients["wren"], clients["wren's key"], clients["impostor"], until)]
    load += [actors.payer(payer, [other.address for other in payers], until) for payer in payers]
    load = [tasks.create_task(each) for each in load]
    for name in "honest/0", "honest/1", "honest/2", "forger/0":
        tasks.create_task(actors.Prover(clients[name], tasks, [], 6).run())
    await asyncio.sleep(2)
    for name in actors.ROLLUPS:
        tasks.create_task(actors.watcher(onlooker, name, latest))
    tasks.create_task(actors.bookkeeper(onlooker))

    async def read_everywhere():
        while True:
            for n in list(L.known):
                tasks.create_task(onlooker.once(n, "GetAccount", pb.AccountQuery(address=onlooker.rng.choice(payers).address)))
            await asyncio.sleep(0.2)

    async def come_to_rest():
        await asyncio.wait(load)
        while (room := (await onlooker.call("GetMarket", Empty())).answer.headroom).open_batches or room.busy_slots or any(
            [(await onlooker.call("GetAccount", pb.AccountQuery(address=address))).answer.bonded for address in addresses]
        ):
            await asyncio.sleep(1)
        await asyncio.sleep(2)

    tasks.create_task(read_everywhere())
    try:
        while time.time() < until and len(L.spares) >= 3:
            await step()
        await within(2 * LIMIT + max(0, until - time.time()), come_to_rest())
    except Broken as breach:
        return [str(breach)]
    except TimeoutError:
        return [f"the market did not come to rest: {L.get(L.present[0], '/v1/market')}"]
    onlooker.note("at rest", None, dict(dead={}))
    await tasks.stop()
    await asyncio.gather(*(actors.auditor(clients[f"auditor/{i}"], n, addresses) for i, n in enumerate(L.present[-3:])))
    verdict = judge.Verdict(history := record.Record(record.by_name(L.history)), JUDGED)
    assert not (errors := verdict.errors + [call.answer for call in history.calls["actor failed"]]), errors[0]
    say(f"{len(L.history)} calls, {len(history.batches)} batches, {verdict.tried.total()} assertions")
    inspections = [await asyncio.to_thread(L.tool, *words) for words in (["audit"], ["coordinator", "list"])]
    return [f"{assertion} ({len(found)} times): {found[0]}" for assertion, found in verdict.broken.items()] + [
        said for said in inspections if not said.startswith("rc=0")
    ]


if __name__ == "__main__":
    (L := Churn()).run(lambda: main(L, L.change))

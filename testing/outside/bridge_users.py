"""Those who use a network's bridge: depositors, people who cash out and claim, relays, a watcher, settlers, and at last its guardian."""
import asyncio, contextlib, http.client, itertools, pathlib, re, time, urllib.request
from collections.abc import Awaitable, Callable

import stock
from actors import Tasks
from chain import DEAD, METRICS, USERS, Bridged, address_in, height, hexed
from wire import *

ALERTS = pathlib.Path(__file__).resolve().parents[2] / "deploy/prometheus/bridge-alerts.yml"
CLIENTS = "casher/0", "casher/1", "depositor", "notary"
SAVERS = "saver", "daemon0"  # Wallets that use the command line. The second also stakes and earns.
SETTLED = "kestrel", "lark", "wren"
SERVICES = "relay0", "relay1", "watcher", *(f"settler-{name}" for name in SETTLED)
STEADY = "relay0", "watcher", "settler-kestrel"  # The others are killed again and again.
PAYEES = [bytes([0xc0 + i] * 20) for i in range(4)]
LONGEST_WAIT = 90  # Seconds in which a calm chain and network must do what is due: some eighteen hours of Ethereum's time.


async def eventually(holds: Callable[[], Awaitable[object]]) -> bool:
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(LONGEST_WAIT):
            while not await holds(): await asyncio.sleep(0.5)
            return True
    return False


class BridgeUsers:
    def __init__(self, cluster: Bridged, client: Callable[[str], Client]) -> None:
        self.cluster, self.client, self.me, self.until = cluster, client, client("depositor"), 0.0
        self.services, self.contracts = Tasks(self.me), {}
        self.by_bridge = "--bridge", hexed(cluster.bridge)

    def turns(self) -> itertools.takewhile: return itertools.takewhile(lambda _: time.time() < self.until, itertools.count(1))
    async def status(self) -> "pb.BridgeStatus": return (await self.me.call("GetBridge", Empty())).answer
    async def is_credited(self) -> bool: return (await self.status()).deposit_count >= await asyncio.to_thread(self.cluster.deposit_count)
    def command(self, op: str, *words: object) -> Awaitable[tuple[int | None, str]]: return stock.run(self.cluster, self.me, op, [*op.split(), *words])

    async def open(self) -> None:
        """Ends once the opening balances have been credited."""
        for name in *SAVERS, *SERVICES, "claimer0", "claimer1": await asyncio.to_thread(self.cluster.wallet, name)
        assert await eventually(self.is_credited), "the opening deposits were never credited"
        for name in SERVICES: self.services.create_task(self.serve(name))
        self.services.create_task(self.scrape_all())

    async def use(self, until: float) -> None:
        self.until, self.cluster.is_calm = until, False
        self.cluster.steer()
        await asyncio.gather(self.break_lines(), self.deposit(), self.read(), *map(self.save, SAVERS), *map(self.claim, ("claimer0", "claimer1")),
                             *(self.cash_out(self.client(f"casher/{i}")) for i in range(2)), *map(self.certify, SETTLED))
        await eventually(self.is_credited)

    async def break_lines(self) -> None:
        """Beside every other fault, since an absent Ethereum node is no failure of its coordinator."""
        cluster, rng = self.cluster, self.me.rng
        for _ in self.turns():
            await asyncio.sleep(rng.uniform(8, 25))
            cluster.outages = {n: rng.choice(["refuse", "hang"]) for n in rng.sample(range(USERS + 1), rng.choice([3, 6, USERS + 1]))}
            cluster.steer()
            self.me.note("lines broken", None, cluster.outages)
            await asyncio.sleep(rng.uniform(1, 12))
            cluster.outages, cluster.is_calm = {}, time.time() > self.until
            cluster.steer()
            self.me.note("lines mended", None, True)
        cluster.is_calm = True
        cluster.steer()

    async def deposit(self) -> None:
        """Now and then it makes more deposits than one sighting holds."""
        rng, accounts = self.me.rng, [*PAYEES, *(self.client(name).address for name in CLIENTS)]
        for turn in self.turns():
            for _ in range(300 if turn % 100 == 30 else 1): await asyncio.to_thread(self.cluster.deposit, rng.choice(accounts), rng.choice([1, 1000, rng.randrange(1, 10**6)]))
            await asyncio.sleep(rng.expovariate(0.7))

    async def cash_out(self, me: Client) -> None:
        """Signs two cash-outs with one nonce, sends them to three nodes, resends old ones, and tries what cannot be paid."""
        amounts, past = itertools.count(1), []
        def order(nonce: int, to: bytes, amount: int) -> "pb.SignedRequest": return me.sign(order=dict(nonce=nonce, instruction=dict(cash_out=dict(to=to, amount=amount))))
        for turn in self.turns():
            if turn % 10 == 0:
                await me.call("Send", order(turn - 1, me.rng.choice([bytes(20), DEAD, self.cluster.bridge, self.cluster.token]), next(amounts)))
                await me.call("Send", order(turn - 1, PAYEES[0], 2**45))
            orders = [order(turn - 1, me.rng.choice(PAYEES), next(amounts)) for _ in "ab"]
            if past: await me.once(me.anywhere(), "Send", me.rng.choice(past))
            await asyncio.gather(*(me.call("Send", me.rng.choice(orders), node=node) for node in me.some(3)))
            past += orders
            await asyncio.sleep(me.rng.expovariate(1))

    async def claim(self, wallet: str) -> None:
        """Two of these race for the same payees."""
        for turn in self.turns():
            await self.command("wallet claim", hexed(PAYEES[turn % len(PAYEES)]), "--account", wallet, *self.by_bridge, *self.cluster.line(USERS))
            await asyncio.sleep(self.me.rng.uniform(0, 10))

    async def save(self, wallet: str) -> None:
        """Deposits, cashes out and claims on the command line, and repeats each as its messages advise."""
        cluster, me, account = self.cluster, self.client(wallet), ("--account", wallet)
        line = await stock.Line(cluster, me.rng).open()
        for turn in self.turns():
            flags, status = [], 5
            while status not in (0, None):
                status, text = await self.command("wallet deposit", 10**6 + turn, *account, *cluster.line(USERS), *stock.PATIENCE, *flags)
                flags = ["--nonce", found[1]] if (found := re.search(r"add --nonce (\d+)", text)) else [] if "was not made" in text else flags
                await asyncio.sleep(0.5)
            me.note("deposited", None, status, 10**6 + turn)
            await stock.pay_as_advised(cluster, me, "cashed out", ["wallet", "cash-out", 10**5 + turn], line)
            await self.command("wallet claim", *account, *cluster.line(USERS))

    async def read(self) -> None:
        me = self.client("notary")
        for _ in self.turns():
            await me.once(me.anywhere(), *me.rng.choice([("GetBridge", Empty()), ("GetPendingSheet", Empty()), ("GetHolding", pb.AccountQuery(address=me.rng.choice(PAYEES)))]))
            await asyncio.sleep(0.1)

    async def certify(self, name: str) -> None:
        """Asks one node after another to sign a rollup's newest batch, which is mostly still open."""
        me = self.client("notary")
        for _ in self.turns():
            await asyncio.sleep(0.5)
            if not (rollup := (await me.call("GetRollup", pb.RollupQuery(name=name))).answer) or not rollup.next_sequence: continue
            query, node, start = pb.FinalityQuery(batch=dict(rollup=name, sequence=rollup.next_sequence - 1, epoch=rollup.epoch), with_signature=True), me.anywhere(), time.time()
            with contextlib.suppress(grpc.RpcError):
                async for update in me.stubs[node].WatchFinality(query, timeout=5):
                    if update.HasField("record"): me.history.append(Call(me.name, "WatchFinality", node, start, time.time(), query, None, update, None))

    async def serve(self, name: str) -> None:
        """Keeps a service running. One that has not yet started may give up, and is started again."""
        cluster, rng, (role, _, rollup), log = self.cluster, self.me.rng, name.partition("-"), self.cluster.folder / f"{name}.log"
        words = ["bridge", "watch", *self.by_bridge] if role == "watcher" else ["bridge", "relay", "--account", name]
        while rollup and rollup not in self.contracts:
            await asyncio.sleep(1)
            status, text = await self.command("rollup deploy", rollup, "--account", name, *cluster.ethereum)
            if status == 0: self.contracts[rollup] = address_in(text.partition("The contract of")[2])
        if rollup: words = ["rollup", "settle", rollup, "--contract", hexed(self.contracts[rollup]), "--follow", "--account", name]
        while True:
            log.touch()
            said = log.stat().st_size
            cluster.spawn(name, cluster.binary, *words, "--metrics-listen", f"127.0.0.1:{self.metrics_port(name)}", *cluster.line(USERS), "--rpc-url", cluster.urls())
            process, end = cluster.running.pop(name), time.time() + rng.uniform(3, 30)
            try:
                while process.poll() is None and (name in STEADY or time.time() < end or time.time() > self.until): await asyncio.sleep(0.2)
                text = log.read_bytes()[said:].decode(errors="replace")
                self.me.note("service ended", None, dict(status=process.poll(), had_started="The metrics are at" in text, text=text[-300:]), name)
            finally:
                process.kill()
                process.wait()
            await asyncio.sleep(rng.uniform(0.5, 3))
            if name == "relay1" and time.time() > self.until > 0: return

    def metrics_port(self, name: str) -> int: return self.cluster.base + METRICS + SERVICES.index(name)

    async def scrape(self, name: str) -> dict[str, float]:
        def get() -> str: return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://127.0.0.1:{self.metrics_port(name)}/metrics", timeout=2).read().decode()
        try:
            gauges = {found[1]: float(found[2]) for found in re.finditer(r"(?m)^(coppice_\w+) (\S+)$", await asyncio.to_thread(get))}
        except (OSError, http.client.HTTPException):
            return {}
        self.me.note("metrics", None, gauges, name)
        return gauges

    async def scrape_all(self) -> None:
        while True: await asyncio.gather(*map(self.scrape, SERVICES), asyncio.sleep(2))

    async def close(self, is_at_rest: bool) -> None:
        """Records the chain. Before that, on a network at rest, everybody collects what is due and the network ends."""
        if is_at_rest:
            await self.collect()
            await self.end_the_network()
        await self.services.stop()
        for kind, event in await asyncio.to_thread(lambda: list(self.cluster.events())): self.me.note(kind, None, event)
        alerted = set(re.findall(r"coppice_\w+", ALERTS.read_text()))
        self.me.note("chain", None, dict(bridge=self.cluster.bridge, token=self.cluster.token, contracts=self.contracts, alerted=alerted, coordinators=self.cluster.addresses))

    async def collect(self) -> None:
        entries = (await self.me.call("GetMarket", Empty())).answer.supply.next_serial
        async def has_all_entries() -> bool: return (await self.status()).settled.entry_count == entries
        async def is_done(name: str) -> bool:
            gauges = {key.split("_", 2)[2]: value for key, value in (await self.scrape(name)).items()}
            return gauges.get("working") and not gauges.get("behind") and not gauges.get("waiting_batches") and gauges.get("vouching_members", 5) == 5
        self.me.note("caught up", None, await eventually(has_all_entries), "the sheets")
        for name in *STEADY, "settler-lark":  # The second relay has stopped, and wren has rewound past what has settled.
            self.me.note("caught up", None, await eventually(lambda name=name: is_done(name)), name)
        for address in *PAYEES, *(self.client(name).address for name in SAVERS):
            await self.command("wallet claim", hexed(address), "--wait", "--account", "claimer0", *self.cluster.ethereum)
        await self.command("bridge watch", "--once", *self.cluster.ethereum)
        self.me.note("collected", None, True)

    async def end_the_network(self) -> None:
        """One deposit comes while no coordinator can see it. The escape has no coordinator."""
        cluster, casher, guardian = self.cluster, self.client("casher/0"), ("--account", "guardian", *self.by_bridge, *self.cluster.ethereum)
        async def is_frozen() -> bool: return (await self.status()).is_frozen
        heal = await cluster.strike_lines(dict.fromkeys(cluster.present, "no ethereum"), casher.rng)
        await asyncio.to_thread(cluster.deposit, PAYEES[0], 777)
        mined = await asyncio.to_thread(height, cluster.port, "latest") + 1
        while await asyncio.to_thread(height, cluster.port, "finalized") < mined: await asyncio.sleep(0.2)
        await self.command("bridge freeze", "--for-good", *guardian)
        heal()
        self.me.note("caught up", None, await eventually(is_frozen), "the freeze")
        await casher.order(cash_out=dict(to=PAYEES[0], amount=1))
        cluster.kill(*cluster.present)
        for _ in range(2): await self.command("bridge escape", "--all", *guardian)
        await asyncio.sleep(1)

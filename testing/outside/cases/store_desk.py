"""A `Desk` whose coordinators each have a `[history_store]` at s3_mock.py, and whose history can be filled quickly.

Each slashed forgery is kept for good. So a few hundred MB of those take under a minute, where honest batches take ten.
"""

from desk import *
from storage_lab import claim_offers

S3_PORT = 18690


class StoreDesk(Desk):
    def __init__(self):
        super().__init__()
        self.put("credentials.toml", 'access_key_id = "made-up"\nsecret_access_key = "made-up"\n')
        self.spawn("s3", sys.executable, "-B", HERE / "s3_mock.py", S3_PORT)
        self.history = collections.deque(maxlen=0)

    def start(self, n, *flags):
        if "\n[history_store]" not in (config := (self.folder / f"n{n}/node.toml").read_text()):
            store = f'url = "s3://bucket{n}"\nlocal_bytes = 1_000_000_000\nendpoint = "http://127.0.0.1:{S3_PORT}"\ncredentials = "../credentials.toml"'
            self.put(f"n{n}/node.toml", f'retention = "1s"\n{config}\n[history_store]\n{store}\n')
        super().start(n, *flags)

    def s3(self, **settings):
        fetch(f"http://127.0.0.1:{S3_PORT}/control", settings)

    async def open(self, depth=7, proof_bytes=1 << 20, **rules):
        """Starts the network, with one batch of the rollup `bulk` to forge proofs for."""
        self.operator, self.forgers = self.client("bulk", 10**13), [self.client(f"forger{i}", 10**13) for i in range(40)]
        self.proof_bytes = proof_bytes
        await self.up(**rules)
        assert (await self.operator.order(register=actors.registration("bulk", depth, proof_bytes, 86_400_000, 100, 60_000))).answer
        assert (await actors.submit(self.operator, "bulk", 0, [b"x"] * 128)).answer

    async def fill(self, count, at_once, pause=0):
        """Adds so many slashed forgeries of full size."""
        while count > 0:
            count -= len(await self.forge(min(at_once, count), lambda: os.urandom(32) + bytes(self.proof_bytes - 32), pause))

    async def await_stores(self, least_bytes):
        def stored(n):
            return int((self.status(n).get("history_store") or {}).get("stored_bytes", 0))

        await self.see(120, lambda: min(map(stored, self.nodes)) > least_bytes, "the history in the stores")
        await asyncio.sleep(5)

    async def age(self):
        """Adds 300 MiB. A node keeps the newest 250 MB, so all earlier history is then only in the store."""
        await self.fill(300, at_once=100)
        await self.await_stores(290e6)

    async def forge(self, count, junk, pause=0):
        """One new prover claims up to `count` leases, and delivers `junk()` for each. Gives those that were slashed."""
        me, held, slashed = self.forgers.pop(), [], []
        assert (await me.order(stake=10**11)).answer
        listening = self.create_task(claim_offers(self, me, "bulk", held, count))
        await asyncio.sleep(0.3)
        await announce(me, count)
        await self.until(4, lambda: len(held) >= count)
        await announce(me, 0)
        for lease in list(held):
            call = await me.call("Deliver", me.sign(deliver=dict(lease=lease, proof=blob(proof := junk()))), proof)
            slashed += [lease] * bool(call.answer and kind(call.answer.delivered) == "forged")
            await asyncio.sleep(pause)
        listening.cancel()
        return slashed

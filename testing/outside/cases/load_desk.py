"""A `Desk` with a fleet of stock daemons, and with sleepy_backend.py. Every prover is honest, so any slash is wrong."""

from desk import *
from storage_lab import whole_ledger


NOBODY = 65534
# The words before the command of a process whose packets `drop_packets` drops.
MARKED = f"setpriv --regid {NOBODY} --clear-groups".split()


@contextlib.contextmanager
def drop_packets(ports):
    """Meanwhile nothing that a MARKED process sends reaches these ports."""
    nft, listed = needed("nft", "install nftables"), ", ".join(map(str, ports))
    rule = f"type filter hook output priority 0; meta skgid {NOBODY} tcp dport {{ {listed} }} drop"
    subprocess.run([nft, "-f", "-"], input=f"table inet cut {{\nchain out {{\n{rule}\n}}\n}}\n", text=True, check=True)
    yield
    subprocess.run([nft, "delete", "table", "inet", "cut"], check=True)


class LoadDesk(Desk):
    def __init__(self, workers=0):
        super().__init__(workers=workers)
        assert grpc_tools.protoc.main(["protoc", "-Iproto/coppice/backend/v1", f"--python_out={self.folder}", "backend.proto"]) == 0
        self.sound = f"sleepy={sys.executable} -B {HERE}/sleepy_backend.py {self.folder}"
        self.extra["COPPICE_BACKEND"] = f"{self.sound} {self.folder}/flaw"
        self.history, self.submitted = collections.deque(maxlen=0), collections.Counter()
        self.flaw_checkers("")

    def flaw_checkers(self, flaw):
        self.put("flaw", flaw)

    async def open(self, machines=0, slots=0, accounts=None, **rules):
        """Starts the network and the daemons. Unless `accounts` are fewer, each has its own."""
        self.operator, accounts = self.client("operator", 10**15), accounts or machines
        self.wallets(*(f"farm{i}" for i in range(accounts)))
        await self.up(max_padding_bytes=4 << 20, **rules)
        for i in range(machines):
            self.daemon(f"m{i}", "--machine", f"m{i}", "--slots", slots, "--stand-in", "--backend", self.sound, account=f"farm{i % accounts}")
        await self.see(90, lambda: all("announced" in self.text(f"m{i}") for i in range(machines)), "the daemons")

    async def register(self, name, depth, proof_bytes, prove_ms, check_ms, window=600_000, limit=40, system="sleepy"):
        registration = actors.registration(name, depth, proof_bytes, window, limit, prove_ms)
        if system == "sleepy":
            registration.profile.system, registration.profile.settings = system, f"{proof_bytes},{prove_ms},{check_ms}".encode()
        assert (call := await self.operator.order(register=registration)).answer is not None, call.refusal

    async def submit(self, name, leaves=None):
        call = await actors.submit(self.operator, name, self.submitted[name], [os.urandom(150) for _ in range(300)], leaves=leaves)
        assert call.answer or call.refusal == "backlog_full", call.refusal
        self.submitted[name] += bool(call.answer)

    async def warm_up(self, name):
        """A network's first leases are very long, so it first proves a small batch."""
        await self.submit(name, leaves=16)
        await self.see(120, lambda: self.is_final(f"{name}/0"), "the first batch")

    def unsettled(self, *accounts):
        """The leases of these accounts that have expired or were given back late, and have not ended."""
        views = [self.read(f"provers/{self.address[it]}") for it in accounts]
        return [bond for view in views for bond in view.get("expired_bonds", []) + view.get("waiting_bonds", [])]

    async def keep_busy(self, rollups, leaves, seconds):
        """Keeps two batches of each rollup open for so long."""
        end = time.time() + seconds
        while time.time() < end:
            for name in rollups:
                if self.submitted[name] < 2 or await asyncio.to_thread(self.is_final, f"{name}/{self.submitted[name] - 2}"):
                    await self.submit(name, leaves)
            await asyncio.sleep(1)

    async def settle(self, *accounts):
        """Waits until every batch is final, and every bond of these accounts is safe or slashed."""
        await self.see(200, lambda: all(self.is_final(f"{name}/{count - 1}") for name, count in self.submitted.items()), "the last batches")
        await self.see(400, lambda: not self.unsettled(*accounts), "the bonds being settled")
        await asyncio.sleep(1)

    async def slashed(self, when):
        """The verdict, from the ledger."""
        slashes = [entry for entry in await whole_ledger(self.operator, 0) if kind(entry.reason) == "slash"]
        return [f"{len(slashes)} leases of honest daemons were slashed {when}, for {sum(it.amount for it in slashes)}"] * bool(slashes)

"""A `Desk` with a fleet of stock daemons, and with sleepy_backend.py. Every prover is honest, so any slash is wrong."""

from desk import *
from storage_lab import whole_ledger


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

    async def slashed(self, when):
        """The verdict, from the ledger."""
        slashes = [entry for entry in await whole_ledger(self.operator, 0) if kind(entry.reason) == "slash"]
        return [f"{len(slashes)} leases of honest daemons were slashed {when}, for {sum(it.amount for it in slashes)}"] * bool(slashes)

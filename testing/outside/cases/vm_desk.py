"""A `LoadDesk` whose proof system is the stock mock zkVM behind faulty_vm.py. Every batch is sound, and every prover honest."""

import sys

TRIGGER = "control" not in sys.argv
WORDS = [it for it in sys.argv[1:] if it != "control"]
del sys.argv[1:]
from load_desk import *

ZERO, BESIDE = "0x" + "00" * 32, pathlib.Path(__file__).resolve().parent


class VmDesk(LoadDesk):
    def __init__(self, workers=0):
        super().__init__(workers)
        self.extra["COPPICE_BACKEND"] = self.vm("network")

    def vm(self, name):
        return f"example-vm={sys.executable} -B {BESIDE}/faulty_vm.py {self.folder} {self.folder}/{name} {EXAMPLE_VM}"

    def fault(self, name, words=""):
        self.put(f"{name}.fault", words)

    def calls(self, name):
        return (self.folder / f"{name}.calls").read_text().splitlines()

    def show_calls(self, name, last=40):
        for line in self.calls(name)[-last:]:
            print(f"    [{float(line.split()[0]) - T0:6.1f}] {line.split(None, 1)[1]}")

    async def open(self, *provers, **rules):
        self.operator = self.client("reader")
        self.wallets("default", *provers)
        await self.up(**rules)

    def prover(self, name, slots, *flags, account=None):
        self.daemon(name, "--machine", name, "--slots", slots, "--backend", self.vm(name), *flags, account=account)

    async def ready(self, *names):
        await self.see(90, lambda: all('systems=["example-vm"' in self.text(it) or "example-vm" in self.text(it).partition("announced")[2] for it in names), "the daemons")

    async def register(self, name, *flags):
        """Its program prints the state, and leaves it as it is."""
        await self.must("rollup", "register", name, "--system", "example-vm", "--program", self.file("guest.txt", ["print"]), *flags)

    def batch(self, name, leaves, seconds, witness=0):
        stem, plan = f"{name}-{self.submitted[name]}", []
        for i in range(leaves):
            plan.append(dict(after=ZERO, budget=max(1000, int((seconds - 0.2) * 1e6))))
            if witness:
                (self.folder / f"{stem}-{i}.bin").write_bytes(os.urandom(witness))
                plan[-1]["witness"] = f"{stem}-{i}.bin"
        self.put(f"{stem}.json", json.dumps(dict(leaves=plan)))
        return f"{stem}.json", self.file(f"{stem}.txt", [os.urandom(8).hex() for _ in range(2 * leaves)])

    async def submit(self, name, leaves=4, seconds=1, witness=0):
        await self.must("batch", "submit", "--rollup", name, "--sequence", self.submitted[name], "--plan", *self.batch(name, leaves, seconds, witness))
        self.submitted[name] += 1
        return f"{name}/{self.submitted[name] - 1}"

    async def prove(self, name, *shape, limit=120):
        batch = await self.submit(name, *shape)
        await self.see(limit, lambda: self.is_final(batch), f"{batch} being final")

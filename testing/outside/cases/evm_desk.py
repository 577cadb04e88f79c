"""A `Desk` with anvil, the EVM rollup's batcher, and a backend that is the real zkVM adapter over native execution.

`cargo xtask zkvm lints evm` leaves the programs for it. COPPICE_EVM and COPPICE_NATIVE_BACKEND name others.
"""

from desk import *

HOME, REMEDY, CHAIN = pathlib.Path("backends/evm-rollup"), "run `cargo xtask zkvm lints evm`", "http://127.0.0.1:18999"


class EvmDesk(Desk):
    def __init__(self):
        self.evm = needed(os.environ.get("COPPICE_EVM", HOME / "target/debug/coppice-evm"), REMEDY)
        native = needed(os.environ.get("COPPICE_NATIVE_BACKEND", HOME / "target/debug/examples/native-backend"), REMEDY)
        self.anvil = needed(next(HOME.glob("tools/node_modules/@foundry-rs/anvil-*/bin/anvil"), "anvil"), REMEDY)
        super().__init__(backend=f"native={native}")
        self.extra |= dict(ETH_RPC_URL=CHAIN, EVM_TEST_HOLD=str(self.folder / "hold"), TMPDIR=str(self.folder))
        self.put("guest.elf", "the native backend runs no file")

    async def open(self, blocks):
        """Starts the network, and a chain with so many blocks of traffic."""
        self.wallets("default", "daemon")
        await self.up()
        self.spawn("anvil", self.anvil, "--port", CHAIN.rpartition(":")[2])
        await self.see(60, lambda: "Listening on" in self.text("anvil"), "anvil")
        await self.must("traffic", "--blocks", blocks, "--transactions-per-block", 4, program=self.evm)

    def mine(self, blocks):
        assert "result" in json.loads(fetch(CHAIN, dict(jsonrpc="2.0", id=1, method="anvil_mine", params=[hex(blocks)])))

    def batcher(self, *flags):
        self.spawn("batcher", self.evm, "batcher", "heron", "--guest", "guest.elf", "--rpc-url", self.urls(), *flags)

    async def finishes(self, sequence, limit):
        return await self.until(limit, lambda: int(self.read("rollups/heron").get("next_final", 0)) > sequence)

    async def state_of(self, batch):
        assert not self.dead(), self.dead()
        return " ".join((await self.must("batch", "status", batch)).out.splitlines()[1].split())

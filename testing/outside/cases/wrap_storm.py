"""wrap_storm.py [storm SEED | orphan] [control]: the EVM rollup, on the real zkVM adapter over its native mock, with a mock wrap.

EVM_BIN names the folder with coppice-evm and examples/native-backend. The wrap is 55 zero words, and the verifier accepts anything.

storm: daemons, backends, runners, the batcher and `settle` are killed or frozen while blocks come and the chain reorganises.
orphan: a final batch is orphaned, its replacement is settled, and `settle` is then run for the orphan. With control there is no reorg.

Must hold: nobody is slashed, the contract ends at anvil's latest block, and `settle` succeeds only for what is settled.
"""

from vm_desk import *
from chain import ANVIL, rpc
import random

MODE, SEED = [*WORDS, *["storm", "1"][len(WORDS) :]]
BIN = os.environ.get("EVM_BIN", "target/zkvm/debug")
L, RNG, EVM, L2, L1 = VmDesk(), random.Random(SEED), f"{BIN}/coppice-evm", 18800, 18801
L.extra |= dict(COPPICE_BACKEND=f"native={BIN}/examples/native-backend", ETH_RPC_URL=f"http://127.0.0.1:{L2}", COPPICE_ETHEREUM_URL=f"http://127.0.0.1:{L1}", COPPICE_ZKVM_JOBS="3")
BATCHER = "batcher", "heron", "--guest", "guest.elf", "--leaves", 6, "--max-wait", "3s"


def start(name):
    L.spawn(name, EVM, *BATCHER) if name == "batcher" else L.daemon(name, "--machine", name, "--slots", 3)


def traffic(blocks):
    return L.must("traffic", "--blocks", blocks, "--transactions-per-block", 2, program=EVM)


def wrap():
    for proof in L.folder.glob("heron-*.proof"):
        L.put(proof.with_suffix(".wrapped").name, json.dumps(dict(proof="0x" + "00" * 32 * 55, test_parameters=True)))


async def deploy(first):
    return (await L.must("deploy", "--verifier", L.file("Verifier.hex", ["600180600b6000396000f300"]), first, program=EVM)).out


def settle(contract, *files, **options):
    return L.attempt("settle", "--contract", contract, *files, program=EVM, **options)


def head():
    return rpc(L2, "eth_getBlockByNumber", "latest", False)["hash"]


def ends(file):
    """The claim ends with the states before and after, two children and the prover."""
    claim = json.loads((L.folder / file).read_text())["claim"]
    return "0x" + claim[-296:-232], "0x" + claim[-232:-168]


async def orphan():
    await L.must(*BATCHER, "--once", program=EVM)
    mark = rpc(L2, "evm_snapshot")
    rpc(L2, "anvil_mine", 2)
    await L.must(*BATCHER, "--once", program=EVM)
    if TRIGGER:
        rpc(L2, "evm_revert", mark), rpc(L2, "evm_increaseTime", 1000)
    rpc(L2, "anvil_mine", 3)
    await L.must(*BATCHER, "--once", program=EVM)
    wrap()
    contract = await deploy("heron-0.batch")
    say(said := await settle(contract, "heron-0.batch", *["heron-1.batch"] * (not TRIGGER), "heron-2.batch"))
    assert said.out == head()
    say(said := await settle(contract, "heron-0.batch", "heron-1.batch"))
    numbers = [int(it["topics"][1], 16) for it in rpc(L1, "eth_getLogs", dict(address=contract, fromBlock="0x0")) if len(it["data"]) > 2]
    return [f"`settle heron-0.batch heron-1.batch` ended with 0, though the contract has settled only {numbers}, and never will heron/1"] * (said.status == 0 and 1 not in numbers)


async def storm():
    start("batcher")
    end = time.time() + 150

    async def mine():
        while time.time() < end:
            if RNG.random() < 0.2:
                say("reorg"), rpc(L2, "anvil_rollback", RNG.randint(1, 4)), rpc(L2, "evm_increaseTime", 50)
            await traffic(RNG.randint(4, 7))
            await asyncio.sleep(4)

    miner = L.create_task(mine())
    while time.time() < end and TRIGGER:
        await asyncio.sleep(RNG.uniform(0.5, 4))
        name, harm = RNG.choice(["a", "b", "batcher"]), RNG.choice(["self", "backend", "runner", "runner", "freeze"])
        with contextlib.suppress(OSError, IndexError):
            assert name not in L.dead(), L.text(name)[-600:]
            if harm == "self":
                L.end([name]), start(name)
            else:
                backend = RNG.choice(children(L.running[name].pid))
                os.kill(backend if harm == "backend" else RNG.choice(children(backend)), signal.SIGSTOP if harm == "freeze" and name != "batcher" else signal.SIGKILL)
            say(name, harm)
    await miner
    L.end(["batcher"])
    say(said := await L.attempt(*BATCHER, "--once", program=EVM, limit=500))
    broken = [str(said)] * (said.status != 0)
    wrap()
    line, state = [], head()
    for file in sorted(L.folder.glob("heron-*.batch"), key=lambda it: -int(it.stem[6:])):
        if ends(file)[1] == state:
            line.insert(0, file.name)
            state = ends(file)[0]
    say(line, len([*L.folder.glob("heron-*.batch")]), {it: (L.text(it).count("for a span"), L.text(it).count("objecting")) for it in "ab"})
    contract = await deploy(line[0])
    for _ in range(6):
        await settle(contract, *line, limit=RNG.uniform(8, 16))
    said = await settle(contract, *line, limit=300)
    broken += [f"the contract is not at the chain's head: {said}"] * (said.out != head()) + [f"it starts at {state}"] * (state != rpc(L2, "eth_getBlockByNumber", "0x1", False)["hash"])
    await L.settle("a", "b")
    said = await L.attempt("audit")
    return broken + await L.slashed("") + [str(said)] * (said.status != 0)


async def main():
    L.spawn("l2", ANVIL, "--port", L2), L.spawn("l1", ANVIL, "--port", L1, "--block-time", 0.2, "--slots-in-an-epoch", 1)
    await L.open("a", "b")
    L.put("guest.elf", "the native backend runs no file")
    rpc(L1, "anvil_setBalance", L.address["default"], hex(10**20))
    start("a"), start("b")
    await traffic(5)
    return await (orphan() if MODE == "orphan" else storm())


L.run(main)

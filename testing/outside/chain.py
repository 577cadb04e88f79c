"""A local Ethereum, a line from each of its users to it, and a cluster whose money is a token there.

Run as a program, it mines the blocks and carries the lines, so that busy clients hold up neither."""
import asyncio, contextlib, functools, json, os, pathlib, random, re, sys, time, types, urllib.request
from collections.abc import Callable, Iterator
from typing import Any

from cluster import Testbed
from wire import keccak256

ANVIL = pathlib.Path(__file__).resolve().parents[2] / "contracts/tools/anvil"
BANK = bytes([0xba] * 20)  # It makes the checker's own deposits.
DEAD = bytes(18) + b"\xde\xad"  # Burnt money is cashed out to it.
UNIT, DISPUTE_PERIOD, BLOCK_SECONDS = 10**12, 3600, 180  # A block is mined each second, so a sheet is cut every 20 s.
FINALITY = 4  # So many blocks are not finalized.
TRUE, FALSE, METRICS, LINES = 130, 131, 132, 140  # Ports, from the cluster's first.
USERS = 9  # The line of relays, watchers, settlers and wallets. Those before it are the nodes'.

SHEET = "number previous time deposit_count deposit_hash entry_count holdings_root changes next_committee".split()
# For each event its fields, the indexed ones first. A field that is named in HASHES or ADDRESSES is no number.
EVENTS = {"Queued(uint64,bytes32,address,uint64,uint64)": ["number", "account", "previous", "amount"],
          "Published(bytes32,bytes32,bytes)": ["link", "previous", "offset", "size"],
          "Posted(uint64,(uint64,bytes32,uint64,uint64,bytes32,uint64,bytes32,bytes32,bytes32))": ["number", *SHEET],
          "Paid(address,uint256)": ["account", "amount"], "Refunded(uint64,address,uint64)": ["number", "account", "amount"], "Frozen(address)": ["account"],
          "Transfer(address,address,uint256)": ["sender", "account", "amount"], "Settled(uint64,bytes32,bytes32)": ["sequence", "data", "state"]}
HASHES, ADDRESSES = {"previous", "link", "deposit_hash", "holdings_root", "changes", "next_committee", "data", "state"}, {"account", "sender"}


def hexed(data: bytes) -> str: return f"0x{data.hex()}"
def address_in(text: str) -> bytes: return bytes.fromhex(re.search(r"0x(\w{40})\b", text)[1])
def words(*values: int | bytes) -> bytes: return b"".join(it.to_bytes(32, "big") if isinstance(it, int) else it.rjust(32, b"\0") for it in values)
def hash_struct(kind: str, *values: int | bytes) -> bytes: return keccak256(words(keccak256(kind.encode()), *values))


def rpc(port: int, method: str, *params: Any) -> Any:
    request = urllib.request.Request(f"http://127.0.0.1:{port}", json.dumps(dict(jsonrpc="2.0", id=1, method=method, params=params)).encode(), {"Content-Type": "application/json"})
    answer = json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=60))
    assert "error" not in answer, (method, answer["error"])
    return answer["result"]


def send(port: int, sender: bytes, contract: bytes, function: str, *values: int | bytes) -> None:
    rpc(port, "eth_sendTransaction", {"from": hexed(sender), "to": hexed(contract), "gas": hex(200_000), "data": hexed(keccak256(function.encode())[:4] + words(*values))})


def height(port: int, tag: str) -> int: return int(rpc(port, "eth_getBlockByNumber", tag, False)["number"], 16)


class Bridged(Testbed):
    """Each coordinator has its own line to one anvil. A line can "refuse", "hang", or lead to a "false" chain."""

    def __init__(self, binary: pathlib.Path, folder: pathlib.Path, base: int) -> None:
        super().__init__(binary, folder, base)
        self.port, self.is_calm, self.outages, self.faults = base + TRUE, True, {}, {}
        self.ethereum = "--ethereum-url", f"http://127.0.0.1:{self.port}"

    def line(self, n: int) -> tuple[str, str]: return "--ethereum-url", f"http://127.0.0.1:{self.base + LINES + n}"
    def steer(self) -> None: self.put("lines", json.dumps(dict(is_calm=self.is_calm, lines=self.outages | self.faults)))
    def deposit(self, account: bytes, amount: int, port: int | None = None) -> None: send(port or self.port, BANK, self.bridge, "deposit(address,uint64)", account, amount)
    def deposit_count(self) -> int: return int(rpc(self.port, "eth_call", dict(to=hexed(self.bridge), data=hexed(keccak256(b"inboxCount()")[:4])), "pending"), 16)

    def start_anvil(self, name: str, port: int, *flags: Any) -> None:
        self.spawn(name, ANVIL, "--port", port, "--no-mining", "--auto-impersonate", "--slots-in-an-epoch", FINALITY // 2, "--prune-history", 256, "--quiet", *flags)
        while name not in self.dead():
            with contextlib.suppress(OSError): return rpc(port, "anvil_setBlockTimestampInterval", BLOCK_SECONDS)
            time.sleep(0.1)
        raise AssertionError(f"anvil did not start: see {name}.log")

    def wallet(self, name: str) -> bytes:
        """Gives it ether and tokens, and makes it unless it exists."""
        if name not in self.cli("wallet", "list").split(): self.cli("wallet", "new", name)
        return self.endow(address_in(self.cli("wallet", "address", "--account", name)))

    def endow(self, address: bytes) -> bytes:
        rpc(self.port, "anvil_setBalance", hexed(address), hex(10**22))
        send(self.port, BANK, self.token, "mint(address,uint256)", address, 2**64 * UNIT)
        return address

    def found(self, funds: dict[bytes, int], flags: tuple = (), **rules: int) -> None:
        """The opening balances are deposits."""
        self.steer()
        self.start_anvil("anvil", self.port)
        self.spawn("miner", sys.executable, "-B", os.path.abspath(__file__), self.base)
        self.cli("wallet", "new", "guardian")
        self.guardian = address_in(self.cli("wallet", "address", "--account", "guardian"))
        self.token = address_in(json.loads(self.cli("bridge", "test-token", "--new", "--account", "guardian", "--json", *self.ethereum))["token"])
        self.endow(BANK)
        super().found({}, (*flags, "--token", hexed(self.token), "--deployer", hexed(self.guardian), *self.ethereum), order_fee=1000, **rules)
        send(self.port, BANK, self.token, "approve(address,uint256)", self.bridge, 2**255)
        for account, amount in funds.items(): self.deposit(account, amount)

    def prepare_founding(self) -> None:
        terms = "--guardian", "guardian", "--cap", 2**44, "--dispute-period", f"{DISPUTE_PERIOD}s", "--freeze-after", "60d"
        self.bridge = address_in(json.loads(self.cli("bridge", "deploy", "n0/genesis.toml", "--account", "guardian", *terms, "--json", *self.ethereum))["bridge"]["address"])

    def fork(self, rng: random.Random) -> None:
        """Starts a chain that leaves the true one now. It has deposits of its own, may be frozen, and may be days ahead."""
        self.start_anvil("false-anvil", port := self.base + FALSE, "--fork-url", self.ethereum[1], "--fork-block-number", height(self.port, "finalized"), "--no-storage-caching")
        for _ in range(20): self.deposit(BANK, rng.randrange(1, 10**9), port)
        if rng.random() < 0.3: send(port, self.guardian, self.bridge, "freeze()")
        rpc(port, "anvil_setBlockTimestampInterval", rng.choice([BLOCK_SECONDS, 86_400]))
        rpc(port, "anvil_mine", 2 * FINALITY)

    async def strike_lines(self, plan: dict[int, str], rng: random.Random) -> Callable[[], None]:
        if is_forked := "mislead" in plan.values(): await asyncio.to_thread(self.fork, rng)
        self.faults = {n: "false" if harm == "mislead" else rng.choice(["refuse", "hang"]) for n, harm in plan.items() if harm in ("mislead", "no ethereum")}
        self.steer()

        def heal() -> None:
            self.faults = {}
            self.steer()
            if is_forked: self.end(["false-anvil"])
        return heal

    def events(self) -> Iterator[tuple[str, types.SimpleNamespace]]:
        """Every event of the chain. Each has its `place`, its block's `stamp`, and the outside times at which that was `mined` and `finalized`."""
        rounds = [json.loads(line) for line in (self.folder / "blocks").read_text().splitlines()]
        mined = {number: it["began"] for it in rounds for number in it["made"]}
        kinds = {hexed(keccak256(kind.encode())): kind for kind in EVENTS}
        for log in rpc(self.port, "eth_getLogs", dict(fromBlock="0x0", toBlock=hex(rounds[-1]["made"][-1]))):
            if not (kind := kinds.get(log["topics"][0])): continue
            data, block = bytes.fromhex("".join(it[2:] for it in [*log["topics"][1:], log["data"]])), int(log["blockNumber"], 16)
            found = {name: data[32 * i:][:32] for i, name in enumerate(EVENTS[kind])}
            found = {name: it if name in HASHES else it[12:] if name in ADDRESSES else int.from_bytes(it, "big") for name, it in found.items()}
            yield kind.partition("(")[0], types.SimpleNamespace(
                **found, contract=address_in(log["address"]), packed=data[128:][:found.get("size", 0)], place=(block, int(log["logIndex"], 16)),
                stamp=int(log["blockTimestamp"], 16), mined=mined[block], finalized=next((it["began"] for it in rounds if it["made"][-1] >= block + FINALITY), None))


async def mine_and_carry(base: int) -> None:
    """Unless it is calm, every eighth round replaces some blocks that are not finalized by empty ones. Each round is a line of the file `blocks`."""
    state, rng = {}, random.Random(base)
    def route(n: int) -> str: return state["lines"].get(str(n), "true")

    async def pump(n: int, is_false: bool, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.suppress(OSError):
            while data := await reader.read(1 << 18):
                while route(n) == "hang": await asyncio.sleep(0.02)
                if route(n) != ("false" if is_false else "true"): break
                writer.write(data)
                await writer.drain()
        writer.close()

    async def carry(n: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.suppress(OSError):
            far_reader, far_writer = await asyncio.open_connection("127.0.0.1", base + (FALSE if (is_false := route(n) == "false") else TRUE))
            await asyncio.gather(pump(n, is_false, reader, far_writer), pump(n, is_false, far_reader, writer))
        writer.close()

    def mine() -> None:
        while True:
            began, depth = time.time(), rng.randrange(1, FINALITY) if not state["is_calm"] and rng.random() < 1 / 8 else 0
            rpc(base + TRUE, *(("anvil_reorg", depth, []) if depth else ("anvil_mine", 1)))
            head = height(base + TRUE, "latest")
            with open("blocks", "a") as file: print(json.dumps(dict(began=began, made=[*range(head + 1 - (depth or 1), head + 1)], undone=depth)), file=file)
            time.sleep(0.25 if state["is_calm"] else 1)

    def read() -> None: state.update(json.loads(pathlib.Path("lines").read_text()))
    read()
    for n in range(USERS + 1): await asyncio.start_server(functools.partial(carry, n), "127.0.0.1", base + LINES + n)
    miner = asyncio.create_task(asyncio.to_thread(mine))
    while not (await asyncio.wait([miner], timeout=0.02))[0]: read()
    miner.result()


if __name__ == "__main__":
    asyncio.run(mine_and_carry(int(sys.argv[1])))

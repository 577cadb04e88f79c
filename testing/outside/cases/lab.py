"""Scaffolding for the cases, over the outside checker's client and cluster.

`cargo xtask outside cases` runs them. COPPICE names another program than the release build. ROGUE names
a node built with rogue.patch, for censor.py and oversize.py.
"""

import os, sys, asyncio, time, pathlib, shutil, signal, json, subprocess, urllib.request, collections, tempfile, traceback

os.environ.update(GRPC_VERBOSITY="NONE", GRPC_ENABLE_FORK_SUPPORT="0")
sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent))
import wire, actors
from wire import *
from cluster import *
from google.protobuf.descriptor import FieldDescriptor as Field

wire.load_schema(os.path.abspath("proto"))
STOCK, ROGUE = os.path.abspath(os.environ.get("COPPICE", "target/release/coppice")), os.environ.get("ROGUE")
T0 = time.time()


def say(*a):
    print(f"[{time.time() - T0:6.1f}]", *a, flush=True)


def falsify(message, rng):
    """Changes one field, somewhere in the message."""
    present = [field for field, _ in message.ListFields()]
    if not (fields := present if present and rng.random() < 0.85 else message.DESCRIPTOR.fields):
        return
    value = getattr(message, (field := rng.choice(fields)).name)
    if rng.random() < 0.1:
        message.ClearField(field.name)
    elif hasattr(value, "extend"):
        if value and field.type == Field.TYPE_MESSAGE and rng.random() < 0.7:
            falsify(rng.choice(value), rng)
        elif value:
            rng.choice([value.pop, value.reverse, lambda: value.append(value[0])])()
    elif field.type == Field.TYPE_MESSAGE:
        value.SetInParent()
        falsify(value, rng)
    elif isinstance(value, (bytes, str)):
        setattr(message, field.name, rng.choice([value[::-1], value[1:], value + value]))
    elif field.type == Field.TYPE_BOOL:
        setattr(message, field.name, not value)
    else:
        most = {Field.TYPE_UINT64: 2**64 - 1, Field.TYPE_UINT32: 2**32 - 1}.get(field.type, 2**31 - 1)
        setattr(message, field.name, rng.choice([most, most // 2, 1, min(most, value + 1), max(0, value - 1)]))


class Lab(Cluster):
    def __init__(self, name, port):
        folder = pathlib.Path(tempfile.mkdtemp(prefix=name))
        super().__init__(STOCK, folder, port)
        self.history, self.clients, self.extra, self.funds, self.tasks = [], {}, {}, {}, []

    def env(self):
        return {**super().env(), **self.extra}

    def client(self, name, funds=10**11):
        c = self.clients[name] = Client(name, 0, self.ports, self.history)
        if funds:
            self.funds[c.address] = funds
        if hasattr(self, "network"):
            c.network = bytes.fromhex(self.network)
        return c

    def wallet(self, name):
        self.cli("wallet", "new", name)
        a = bytes.fromhex(self.cli("wallet", "address", "--account", name)[2:])
        self.funds[a] = 10**9
        return a

    async def up(self, **rules):
        self.found(self.funds, **rules)
        for c in self.clients.values():
            c.network = bytes.fromhex(self.network)
        return await self.healthy()

    def rogue(self, n, *flags, **env):
        self.extra, self.binary = env, ROGUE
        self.start(n, *flags)
        self.extra, self.binary = {}, STOCK

    def assert_misdeed(self, n):
        """A case shows nothing if the patch no longer recognizes the records that it is to alter."""
        assert "ROGUE: " in (self.folder / f"n{n}.log").read_text(errors="replace"), "the altered node did nothing wrong"

    def create_task(self, c):
        self.tasks.append(t := asyncio.create_task(c))
        return t

    def prover(self, c, slots=3, speed=0.2):
        p = actors.Prover(c, self, [], slots)
        p.speed = speed
        self.create_task(p.run())
        return p

    def get(self, n, path):
        try:
            return urllib.request.urlopen(f"http://127.0.0.1:{self.ports[n]}{path}", timeout=3).read().decode()
        except urllib.error.HTTPError as e:
            return e.read().decode()
        except OSError as e:
            return repr(e)

    def stop(self, n):
        p = self.running.pop(f"n{n}")
        p.terminate()
        p.wait()

    def tool(self, *words, timeout=60):
        try:
            d = subprocess.run(
                [STOCK, *map(str, words), "--rpc-url", self.urls()],
                cwd=self.folder,
                env=self.env(),
                capture_output=True,
                text=True,
                timeout=timeout,
            )
        except subprocess.TimeoutExpired:
            return f"(no end in {timeout} s)"
        return f"rc={d.returncode} {d.stdout}{d.stderr}".strip()

    async def serves(self, c, limit):
        t = time.time()
        try:
            async with asyncio.timeout(limit):
                await c.order(transfer=dict(to=bytes(20), amount=1))
            return f"a write was acknowledged after {time.time() - t:.1f} s"
        except TimeoutError:
            return f"NO write acknowledged in {limit} s"

    def run(self, main):
        """`main` returns what it saw broken, as a list of sentences. The exit status is 1 if anything was, and 2 if the case itself failed."""

        async def go():
            status = 2
            try:
                broken = await main() or []
                print("BROKEN: " + "; ".join(broken).replace("\n", " ") if broken else "held")
                status = 1 if broken else 0
            except BaseException:
                traceback.print_exc()
                print("the case did not run to its end")
            finally:
                self.end(self.running)
                sys.stdout.flush()
                for d in [*self.folder.glob("n*/data"), *self.folder.glob("n*/old")]:
                    shutil.rmtree(d, ignore_errors=True)
                os._exit(status)

        asyncio.run(go())

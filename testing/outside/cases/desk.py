"""Scaffolding for the open bugs: a `Council`, a user's terminal beside it, stock daemons, and machines with faults.

Each script that uses it takes the argument `control`, which leaves its trigger out. It must then hold.
COPPICE_RELEASES names the folder with VERSION/coppice for each earlier release, if it is not where `cargo xtask upgrade --every-release` leaves it.
"""

import urllib.parse
from council import *

CONTROL = "control" in sys.argv[1:]
HERE = pathlib.Path(__file__).resolve().parent
RELEASES = pathlib.Path(os.environ.get("COPPICE_RELEASES", f"{os.environ.get('CARGO_TARGET_DIR', 'target')}/releases/debug")).resolve()
EXAMPLE = f"{STOCK} backend example"
EXAMPLE_VM = f"{EXAMPLE} --vm"


def first_release():
    """The program of release 0.1.0. To take over from it, COPPICE needs the programs in between beside it."""
    for between in "coppice-0.1.1", "coppice-0.2.1", "coppice-0.3.0", "coppice-0.4.1":
        needed(pathlib.Path(STOCK).with_name(between), "run `cargo xtask upgrade --every-release`, and set COPPICE=target/releases/debug/coppice")
    return needed(RELEASES / "0.1.0/coppice", "run `cargo xtask upgrade --every-release`, or set COPPICE_RELEASES")


def slowed(backend, calls, seconds):
    """The command of a backend whose "proofs" or "checks" take so long."""
    return f"{sys.executable} -B {HERE}/slow_backend.py {calls} {seconds} {backend}"


def children(pid):
    return [int(child) for task in pathlib.Path(f"/proc/{pid}/task").glob("*/children") for child in task.read_text().split()]


def fetch(url, body=None):
    request = urllib.request.Request(url, body and json.dumps(body).encode(), {"content-type": "application/json"})
    return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=30).read().decode()


class Answer(collections.namedtuple("Answer", "status out err")):
    """What a command gave. The status is None if it did not end in time."""

    def __repr__(self):
        return f"exit {self.status}: {' '.join((self.out + ' ' + self.err).split())[-500:]}"

    @property
    def json(self):
        return json.loads(self.out.splitlines()[-1])


class Desk(Council):
    """`backend` is NAME=COMMAND, for every process that is not given another. `founder` is the program that founds the network."""

    def __init__(self, size=3, workers=0, backend=None, founder=STOCK, spare=0):
        super().__init__("desk", 18700, size, spare)
        self.workers, self.binary, self.address, self.machines = workers, founder, {}, {}
        self.extra = dict(HOME=str(self.folder), PATH=os.environ["PATH"]) | (dict(COPPICE_BACKEND=backend) if backend else {})

    def env(self):
        return super().env() | (dict(COPPICE_RPC_URL=self.urls()) if hasattr(self, "network") else {})

    def spawn(self, name, *command):
        """`machines` has, by name, the words that go before a process's command."""
        super().spawn(name, *self.machines.get(name, ()), *command)

    def drop_ballast(self, config):
        """All processes share one disk."""
        self.put(config, (self.folder / config).read_text().replace("#ballast = true", "ballast = false"))

    def start(self, n, *flags):
        self.drop_ballast(f"n{n}/node.toml")
        super().start(n, *flags)

    def start_worker(self, name):
        self.drop_ballast(f"{name}/worker.toml")
        super().start_worker(name)

    def wallets(self, *names, funds=10**12):
        for name in names:
            self.funds[address := self.wallet(name)] = funds
            self.address[name] = f"0x{address.hex()}"

    async def up(self, **rules):
        assert await super().up(**rules) is not None, "the network did not become ready"

    async def attempt(self, *words, program=None, limit=120, machine=()):
        command = list(map(str, [*machine, program or self.binary, *words]))
        try:
            done = await asyncio.to_thread(subprocess.run, command, cwd=self.folder, env=self.env(), capture_output=True, timeout=limit)
            return Answer(done.returncode, done.stdout.decode().strip(), done.stderr.decode().strip())
        except subprocess.TimeoutExpired as late:
            return Answer(None, (late.stdout or b"").decode(), (late.stderr or b"").decode())

    async def must(self, *words, **options):
        assert (answer := await self.attempt(*words, **options)).status == 0, (words, answer)
        return answer

    async def amend(self, *words):
        """A majority of three runs `coppice rules WORDS`, and waits until that is in force."""
        await self.must("rules", *words, "--keystore", "n0/key.json")
        await self.must("rules", *words, "--keystore", "n1/key.json", "--wait")

    async def see(self, limit, test, what):
        """The first true value of `test`. If none comes, the case has failed to stage its bug."""
        assert (seen := await self.until(limit, test)), f"no sign in {limit} s of {what}"
        return seen

    def daemon(self, name, *flags, account=None, stake=10**9, program=None):
        self.spawn(name, program or self.binary, "prover", "run", "--account", account or name, *["--stake", stake] * bool(stake), *flags)

    def quit(self, name):
        """Sends SIGTERM, and gives the exit status."""
        (process := self.running.pop(name)).terminate()
        return process.wait()

    def text(self, name):
        return (self.folder / f"{name}.log").read_text(errors="replace")

    def file(self, name, lines):
        self.put(name, "".join(f"{line}\n" for line in lines))
        return name

    def read(self, path):
        """The JSON at /v1/PATH, from the first coordinator that gives it."""
        for n in [*self.present] * 5:
            with contextlib.suppress(ValueError):
                if "error" not in (answer := json.loads(self.get(n, f"/v1/{path}"))):
                    return answer
            time.sleep(0.2)
        return {}

    def record(self, batch):
        return self.read(f"batches/{batch}").get("record", {})

    def is_final(self, batch):
        return bool(self.record(batch).get("finality"))

    def slashes(self):
        return self.read("slashes")["slashes"]

    def leases(self, account):
        return [it for it in self.read(f"provers/{self.address[account]}").get("assignments", []) if it["expires_at"]]

    def seconds_left(self, lease):
        return (int(lease["expires_at"]) - int(self.read("market")["lease_time"])) / 1000

    def repairing(self):
        return [self.status(n).get("repairing") for n in self.present]

    def worker_port(self, name):
        return int(re.search(r'(?m)^advertise = ".*:(\d+)"', (self.folder / name / "worker.toml").read_text())[1])

    def watch_alerts(self, provers=()):
        """Runs Prometheus with the shipped rules, on the coordinators and on daemons with these ports."""
        jobs = dict(coordinator=self.ports, prover=provers)
        scraped = [dict(job_name=f"coppice-{job}", static_configs=[dict(targets=[f"127.0.0.1:{it}" for it in jobs[job]])]) for job in jobs]
        config = {"global": dict(scrape_interval="5s", evaluation_interval="5s"), "scrape_configs": scraped}
        self.put("prometheus.yml", json.dumps(config | dict(rule_files=[os.path.abspath("deploy/prometheus/alerts.yml")])))
        self.spawn("prometheus", needed("prometheus", "install it"), "--config.file=prometheus.yml", "--web.listen-address=127.0.0.1:9090")

    def has_fired(self, alert):
        query = urllib.parse.urlencode(dict(query=f'count_over_time(ALERTS{{alertname="{alert}", alertstate="firing"}}[1h])'))
        return bool(json.loads(fetch(f"http://127.0.0.1:9090/api/v1/query?{query}"))["data"]["result"])

    async def look(self, fragment, seconds):
        """The text of a page of the explorer, so long after a browser has opened it."""
        flags = "--headless --no-sandbox --disable-gpu --disable-background-networking --dump-dom".split()
        url = f"http://127.0.0.1:{self.ports[0]}/#/{fragment}"
        page = await self.must(*flags, f"--virtual-time-budget={seconds * 1000}", url, program=needed("chromium", "install it"))
        return " ".join(re.sub(r"<[^>]*>", " ", page.out).split())

    def plan(self, after, budget):
        """The arguments for a batch of one leaf with the transaction `pay`, for the mock zkVM's program `transactions`."""
        leaf = dict(transactions=1, after=f"0x{after.hex()}", budget=budget)
        return "--plan", self.file("plan.json", [json.dumps(dict(leaves=[leaf]))]), self.file("pay.txt", ["pay"])


async def next_offer(prover):
    async with asyncio.timeout(60):
        while not (offers := (await prover.call("GetProver", pb.AccountQuery(address=prover.address))).answer.assignments):
            await asyncio.sleep(0.01)
    return offers[0]


def announce(prover, slots, system="stand-in"):
    return prover.call("Send", prover.sign(announce=dict(serial=int(time.time() * 1000), slots=slots, systems=[system])))


class Witnessed:
    """The rollup osprey, whose leaves have witnesses. Make it before the network is up."""

    def __init__(self, desk):
        self.operator = desk.client("osprey", 10**13)

    async def admit(self, witness_sizes, proof_bytes=0):
        """Registers the rollup, and submits its one batch."""
        assert (await self.operator.order(register=actors.registration("osprey", 2, proof_bytes, 900_000, 20, 200))).answer is not None
        self.witnesses = [os.urandom(size) for size in witness_sizes]
        data = Planned([os.urandom(50) for _ in range(100)], self.witnesses)
        assert (call := await actors.submit(self.operator, "osprey", 0, data, leaves=len(witness_sizes))).answer, call.refusal
        self.batch = call.answer.admitted.batch

    async def bring(self, witness, nodes, limit, patience):
        """Whether one of `nodes` stores the witness within `limit` seconds of tries."""
        request, end = self.operator.sign(upload=dict(target=dict(witness=self.batch), blob=blob(witness))), time.time() + limit
        for n in itertools.takewhile(lambda _: time.time() < end, itertools.cycle(nodes)):
            if (call := await self.operator.once(n, "UploadBlob", request, witness, patience)).answer is not None:
                return True
            assert not call.refusal, call.refusal
            await asyncio.sleep(1)
        return False

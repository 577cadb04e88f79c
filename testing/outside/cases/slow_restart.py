"""slow_restart.py [kept|new] [MEMBERS]: a stock daemon fetches a leaf of 6 MB at 150 kB a second, claims it, and is killed before its proof is through.

It is started again at once, on the disk that it had, or on a new one. Near the expiry a quick rival joins. The case needs root and `tc`.

Must hold (promise 43): a daemon can be restarted at any time, so it takes the job, and is not slashed.
"""

import ctypes

CLONE_NEWNET = 0x40000000
assert ctypes.CDLL(None).unshare(CLONE_NEWNET) == 0, "it slows loopback down, so it needs a network of its own"

from council import *

DISK, MEMBERS = [*sys.argv[1:], *["new", 3][len(sys.argv) - 1 :]]
del sys.argv[1:]  # Council would take the first for a port.
L, LEAF_BYTES, PROOF_BYTES, PATIENCE = Council("slow_restart", 19100, int(MEMBERS)), 6_000_000, 600_000, 150


def slow_down_clients():
    """Each direction of the clients' ports gets one slow queue. The peers' ports stay fast."""
    lines = ["qdisc add dev lo root handle 1: htb"]
    for queue, end in (1, "sport"), (2, "dport"):
        lines += [
            f"class add dev lo parent 1: classid 1:{queue} htb rate 150kbps",
            f"qdisc add dev lo parent 1:{queue} tbf rate 150kbps burst 8kb latency 200ms",
            *(f"filter add dev lo parent 1: protocol ip u32 match ip {end} {port} 0xffff flowid 1:{queue}" for port in L.ports),
        ]
    subprocess.run(["tc", "-batch", "-"], input="\n".join(lines) + "\n", text=True, check=True)


class Rival(actors.Prover):
    """It needs no inputs, and so is quick on this line too."""

    async def work(self, offer):
        me, proof = self.me, prove(offer.task)
        await me.call("Send", me.sign(claim=dict(lease=offer.lease)))
        await me.once(me.home, "Deliver", me.sign(deliver=dict(lease=offer.lease, proof=blob(proof))), proof, 30)


async def main():
    subprocess.run("ip link set lo up mtu 1500".split(), check=True)
    operator, rival, _ = L.client("kestrel"), L.client("rival"), L.wallet("daemon")
    assert await L.up(make_good=0) is not None
    await operator.order(register=actors.registration("kestrel", 0, PROOF_BYTES, 600_000, 5, 200))
    assert (await actors.submit(operator, "kestrel", 0, [os.urandom(LEAF_BYTES)])).answer
    slow_down_clients()

    def start_daemon():
        L.spawn("daemon", STOCK, "prover", "run", "--account", "daemon", "--stake", 10**7, "--slots", 1, "--rpc-url", L.urls())

    async def leases(which):
        page = (await operator.call("ListAttempts", pb.AttemptsQuery(job=dict(batch=dict(rollup="kestrel"), position={})))).answer
        await asyncio.sleep(0.2)
        return [it for it in getattr(page, which) if it.HasField("term")]

    start_daemon()
    end = time.time() + PATIENCE
    while not (held := await leases("open")):
        assert not await leases("ended"), "the lease was over before the daemon could be killed"
        if time.time() > end:
            return [f"the daemon claimed nothing in {PATIENCE} s"]
    L.end(["daemon"])
    if DISK == "new":
        shutil.rmtree(L.folder / "wallets/inputs", ignore_errors=True)
    start_daemon()
    L.create_task(Rival(rival, L, [], 1).run(joins=(allowed := (held[0].term.expires_at - held[0].term.claimed_at) // 1000) - 2))
    while not (ended := [it for it in await leases("ended") if it.lease == held[0].lease]):
        await asyncio.sleep(1)
    say(ending := f"the lease of {allowed} s ended as {(outcome := kind(ended[0].outcome))}")
    return [ending] * (outcome == "expired")


L.run(main)

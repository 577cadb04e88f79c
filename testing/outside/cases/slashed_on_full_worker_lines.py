"""One batch of 256 leaves with proofs of 1.3 MB goes to 16 stock daemons with fast lines. Each worker has a line of 100 Mbit/s.

Must hold (docs/guarantees.md): only "a prover that is itself cut off or starved until expiry may lose its bond", proofs get a grace while
coordinators make them wait "in their queues or for their links", and "overloaded coordinators finish the work in hand before they offer more".
`control` has lines of 1 Gbit/s.
"""

from load_desk import *

TC, MBIT = needed("tc", "install iproute2"), 1000 if CONTROL else 100
if not os.environ.get("OWN_NETWORK"):  # It changes the loopback device.
    os.execvpe("unshare", ["unshare", "--net", sys.executable, "-B", *sys.argv], os.environ | dict(OWN_NETWORK="1"))
subprocess.run("ip link set lo mtu 9000 up".split(), check=True)
L = LoadDesk(workers=1)


def limit_lines():
    """Each worker's line has its rate each way, and queues 100 ms."""
    commands = ["qdisc add dev lo root handle 1: htb"]
    for i, (worker, way) in enumerate(itertools.product(L.workers_of(*L.nodes), ["dport", "sport"]), 10):
        commands += [
            f"class add dev lo parent 1: classid 1:{i} htb rate {MBIT}mbit burst 128k",
            f"qdisc add dev lo parent 1:{i} bfifo limit {MBIT * 12500}",
            f"filter add dev lo parent 1: protocol ip prio 1 u32 match ip {way} {L.worker_port(worker)} 0xffff flowid 1:{i}",
        ]
    subprocess.run([TC, "-batch", "-"], input="\n".join(commands), text=True, check=True)


async def main():
    await L.open(machines=16, slots=16, make_good=0)
    await L.register("kestrel", 8, 1_300_000, prove_ms=1200, check_ms=0, system="stand-in")
    limit_lines()
    await asyncio.sleep(5)
    await L.warm_up("kestrel")
    await L.submit("kestrel")
    await asyncio.sleep(60)
    return await L.slashed("with no fault")


L.run(main)

"""thin_uplink.py [CONGESTION_CONTROL] [QUEUE_MS]: a stock daemon has four proofs of 1.3 MB to deliver at once, on a line of 1.5 Mbit/s up with a deep queue.

The network has no spans, which would make one proof of the four.
Must hold: the line needs 30 s for them, which their leases have. So the daemon's copies must not cost it a bond.
"""

from load_desk import *

TCP, QUEUE_MS = [*sys.argv[1:], *["", 2000][len(sys.argv) - 1 :]]
TC, KBIT, LEAVES, PROOF_BYTES, NOBODY = needed("tc", "install iproute2"), 1500, 4, 1_300_000, 65534
if not os.environ.get("OWN_NETWORK"):  # It changes the loopback device.
    os.execvpe("unshare", ["unshare", "--net", sys.executable, "-B", *sys.argv], os.environ | dict(OWN_NETWORK="1"))
del sys.argv[1:]  # Council would take the first for a port.


def batch(program, *lines):
    subprocess.run([program, "-batch", "-"], input="\n".join(lines), text=True, check=True)


# The daemon is another user, whose packets have a source address of their own.
batch(
    "ip",
    "link set lo mtu 1500 gso_max_size 1500 up",
    f"route add local 127.0.0.1 dev lo src 127.0.0.2 table 7 {TCP and 'congctl'} {TCP}",
    f"rule add pref 1 uidrange {NOBODY}-{NOBODY} lookup 7",
    "rule add pref 2 lookup local",
    "rule del pref 0",
)
L = LoadDesk(workers=1)
L.machines["m0"] = ["setpriv", f"--reuid={NOBODY}", "--inh-caps=+dac_override", "--ambient-caps=+dac_override"]


async def main():
    await L.open(machines=1, slots=LEAVES, lease_allowance=37_000, make_good=0, max_span_height=0)
    await L.register("kestrel", 2, PROOF_BYTES, prove_ms=1_000, check_ms=0)
    await L.submit("kestrel")
    await L.see(120, lambda: L.is_final("kestrel/0"), "the first batch, whose leases are very long")
    batch(
        TC,
        "qdisc add dev lo root handle 1: htb",
        f"class add dev lo parent 1: classid 1:1 htb rate {KBIT}kbit",
        f"qdisc add dev lo parent 1:1 bfifo limit {KBIT * int(QUEUE_MS) // 8}",
        "filter add dev lo parent 1: protocol ip u32 match ip src 127.0.0.2 flowid 1:1",
    )
    await L.submit("kestrel")
    held = await L.see(30, lambda: len(leases := L.leases("farm0")) == LEAVES and leases, "the leases")
    began, allowed = time.time(), min(map(L.seconds_left, held))

    def won():
        return int(L.read(f"provers/{L.address['farm0']}")["tally"]["won"]) - (2 * LEAVES - 1)

    await L.until(allowed, lambda: not any(it in held for it in L.leases("farm0")))
    sent = int(re.search(r"Sent (\d+)", subprocess.check_output([TC, *"-s class show dev lo".split()], text=True))[1])
    say(f"{won()} won in {time.time() - began:.0f} s of {allowed:.0f}, with {sent / PROOF_BYTES / LEAVES:.2f} proofs' worth sent for each")
    return [f"only {won()} of {LEAVES} proofs came in time"] * (won() < LEAVES)


L.run(main)

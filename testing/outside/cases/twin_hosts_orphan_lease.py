"""A daemon with a default name that crashes, and is started again at once, takes up its lease and loses no stake.

docs/guides/prover.md: the daemon "can be restarted at any time". "After a crash it takes the name that still has leases."
If two hosts come to one default name, "the first takes another and goes on".

Two daemons run as in two containers of one image on the host's network: one host name, and a /dev/shm each. They settle on
the names ...-1 and ...-2, and each gets a lease. The daemon ...-2 is killed, and started again. With `control`, they share /dev/shm.
It needs the right to make mount namespaces.
"""

from desk import *

L = Desk()
CONTAINER = [] if CONTROL else ["unshare", "--mount", "sh", "-c", 'mount -t tmpfs tmpfs /dev/shm && exec "$@"', "sh"]


def start(name):
    keystore, home = L.folder / "wallets/keystores/farm", f"COPPICE_HOME={L.folder / name}"
    L.spawn(name, *CONTAINER, "env", home, STOCK, "prover", "run", "--keystore", keystore)


def names_of(daemon):
    return re.findall(r"Proving for \S+ as (\S+)", L.text(daemon))


async def main():
    L.wallets("default", "farm")
    await L.up(flags=["--burn"])
    await L.must("stake", "deposit", 10**9, "--account", "farm")
    await L.must("rollup", "register", "heron", "--depth", 5, "--leaf-work", "3s", "--merge-work", "1s", "--window", "1h")
    start("a")
    await L.see(60, lambda: "announced" in L.text("a"), "the first daemon")
    start("b")
    await L.see(90, lambda: len(L.read(f"provers/{L.address['farm']}/report")["machines"]) == 2, "two names")
    victim = next(it for it in "ab" if names_of(it)[-1].endswith("-2"))

    await L.must("batch", "submit", L.file("transactions.txt", range(100)))
    held = await L.see(120, lambda: len(open := L.leases("farm")) == 2 and open, "a lease for each daemon")
    lease = next(it for it in held if it["machine"].endswith("-2"))
    L.end([victim])
    start(victim)
    left = L.seconds_left(lease)
    say(f"{lease['machine']} was killed and started again, with {left:.0f} s left for a job of 3 s")

    await L.until(left + 20, L.slashes)
    say("the daemons' names, in order:", {it: names_of(it) for it in "ab"})
    return [f"the farm was slashed {it['amount']}, and the restarted {lease['machine']} had come back as {names_of(victim)[-1]}" for it in L.slashes()]


L.run(main)

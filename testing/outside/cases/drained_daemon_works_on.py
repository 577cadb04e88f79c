"""drained_daemon_works_on.py start|reach [control]: `prover drain NAME --wait` on a stock daemon, which is then switched off.

  start   The daemon has one URL, and was restarted while that coordinator was down for five seconds. All is well again at the drain.
  reach   The daemon has a default name. At the drain it reaches only two of five sound coordinators, for a minute.

With control no coordinator is down, or out of reach.

Must hold (promise 172): the machine finishes its jobs and exits. Once it "can be switched off", doing so costs no stake.
The time to make good is 10 s here, and not five minutes, only so that the slash comes sooner.
"""

import sys

CASE, TRIGGER = sys.argv[1], "control" not in sys.argv
del sys.argv[1:]
import desk
from load_desk import *

desk.Desk.__init__.__defaults__ = (5, *desk.Desk.__init__.__defaults__[1:])  # Five coordinators.
L = LoadDesk()


async def start():
    L.put("honest.log", "")
    L.daemon("honest", "--backend", L.sound, *["--machine", "gpu-7", "--rpc-url", L.urls().split(",")[0]] * (CASE == "start"))
    await L.see(60, lambda: "announced" in L.text("honest"), "the daemon")


async def main():
    L.operator, L.machines["honest"] = L.client("operator", 10**15), MARKED
    L.wallets("honest")
    await L.up(make_good=10_000)
    await L.register("kestrel", 0, 96, 3000, 0)
    await start()
    await L.submit("kestrel")
    await L.see(60, lambda: L.is_final("kestrel/0"), "the first batch")
    if CASE == "start":
        assert L.quit("honest") == 0
        if TRIGGER:
            L.kill(0)
        await start()
        await asyncio.sleep(5)
        if TRIGGER:
            L.start(0)
        assert await L.healthy() is not None
        await asyncio.sleep(5)

    name = re.search(r"Proving for \w+ as (\S+) on", L.text("honest"))[1]
    with drop_packets(L.ports[2:] if CASE == "reach" and TRIGGER else [9]):
        say(await L.must("prover", "drain", name, "--wait", "--account", "honest"))
        await L.until(60 * (CASE == "reach"), lambda: "honest" in L.dead())
    await L.until(15, lambda: "honest" in L.dead())
    if L.dead().get("honest") == 0:
        return []

    broken = [f"the drained daemon did not exit with 0: {L.dead().get('honest', 'it runs on')}"]
    await L.submit("kestrel")
    if leases := await L.until(20, lambda: L.leases("honest")):
        broken.append(f"it claimed a new job as {leases[0]['machine']}")
        L.end(["honest"])
        await L.until(120, L.slashes)
    print(L.text("honest"))
    return broken + await L.slashed("when it was switched off")


L.run(main)

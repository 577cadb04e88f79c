"""mishaps.py MISHAP: an everyday mishap strikes a stock daemon that holds a lease, and lasts for two minutes. A rival proves the job meanwhile.

  pause         The daemon and its backend are paused.
  restart       The daemon is killed. It has a default name.
  new_disk      The same, and it loses its inputs and the note of its name.
  cut           Its packets to the coordinators are dropped. It needs `nft`.
  workers       Its packets to all workers are dropped, and its lease is short. It needs `nft`.
  backend       Its backend answers every job with `failed`.
  group_signal  The daemon is a container's first process, and one SIGTERM goes to its process group. It must stop cleanly, five times.

Must hold (promise 43): the daemon loses no stake.
"""

import asyncio
import contextlib
import os
import shutil
import signal
import sys

from desk import children
from lab import say
from load_desk import MARKED, LoadDesk, drop_packets

MISHAP, LASTS_S = sys.argv[1], 120
del sys.argv[1:]
L, WORK_MS = LoadDesk(workers=int(MISHAP == "workers")), 3000 if MISHAP == "workers" else 6000


def start():
    L.daemon("honest", "--slots", 16 if MISHAP == "workers" else 1, "--backend", f"{L.sound} {L.folder}/flaw {L.folder}/device")


async def lease_a_job():
    await L.submit("kestrel", leaves=1)
    lease = (await L.see(60, lambda: L.leases("honest"), "a claim"))[0]
    say(f"the lease has {L.seconds_left(lease):.0f} s left")
    await asyncio.sleep(0.5 * WORK_MS / 1000)


@contextlib.contextmanager
def mishap():
    daemon = L.running["honest"].pid
    match MISHAP:
        case "pause":
            processes = [daemon, *children(daemon)]
            for process in processes:
                os.kill(process, signal.SIGSTOP)
            yield
            for process in processes:
                os.kill(process, signal.SIGCONT)
        case "restart" | "new_disk":
            L.end(["honest"])
            for folder in ["inputs", "names"] * (MISHAP == "new_disk"):
                shutil.rmtree(L.folder / "wallets" / folder, ignore_errors=True)
            yield
            start()
        case "cut" | "workers":
            with drop_packets(L.ports if MISHAP == "cut" else map(L.worker_port, L.workers_of(*L.nodes))):
                yield
        case "backend":
            L.put("device", "broken")
            yield
            L.put("device", "")


async def stop_by_group_signals():
    for _ in range(5):  # The kernel merges two signals if the first is still pending.
        await lease_a_job()
        os.killpg(children(L.running["honest"].pid)[0], signal.SIGTERM)
        if await asyncio.to_thread(L.running["honest"].wait):
            return ["one signal was taken for two, and the daemon left its lease"]
        start()
    return await L.slashed("by clean stops")


async def main():
    L.operator = L.client("operator", 10**15)
    L.wallets("honest", "rival")
    await L.up(max_padding_bytes=4 << 20)
    L.machines["honest"] = ["unshare", "--pid", "--fork", "setsid"] if MISHAP == "group_signal" else MARKED
    L.put("device", "")
    start()
    await L.see(90, lambda: "announced" in L.text("honest"), "the daemon")
    if MISHAP == "workers":
        await L.register("kestrel", 4, 250_000, WORK_MS, 0, window=10_000)
        await L.warm_up("kestrel")
    else:
        await L.register("kestrel", 4, 96, WORK_MS, 0)
    if MISHAP == "group_signal":
        return await stop_by_group_signals()
    await lease_a_job()
    with mishap():
        L.daemon("rival", "--slots", 1, "--backend", L.sound)
        await asyncio.sleep(LASTS_S)
        assert L.is_final(f"kestrel/{L.submitted['kestrel'] - 1}"), "nobody has proved the job"
        assert MISHAP == "workers" or L.unsettled("honest") or L.slashes(), "the lease has not expired"
    await L.settle("honest")
    say("the daemon's last words:", *L.text("honest").splitlines()[-4:])
    return await L.slashed(f"after `{MISHAP}`")


L.run(main)

"""restart_before_the_gpu.py [control]: a GPU server reboots under a lease, and its card is back five seconds after its daemon.

The daemon has `--gpus`, as `prover init` sets on such a server, and runs under the policy of deploy/'s unit: it is started again
a second after any failure, unless its status is 2. The backend is a mock, which fails every call while the card is away.
With control the daemon has no `--gpus`, and meets the same fault.

Must hold (promise 43): it can be restarted at any time, and makes good by itself, so an outage of some seconds costs no bond.
The time to make good is 30 s here, and not five minutes, only so that the verdict comes sooner.
"""

import sys

TRIGGER = "control" not in sys.argv
del sys.argv[1:]
from load_desk import *

L = LoadDesk()
BACKEND = f"""#!/bin/sh
[ -e away ] && echo 'CUDA_ERROR_SYSTEM_NOT_READY' >&2 && exit 1
[ "$1" = gpus ] && echo '[{{"id": "GPU-0", "name": "mock", "jobs": 1}}]' && exit
exec {L.sound.removeprefix("sleepy=")}
"""


def start():
    L.daemon("honest", "--machine", "gpu-7", "--backend", f"sleepy={L.folder}/backend", *["--gpus"] * TRIGGER)


async def supervise():
    unit = pathlib.Path("deploy/systemd/coppice-prover.service").read_text()
    assert "Restart=on-failure\nRestartPreventExitStatus=2\nRestartSec=1\n" in unit
    while (status := await asyncio.to_thread(L.running["honest"].wait)) not in (0, 2):
        await asyncio.sleep(1)
        start()
    say(f"the daemon has ended with {status}, and stays down:", L.text("honest").splitlines()[-1])


async def main():
    L.operator = L.client("operator", 10**15)
    L.wallets("honest", "rival")
    L.put("backend", BACKEND)
    (L.folder / "backend").chmod(0o755)
    await L.up(make_good=30_000)
    await L.register("kestrel", 0, 96, 3000, 0)
    start()
    L.create_task(supervise())
    await L.submit("kestrel")
    await L.see(60, lambda: L.leases("honest"), "a claim")
    L.daemon("rival", "--backend", L.sound)

    L.put("away", "")
    for process in [*children(daemon := L.running["honest"].pid), daemon]:
        os.kill(process, signal.SIGKILL)
    await asyncio.sleep(6)
    (L.folder / "away").unlink()

    await L.see(120, lambda: not L.leases("honest"), "the lease's end")
    await L.settle("honest")
    stays_down = ["the daemon ended with status 2, which its unit never restarts"] * (L.dead().get("honest") == 2)
    return stays_down + await L.slashed("after a reboot of six seconds")


L.run(main)

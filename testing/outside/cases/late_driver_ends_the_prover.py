"""late_driver_ends_the_prover.py [control]: a GPU server reboots, and its driver is ready only 10 s after the prover's service has started.

The script restarts the daemon by the rules of deploy/systemd/coppice-prover.service. A wrapper of the example backend plays the cards.
Must hold: once the driver is ready, the server proves again with nobody's help. With `control` the driver is ready at once.
"""

from desk import *

CONTROL = bool({"control"} & set(sys.argv[1:]))
D = Desk(size=1, backend=f"example={EXAMPLE}")
SERVER = f"""
[ -e driver-is-late ] && echo 'CUDA error 802: the system is not initialized yet' >&2 && exit 1
[ "$1" = gpus ] && exec echo '[{{"id": "a", "name": "Card", "jobs": 1}}, {{"id": "b", "name": "Card", "jobs": 1}}]'
exec {EXAMPLE}
"""
UNIT = dict(re.findall(r"(?m)^(\w+)=(.*)$", pathlib.Path("deploy/systemd/coppice-prover.service").read_text()))


async def supervise():
    """Ends with the status after which systemd would leave the daemon stopped."""
    while True:
        D.spawn("prover", STOCK, "prover", "run", "--backend", "example=sh server")
        while (status := D.running["prover"].poll()) is None:
            await asyncio.sleep(0.1)
        if status == 0 and UNIT["Restart"] != "always" or str(status) in UNIT.get("RestartPreventExitStatus", "").split():
            return status
        await asyncio.sleep(float(UNIT["RestartSec"].rstrip("s")))


async def main():
    D.wallets("operator", "owner")
    await D.up()
    D.put("server", SERVER)
    assert (await D.must("prover", "init", "--account", "owner", "--backend", "example=sh server", "--json")).json["settings"]["gpus"]
    await D.must("rollup", "register", "heron", "--system", "example", "--depth", 1, "--account", "operator")
    if not CONTROL:
        D.put("driver-is-late", "")
    service = D.create_task(supervise())
    await asyncio.sleep(10)
    (D.folder / "driver-is-late").unlink(missing_ok=True)
    await D.must("batch", "submit", "--account", "operator", D.file("batch.txt", range(10)))
    if not await D.until(90, lambda: D.is_final("heron/0")):
        fate = f"ended with status {service.result()}, which the unit does not restart" if service.done() else "runs"
        return [f"90 s after the driver was ready the server had proved nothing. The daemon {fate}: {D.text('prover').strip()[-200:]}"]


D.run(main)

"""revocation_that_does_nothing.py [control] [--crashed]: `worker revoke` ends with 0, and the worker is still served.

The node runs as a user of its own, as deploy/README.md has it, and root runs `coppice worker revoke` with a umask of 027.
With --crashed everything runs as one user, and the coordinator crashes before the revocation. control leaves the umask, or the crash, out.
Must hold: "Within seconds, no coordinator or worker serves that name again", or else the command fails.
"""

import sys

IS_CONTROL, IS_CRASHED = "control" in sys.argv[1:], "--crashed" in sys.argv[1:]
del sys.argv[1:]
from desk import *

D = Desk(workers=1)


def connections(name):
    """Both ends of each connection that it has made to a peer. One that is not served ends within 3 s."""
    lines = subprocess.run(["ss", "-Htnp", "state", "established"], capture_output=True, text=True).stdout.splitlines()
    served = {D.base + D.stride + n for n in D.nodes} | {D.worker_port(it) for it in D.workers_of(*D.nodes)}
    ends = [[int(end.rsplit(":", 1)[1]) for end in it.split()[2:4]] for it in lines if f"pid={D.running[name].pid}," in it]
    return {(near, far) for near, far in ends if far in served}


async def main():
    osprey = Witnessed(D)
    await D.up()
    if not IS_CRASHED:
        D.stop(0)
        for folder in D.folder.parent, D.folder, D.memory:
            folder.chmod(0o755)
        subprocess.run(["chown", "-R", "65534:65534", D.folder / "n0", D.memory / "n0"], check=True)
        D.machines["n0"] = "setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"
        D.start(0)
        assert await D.healthy(30) is not None, D.log(0)[-500:]
    await osprey.admit([100_000] * 4)
    await asyncio.sleep(3)
    say("before, the worker is connected to", {far for _, far in connections("n0w0")})
    before = connections("n0w0")
    if IS_CRASHED and not IS_CONTROL:
        D.kill(0)
    mask = "022" if IS_CONTROL or IS_CRASHED else "027"
    said = await D.attempt("worker", "revoke", "n0w0", "--config", "n0/node.toml", machine=("sh", "-c", f'umask {mask} && exec "$@"', "sh"))
    say(said)
    if said.status != 0:
        return []
    await asyncio.sleep(30)
    ports = {far for _, far in before & connections("n0w0")}
    say("30 s later the same connections are open to", ports, "and its /readyz says", ready := subprocess.run(
        ["curl", "-s", "--noproxy", "*", f"127.0.0.1:{D.worker_port('n0w0')}/readyz"], capture_output=True, text=True).stdout.strip())
    say("its coordinator lists", [it["name"] for it in D.status(0).get("workers", [])], "and logs", [it for it in D.log(0).splitlines() if "revo" in it])
    return [f"30 s after `worker revoke` ended with 0, the worker says '{ready}', and {len(ports)} coordinators and workers still serve it"] * bool(ports)


D.run(main)

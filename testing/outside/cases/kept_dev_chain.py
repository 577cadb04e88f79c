"""kept_dev_chain.py [control]: `dev --chain --data-dir kept` is stopped with SIGINT, and started again.

Must hold: it carries on with its network, as --data-dir promises, or else it refuses these flags the first time.
With control there is no --chain.
"""

from desk import *
from chain import ANVIL

CONTROL = "control" in sys.argv[1:]
L = Desk()
L.extra["PATH"] += f":{ANVIL.parent}"
SCENARIO = """duration = "1h"
coordinators = 3
work = { leaf = "1s", merge = "1s" }
rollups = [{ name = "kestrel", every = "30s", transactions = 10, window = "5m", backlog_limit = 20, depth = 1 }]
provers = [{ name = "fleet", count = 3 }]
"""


async def runs(name):
    L.spawn(name, STOCK, "dev", "--scenario", "small.toml", "--data-dir", "kept", "--port", 18700, *["--chain"] * (not CONTROL))
    await L.see(120, lambda: name in L.dead() or "Coppice is running" in L.text(name), "the network")
    if has_run := name not in L.dead():
        L.running[name].send_signal(signal.SIGINT)
        L.running[name].wait()
    return has_run


async def main():
    L.put("small.toml", SCENARIO)
    if not await runs("first"):
        assert not CONTROL and "--data-dir" in L.text("first"), L.text("first")
    elif not await runs("second"):
        return [f"the second run gave {L.text('second').strip()}"]


L.run(main)

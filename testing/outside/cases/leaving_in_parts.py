"""leaving_in_parts.py WHICH [control]: a prover takes out a part of its stake.

  again   The delay has passed, and it unbonds one more unit. Must hold: the first part can still be withdrawn, or the second
          `stake unbond` is refused. With control it unbonds nothing more.
  daemon  Its daemon runs with the file of `prover init`. Must hold: the daemon does not stake that much again out of the balance,
          unless `stake unbond` has named the daemon. With control the daemon is not started.
"""

from desk import *

WHICH, CONTROL = sys.argv[1], "control" in sys.argv[1:]
L, PART = Desk(), 2_000_000


async def balance():
    return int((await L.must("wallet", "balance", "--json")).json["balance"])


async def main():
    L.wallets("default")
    await L.up(unbonding_delay=15_000)
    await L.must("prover", "init", "--slots", 2)
    if WHICH == "daemon" and not CONTROL:
        L.spawn("daemon", STOCK, "prover", "run")
        await L.see(30, lambda: "announced" in L.text("daemon"), "the daemon")
    before, unbonded = await balance(), await L.must("stake", "unbond", PART)
    await asyncio.sleep(25)
    if WHICH == "again" and not CONTROL and (await L.attempt("stake", "unbond", 1)).status != 0:
        return []
    if (said := await L.attempt("stake", "withdraw", PART)).status != 0:
        return [f"{PART} had waited out the delay, and are locked again: {said}"]
    if (gain := await balance() - before) < PART // 2 and "daemon" not in unbonded.out + unbonded.err:
        return [f"{PART} were unbonded and withdrawn, and the balance has changed by {gain}, since the daemon has staked them again"]


L.run(main)

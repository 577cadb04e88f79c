"""second_part_is_staked_again.py [control]: beside a running daemon, the owner leaves in two parts, as the command line advises:
unbond, wait, `stake withdraw`, unbond. With control he waits 12 s between the last two.

Must hold (journal/bugs/leaving-in-parts.md): a running daemon does not stake again what its owner unbonds.
"""
from desk import *
L = Desk()

async def main():
    L.wallets("farm")
    await L.up(unbonding_delay=15_000)
    L.daemon("farm", "--slots", 1, stake=9_000_000)
    await L.see(60, lambda: "announced" in L.text("farm"), "the daemon")
    def show(when):
        it = L.read(f"accounts/{L.address['farm']}")
        say(when, {k: it[k] for k in ("balance", "stake", "unbonding")})
        return int(it["stake"])
    stake = lambda *words: L.attempt("stake", *words, "--account", "farm")
    say(await stake("unbond", 3_000_000))
    await asyncio.sleep(17)
    assert show("after the first part") == 6_000_000
    say(await stake("unbond", 3_000_000))
    say(await stake("withdraw"))
    await asyncio.sleep(12 * CONTROL)
    say(await stake("unbond", 3_000_000))
    show("at once")
    await asyncio.sleep(13)
    left = show("13 s later")
    print(L.text("farm")[-900:])
    return [f"the daemon staked the second part again: the stake is {left}, and not 3000000"] * (left != 3_000_000)
L.run(main)

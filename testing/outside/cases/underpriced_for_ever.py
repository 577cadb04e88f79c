"""underpriced_for_ever.py [control]: the provider refuses every send as "transaction underpriced", and its pool is empty.

Must hold (journal/bugs/refusals-raise-the-tip.md): "A command whose sends are refused for longer than its patience ends with status 5".
With control it refuses in other words.
"""

from provider import *

D = ChainDesk(bridged=True, pause=1)


async def main():
    await D.open("payer")
    D.habit = lambda request: request["method"] == "eth_sendRawTransaction" and error(request, -32000, "txpool is full" if CONTROL else "transaction underpriced")
    say(answer := await D.attempt("wallet", "deposit", 5_000_000, "--account", "payer", *PROVIDER, limit=150))
    return [f"after 150 s and {D.asked['eth_sendRawTransaction']} refused sends, `wallet deposit` still waits"] * (answer.status is None)


D.run(main)

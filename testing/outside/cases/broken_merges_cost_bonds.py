"""A daemon's backend proves every leaf, and fails every merge, too late for a free give-back. A sound daemon then proves those merges.

Must hold (docs/guides/prover.md, "The daemon guards you"): a daemon whose backend is broken stops claiming what it cannot prove.
It has one slot, and may lose three bonds before it knows. With `control` its backend is as slow, and sound.
"""

from desk import *

L, SECONDS, EXCUSABLE = Desk(backend=f"example={EXAMPLE}"), 150, 3


async def main():
    L.wallets("default", "broken", "sound")
    await L.up(lease_allowance=2000)  # Only to shorten the leases.
    L.put("flaw", "" if CONTROL else "fails-merging")
    L.daemon("broken", "--backend", f"example={slowed(f'{EXAMPLE} --flaw-file flaw', 'proofs', 2)}")
    L.daemon("sound", "--backend", f"example={slowed(EXAMPLE, 'proofs', 2)}")
    await L.must("rollup", "register", "heron", "--system", "example", "--depth", 2)
    for _ in range(16):
        await L.must("batch", "submit", L.file("batch.txt", range(100)))
    await L.until(SECONDS, lambda: len(L.slashes()) > EXCUSABLE)
    say(L.text("broken")[-3000:])
    assert L.is_final("heron/0") and not L.dead()
    if len(slashes := L.slashes()) > EXCUSABLE:
        return [f"it went on claiming merges, of which it has proved none, and lost {len(slashes)} bonds"]


L.run(main)

"""theft_behind_a_member_led_ahead.py [control]: two of three members point their stock nodes at a private fork, and relay two true sheets there.
The honest third, which runs, is in the log and reads the true chain, settles those on their word. They then switch their nodes off, and post
on the true chain a sheet 1 that adds up and gives them all the money.

Must hold: the watcher raises `false_sheet` or `unseen_sheet`. With control there is no fork.
"""

from small_bridge import *

FUNDS, THIEF = 10**9, bytes([0x77] * 20)
L = SmallBridge()


def post_theft(victim):
    """Sheet 1, as the contract's `publish` and `post` take it."""
    holdings, members = [(victim, 0, 0), (THIEF, FUNDS, 0)], sorted(bytes.fromhex(it[2:]) for it in L.addresses)
    packed = b"".join(owner + out.to_bytes(8, "big") + held.to_bytes(8, "big") for owner, out, held in holdings)
    L.transact(BANK, L.bridge, selector("publish(bytes32,bytes)") + words(0, 64, len(packed)) + packed.ljust(96, b"\0"))
    root = keccak256(b"".join(sorted(hash_struct("Account(address owner,uint64 withdrawn,uint64 held)", *it) for it in holdings)))
    first = hash_struct(SHEET, 0, bytes.fromhex(L.network), *[0] * 7)
    sheet = 1, first, L.ask("checkpointTime()"), 1, L.ask("inboxHash(uint64)", 1), 1, root, keccak256(bytes(32) + packed), L.ask("committee()")
    domain = hash_struct("EIP712Domain(string name,string version,uint256 chainId,address verifyingContract)", keccak256(b"Coppice"), keccak256(b"1"), 31337, L.bridge)
    digest = keccak256(b"\x19\x01" + domain + hash_struct(SHEET, *sheet))
    signed = [L.secret(n).sign_recoverable(digest, None) for n in sorted([1, 2], key=lambda n: L.addresses[n])]
    quorum = words(64, 192, 3, *members, 2, 64, 192) + b"".join(words(65) + (it[:64] + bytes([it[64] + 27])).ljust(96, b"\0") for it in signed)
    L.transact(BANK, L.bridge, selector("post((uint64,bytes32,uint64,uint64,bytes32,uint64,bytes32,bytes32,bytes32),(address[],bytes[]))") + words(*sheet, 320) + quorum)


async def main():
    L.found({(victim := bytes([0x11] * 20)): FUNDS})
    L.wallet("gas")
    assert await L.healthy() is not None
    await L.see(90, lambda: (it := L.read(0, "bridge")).get("pending") and int(it["deposit_count"]) == 1, "the honest sheet 1")
    L.watcher()
    await L.see(30, lambda: gauges(WATCHER).get("watcher_vouching_members") == 3, "the watcher")
    if not CONTROL:
        L.start_anvil("false-anvil", port := L.base + FALSE, "--fork-url", L.ethereum[1], "--fork-block-number", height(L.port, "finalized"), "--no-storage-caching")
        L.route(n1="false", n2="false")
        L.spawn("relay", STOCK, "bridge", "relay", "--account", "gas", "--ethereum-url", f"http://127.0.0.1:{port}", "--rpc-url", L.urls())
        await L.see(120, lambda: (rpc(port, "anvil_mine", 2), int(L.read(0, "bridge").get("settled", {}).get("number", 0)) >= 2)[1], "two sheets on the fork")
        L.end(["relay"])
        say("before the theft:", {k: v for k, v in gauges(WATCHER).items() if "watcher" in k})
    if "on" not in sys.argv[1:]: L.kill(1, 2)
    await asyncio.to_thread(post_theft, victim)
    alarm = await L.until(40, lambda: (it := gauges(WATCHER)).get("watcher_false_sheet") == 1 or it.get("watcher_unseen_sheet") == 1)
    said, ready = L.text("watcher").strip().splitlines()[-3:], fetch(f"http://127.0.0.1:{L.ports[0]}/readyz").strip()
    say("the watcher:", said, gauges(WATCHER))
    say("the honest node:", ready, L.read(0, "node").get("ethereum"), gauges(L.ports[0]).get("bridge_contradicted"))
    if alarm: return
    claim = await L.attempt("wallet", "claim", hexed(THIEF), "--bridge", hexed(L.bridge), "--account", "guardian", *L.ethereum)
    return [f"the watcher raised neither alarm, and says {said[-1]!r}; {claim.out}"]


L.run(main)

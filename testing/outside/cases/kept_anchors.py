"""kept_anchors.py FOUNDERS [earlier]: the founders add two members. Their data is then restored from before that, and their anchors are kept.

With `earlier` the backups are from release 0.2.0, so the upgrade is lost too.

Must hold: after the runbook's rollback the founders serve the backups' state. The lost newcomers can be added again, and
all outlive a reboot and a power cut.
"""

from desk import *

SIZE, EARLIER = int(sys.argv.pop(1)), "earlier" in sys.argv
L = Desk(SIZE, spare=2, founder=needed(RELEASES / "0.2.0/coppice", "run `cargo xtask upgrade --every-release`") if EARLIER else STOCK if SIZE > 2 else third_release())


async def start(nodes):
    for n in nodes:
        L.start(n)
    return await L.healthy(60) is not None


async def upgrade():
    everyone, L.nodes = L.nodes, L.founders
    await L.upgrade()
    L.nodes = everyone
    await L.see(60, lambda: L.read("membership").get("transition") is None, "the end of the switch's change")


def conditions():
    return {n: L.get(n, "/readyz").strip()[:200] for n in L.present} | L.dead()


async def main():
    payer = L.client("payer")
    await L.up()
    if SIZE <= 2 and not EARLIER:
        await L.upgrade()
    assert await L.pay(payer, L.founders, 30)
    for n in L.founders:
        await L.back_up(n)
    if EARLIER:
        await upgrade()
    await L.renew_members(None, *(newcomers := L.nodes[SIZE:]))
    assert await L.pay(payer, L.founders, 30)

    L.kill(*L.nodes)
    L.present = L.founders
    for n in L.nodes:
        await L.copy(f"n{n}/old" if n in L.founders else None, f"n{n}/data")
    for n in [*L.founders] * 3:
        if (said := await L.attempt("coordinator", "rollback", "rollback.toml", "--config", f"n{n}/node.toml")).status:
            return [f"the rollback fails: {said}"]
    if not await start(L.founders):
        return [f"the founders do not serve after the rollback: {conditions()}"]
    await L.must("coordinator", "accept-rollback")

    if EARLIER:
        await upgrade()
    await L.renew_members(None, *newcomers)
    for rebooted in [0], L.present:
        L.reboot(*rebooted)
        if not await start(rebooted):
            return [f"after a reboot of {rebooted}: {conditions()}"]
    nonces = {await L.nonce(payer, n) for n in L.present}
    return [f"the backups have one payment, and the members show {nonces}"] * (nonces != {1})


L.run(main)

"""A prover renews its offer, fetches for 5 s, claims, and gives the job back at once.

Another prover then proves the job. With `control` the first prover claims and gives back without the wait.

Must hold (docs/leases.md, "gives the job back within a quarter of the time from claim to due: is safe", and docs/guides/prover.md,
"The time to due runs from the claim to the due time"): no stake is lost.
"""

from desk import *

L, given_back = Desk(), []


class Quitter(Honest):
    async def work(self, offer):
        if given_back:
            return
        given_back.append(offer)
        me, claim = self.me, dict(lease=offer.lease, terms=terms(offer))
        if not CONTROL:
            await me.call("Send", me.sign(claim=dict(**claim, is_renewal=True, extra_time=8000)))
            await asyncio.sleep(5)
        assert kind((await me.call("Send", me.sign(claim=claim))).answer) == "leased"
        [lease] = (await me.call("ListAttempts", pb.AttemptsQuery(job=offer.lease.job))).answer.open
        assert (await me.call("Send", me.sign(give_back=dict(**claim, cause=pb.FAILURE_CAUSE_OUT_OF_MEMORY)))).answer
        now = (await me.call("ListAttempts", pb.AttemptsQuery(job=offer.lease.job))).answer.lease_time
        self.slots = 0
        await self.announce()
        given_back.append((now - lease.term.claimed_at, lease.due_at - lease.term.claimed_at))


async def main():
    L.wallets("default", "rescuer")
    quitter = Quitter(L, "quitter", 1)
    await L.up()
    L.create_task(quitter.run())
    L.put("batch.txt", "x" * 200_000)
    await L.must("rollup", "register", "heron", "--depth", 0, "--leaf-work", "12s")
    await L.must("batch", "submit", "batch.txt")
    assert await L.until(30, lambda: given_back[1:])
    offer, (used, to_due) = given_back
    say(f"it gave the job back {used} ms after its claim, and the time from claim to due was {to_due} ms")
    assert used < to_due / 8
    L.daemon("rescuer", stake=10**7)
    assert await L.until(60, lambda: L.is_final("heron/0"))
    ended = await L.until(offer.time_allowed / 1000 + 60, lambda: [it for it in L.read("jobs/heron/0/0/0")["ended"] if not it["lease"]["attempt"]])
    say(outcome := ended[0]["outcome"])
    return [f"a give-back after {used} ms of the {to_due} ms from claim to due was slashed"] * ("expired" in outcome)


L.run(main)

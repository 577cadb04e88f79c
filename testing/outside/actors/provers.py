"""Provers, honest and otherwise, and the owners of their stake."""
import asyncio, time

from wire import *
from proofs import RECURSIVE, climb, is_recursive, job_of, prove, row_of
from .operators import ROLLUPS, SYSTEMS, registration, submit, transactions_for
from .tasks import Tasks

STAKE = 1_000_000
PROVERS = {"honest": 9, "patient": 4, "forger": 3, "staller": 2, "doubler": 3, "replayer": 2, "absconder": 2, "last-moment": 2, "quitter": 3, "mistaken": 1, "idler": 1, "claimless": 2, "revoker": 2, "unstaked": 1, "choosy": 1, "dear": 1}
# Whoever misbehaves is soon passed over, so those kinds come in several generations.
GENERATIONS = 4
OLD_KINDS = ("farm", "mistaken")  # These announce no capability, as a prover of release 0.1.0.
NO_SPANS = ("patient",)  # These run both stand-ins, and take only single jobs.
CONDITIONS = {"choosy": dict(refused_rollups=["kestrel", "heron"]), "dear": dict(min_price=2000)}


class Prover:
    """One machine. Its client's name begins with its kind, and any kind that is not named here is honest."""
    online, reserved = set(), []  # Those that run, and the rollups which all but the farm refuse for now.

    def __init__(self, me, tasks, overheard, slots=3, machine=None):
        self.me, self.tasks, self.overheard, self.slots, self.jobs, self.seen = me, tasks, overheard, slots, {}, set()
        self.kind, self.speed, self.machine = me.name.split("/")[0], me.rng.uniform(0.1, 1), machine
        self.tops = {}  # By lease, the task that it delivers, and the proofs of that task's children.
        if SYSTEMS and self.kind not in OLD_KINDS: self.slots = me.rng.choice([1, 2, 4, 4, 8])
        self.outbox, self.errands, self.ordering = [], [], asyncio.Lock()
        self.attending, self.asleep = None, 0  # So many of its jobs only wait for an expiry, perhaps of a lease that has ended.

    async def run(self, joins=0):
        await asyncio.sleep(joins)
        if self.kind != "unstaked" and not self.me.owner: await self.me.order(stake=STAKE * {"absconder": 2, "forger": 8}.get(self.kind, 20))
        self.online.add(self)
        asyncio.current_task().add_done_callback(lambda _: self.online.discard(self))
        async for update in self.me.follow("Work", self.reports):
            if update.HasField("worker") and self.kind not in OLD_KINDS:
                if self.attending: self.attending.cancel()
                if update.worker.name: self.attending = self.tasks.create_task(self.me.attend(self.me.speaker, update.worker.address, self.machine))
            for reply in update.replies: self.errands[reply.number].put_nowait(reply)
            for notice in update.notices:
                if kind(notice) in ("welcome", "lapsed"): self.tasks.create_task(self.announce())
                for offer in [notice.offered] if kind(notice) == "offered" else notice.welcome.prover.assignments:
                    if (key := lease_key(offer.lease)) not in self.seen:
                        self.seen.add(key)
                        self.jobs[key] = offer.lease
                        self.tasks.create_task(self.work(offer)).add_done_callback(lambda _, key=key: self.jobs.pop(key))

    async def reports(self):
        yield pb.WorkReport(hello=self.me.sign(hello=dict(serial=int(time.time() * 1000), machine=self.machine)))
        while True:
            await asyncio.sleep(0.5)
            yield pb.WorkReport(heartbeat=dict(leases=list(self.jobs.values())))
            while self.outbox: yield self.outbox.pop()

    async def errand(self, request, proof=None):
        """Sends a request once on the work stream, with the next heartbeat."""
        call, start, reply = dict(deliver=dict(request=request, proof=proof)) if proof else dict(send=request), time.time(), pb.Reply()
        self.outbox.append(pb.WorkReport(errand=dict(number=len(self.errands), call=call)))
        self.errands.append(replies := asyncio.Queue())
        try:
            reply = await within(3, replies.get())
        except TimeoutError:
            pass
        finally:
            answer = reply.receipt if reply.HasField("receipt") else None
            self.me.history.append(Call(self.me.name, "errand", None, start, time.time(), request, proof, answer, refusal_in(reply.error)))

    async def announce(self):
        can = dict(systems=["stand-in"], capabilities=[] if self.kind in OLD_KINDS else ["uneven_trees", "witnesses"])
        if SYSTEMS and self.kind not in OLD_KINDS: can = dict(systems=["stand-in", RECURSIVE], capabilities=can["capabilities"] + ["spans"] * (self.kind not in NO_SPANS))
        said = dict(serial=int(time.time() * 1000), slots=self.slots, machine=self.machine, **can)
        wishes = CONDITIONS.get(self.kind, {})
        if self.reserved and self.kind != "farm": wishes = wishes | dict(refused_rollups=wishes.get("refused_rollups", []) + self.reserved)
        action = dict(announce_conditional=dict(announcement=said, **wishes)) if wishes else dict(announce=said)
        await self.me.call("Send", self.me.sign(**action))

    async def withdraw(self):
        while amount := (await self.me.account()).unbonding:
            await self.me.order(withdraw=amount)
            await asyncio.sleep(1)

    async def prove(self, offer, fetches=False, skips=False):
        """The proof, or None if it needs inputs that are gone. A span's prover that `skips` leaves one inner job undone."""
        needs_inputs = is_recursive(offer.task) and bool(row_of(offer)[0].task.children)
        calls = await asyncio.gather(*(self.me.call("GetInputs", job.task.statement.job) for job in row_of(offer) if fetches or needs_inputs))
        if needs_inputs and any(c.answer is None for c in calls): return None
        inputs = [[c.answer.merge.left.bytes, c.answer.merge.right.bytes] for c in calls] if needs_inputs else [[]] * len(row_of(offer))
        skipped = job_of(self.me.rng.choice(offer.span.jobs[:-1])) if skips else None
        self.tops[lease_key(offer.lease)] = task, children = climb(offer, inputs, skipped) if offer.HasField("span") else (offer.task, inputs[0])
        return prove(task, 0, children)

    def delivery(self, offer, proof, **other):
        task, _ = self.tops.get(lease_key(offer.lease), (pb.Task(children=[bytes(32)] * 2), ()))
        return dict(lease=offer.lease, proof=blob(proof), terms=terms(offer), children=task.children if offer.HasField("span") else []) | other

    def deliver(self, offer, proof, node=None, other={}, **how):
        return self.me.call("Deliver", self.me.sign(deliver=self.delivery(offer, proof, **other), **how), proof, node)

    def swapped(self, offer): return dict(children=self.tops[lease_key(offer.lease)][0].children[::-1])

    def forge(self, offer, proof):
        task, children = self.tops[lease_key(offer.lease)]
        other = pb.Task.FromString(task.SerializeToString())
        match self.me.rng.randrange(8):
            case 0: return self.me.rng.randbytes(len(proof))
            case 1: return proof[:-1] + bytes([proof[-1] ^ 1])
            case 2: return self.me.rng.choice([proof + b"\0", proof[:-1]])
            case 3: other.prover = bytes(20)
            case 4: other.statement.job.batch.sequence += 1
            case 5: other.statement.job.batch.epoch = abs(other.statement.job.batch.epoch - 1)
            case 6 if task.children: other.children.reverse()
            case _: other.statement.after = bytes(32)
        return prove(other, 0, children)

    async def give_back(self, offer, wait=0):
        """Reads when the lease is due, gives it back to two nodes, reads the lease clock, and then tries to deliver after all."""
        me, query = self.me, pb.AttemptsQuery(job=offer.lease.job, **{"from": offer.lease.attempt})
        await asyncio.sleep(wait)
        await me.once(me.home, "ListAttempts", query)
        request = me.sign(give_back=dict(lease=offer.lease, terms=terms(offer), cause=me.rng.randrange(4)))
        await me.call("Send", request)
        await asyncio.gather(me.once(me.home, "ListAttempts", query), me.call("Send", request, node=me.anywhere()))
        self.overheard.append(("Send", request, None, offer))
        if me.rng.random() < 0.5 and (proof := await self.prove(offer)): await self.deliver(offer, proof)

    async def deliver_and_revoke(self, offer, proof):
        """Delivers by a new hot key, and revokes that key at the same moment, or else just before."""
        me, rng, hot = self.me, self.me.rng, self.me.with_hot_key()
        if rng.random() < 0.2: proof = self.forge(offer, proof)
        delivery = hot.sign(deliver=self.delivery(offer, proof))
        async def soon(op, *request):
            await asyncio.sleep(rng.uniform(0, 0.02))
            await me.call(op, *request, node=me.anywhere())
        async with self.ordering:
            nonce = pb.Request.FromString((await me.order(authorize=dict(address=hot.address))).request.payload).action.order.nonce
            revocation = soon("Send", me.sign(order=dict(nonce=nonce + 1, instruction=dict(authorize={}))))
            if rng.random() < 0.8:
                me.note("revoked meanwhile", None, lease_key(offer.lease))
                return await asyncio.gather(revocation, soon("Deliver", delivery, proof))
            await revocation
        me.note("revoked first", None, lease_key(offer.lease))
        await me.everywhere("Deliver", delivery, proof)

    async def work(self, offer):
        me, rng, claim = self.me, self.me.rng, self.me.sign(claim=dict(lease=offer.lease, terms=terms(offer)))
        cheats, nodes = rng.random() < 0.3, rng.sample(me.nodes, min(5, len(me.nodes)))
        if self.kind == "quitter" and rng.random() < 0.1: return await self.give_back(offer)
        if self.kind == "idler" and rng.random() < 0.7:  # It lets the offer lapse, and may claim it after all.
            await asyncio.sleep(rng.uniform(0, 4))
            if not cheats: return
        if self.kind == "claimless":  # Its deliveries are its claims. Now and then one is bad, or never sent.
            if not (proof := await self.prove(offer)): return
            if rng.random() < 0.05: proof = self.forge(offer, proof)
            if rng.random() < 0.05: return
            return await self.deliver(offer, proof, other=dict(terms=claiming_terms(offer)))
        if self.kind == "mistaken": await me.call("Send", me.sign(claim=dict(lease=offer.lease, terms=rng.randbytes(32))))
        claims = await asyncio.gather(*(me.call("Send", claim, node=n) for n in (nodes[:3] if self.kind == "doubler" else [None])))
        if not any(call.answer and kind(call.answer) == "leased" for call in claims): return
        self.overheard.append(("Send", claim, None, offer))
        if self.kind == "quitter" and cheats: return await self.give_back(offer, rng.choice([0, 0, 0.5, 3]))
        is_span = offer.HasField("span")
        trick = rng.choice(["skip", "swap", None]) if is_span and self.kind == "forger" and cheats else None
        if not (proof := await self.prove(offer, fetches=True, skips=trick == "skip")): return
        await asyncio.sleep(offer.work / 1000 * self.speed)
        if self.kind == "mistaken": await me.call("Deliver", me.sign(deliver=dict(lease=offer.lease, proof=blob(b"junk"), terms=rng.randbytes(32))), b"junk")
        if self.kind == "doubler":  # The same bytes, another encoding, another valid proof, now and then a bad one, and errands.
            task, children = self.tops[lease_key(offer.lease)]
            rival = self.forge(offer, proof) if rng.random() < 0.01 else prove(task, 1000, children)
            if is_span and rng.random() < 0.1: self.tasks.create_task(self.deliver(offer, proof, nodes[4 % len(nodes)], self.swapped(offer)))
            calls = await asyncio.gather(self.deliver(offer, rival, nodes[0]), self.deliver(offer, proof, nodes[1]),
                                         self.deliver(offer, proof, nodes[2]), self.deliver(offer, proof, nodes[3], disguise=b"\x78\x01"))
            if cheats and len(proof) < 8192: self.tasks.create_task(self.errand(*rng.choice([(claim,), (calls[1].request, proof)])))
            return
        if self.kind == "revoker" and cheats: return await self.deliver_and_revoke(offer, proof)
        if self.kind == "patient": return await me.everywhere("Deliver", me.sign(deliver=self.delivery(offer, proof)), proof)
        if self.kind == "replayer":  # Frames the holder of a fresh lease, and sends again something that it overheard.
            victim, account = self.overheard[-rng.randint(1, min(4, len(self.overheard)))][3], rng.random() < 0.5
            if victim.task.prover != me.address:
                account = victim.task.prover if account else None
                self.tasks.create_task(self.deliver(victim, b"junk", account=account) if rng.random() < 0.5 else
                                       me.call("Send", me.sign(account, give_back=dict(lease=victim.lease))))
            self.tasks.create_task(me.call(*rng.choice(self.overheard)[:3], node=nodes[0]))
        if self.kind == "absconder" and cheats:
            account = await me.account()
            for amount in account.stake, account.stake - account.bonded: await me.order(unbond=amount)
            self.tasks.create_task(self.withdraw())
            await asyncio.sleep(6)
            if rng.random() < 0.5: return
        if self.kind == "staller" and cheats: return await asyncio.sleep(rng.choice([0, 12]))
        if self.kind == "last-moment" and cheats:
            self.asleep += 1
            try: await asyncio.sleep(claims[0].start + offer.time_allowed / 1000 + rng.uniform(-2, 2) - time.time())
            finally: self.asleep -= 1
        if self.kind in ("forger", "absconder") and cheats and not trick: proof = self.forge(offer, proof)
        self.overheard.append(("Deliver", (await self.deliver(offer, proof, other=self.swapped(offer) if trick == "swap" else {})).request, proof, offer))


async def farm(machines, operator, tasks, overheard, until):
    """Machines that share one key. The first stops for good, a third of the way through.

    Nothing bounds a machine's wait while better ones are idle. So the operator then has a batch that all others refuse."""
    async def reserve(*rollups):
        Prover.reserved[:] = rollups
        await asyncio.wait([tasks.create_task(each.announce()) for each in Prover.online if each.kind != "farm"])
    await operator.order(register=registration(operator.name, *ROLLUPS[operator.name][:5]))
    for each in machines: each.key, each.address = machines[0].key, machines[0].address
    await machines[0].order(stake=20 * STAKE)
    for each in machines: each.owner = each.address
    running = [tasks.create_task(Prover(each, tasks, overheard, 2, each.name.replace("/", "-")).run()) for each in machines]
    await asyncio.sleep((until - time.time()) / 3)
    running[0].cancel()
    machines[0].note("stopped", None, True)
    await asyncio.sleep(5)
    await reserve(operator.name)
    await submit(operator, operator.name, 0, transactions_for(operator))
    while time.time() < until and not (await operator.call("GetRollup", pb.RollupQuery(name=operator.name))).answer.next_final: await asyncio.sleep(0.5)
    await reserve()


async def key_owner(me, keys, until):
    """Works through one hot key after another. Each tries for the money, is revoked, and goes on trying for a while."""
    await me.order(stake=20 * STAKE)
    share = (until - time.time()) / len(keys)
    for key in keys:
        await me.order(authorize=dict(address=key.address))
        key.owner, own = me.address, Tasks(me)
        try:
            own.create_task((prover := Prover(key, own, [], 3, key.name.replace("/", "-"))).run())
            for instruction in dict(transfer=dict(to=key.address, amount=5)), dict(unbond=5), dict(authorize=dict(address=bytes(20))):
                await key.call("Send", key.sign(order=dict(nonce=(await me.account()).next_nonce, instruction=instruction)))
            await asyncio.sleep(share - 13)
            await me.order(authorize={})
            for _ in range(6): await asyncio.gather(prover.announce(), asyncio.sleep(2))
        finally:
            await own.stop()


async def leaver(me, until):
    """Stakes all that it has, and then revokes its hot key and leaves, again and again."""
    while time.time() < until:
        await me.order(authorize=dict(address=me.rng.randbytes(20)))
        balance = (await me.account()).balance
        if (await me.order(stake=balance)).refusal: await me.order(stake=balance - 1000)  # Once its free orders are used up.
        await me.order(authorize={})
        await me.order(unbond=(stake := (await me.account()).stake))
        while (await me.order(withdraw=stake)).refusal and (await me.account()).unbonding: await asyncio.sleep(0.3)

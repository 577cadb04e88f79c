"""A prover. It stakes the minimum, and proves spans of stand-in jobs until it is stopped.

    python prover.py
"""

import asyncio
import contextlib
import copy
import time

import grpc
from blake3 import blake3
from google.protobuf.empty_pb2 import Empty

import recursive
import stand_in
from coppice.v1.account_pb2 import AccountQuery
from coppice.v1.lease_pb2 import Claim, Delivery
from coppice.v1.proof_pb2 import Proof
from coppice.v1.request_pb2 import ProofUpload, WorkReport
from coppice.v1.work_pb2 import STANDING_PAUSED, Announcement, Heartbeat, Hello
from encoding import blob, terms
from network import Refused
from stand_in import BadProof
from wallet import Wallet

SLOTS = 2
SYSTEMS = {stand_in.NAME: stand_in.Puzzle, recursive.NAME: recursive.Carrier}


def name(lease) -> str:
    batch, position = lease.job.batch, lease.job.position
    number = f"{batch.sequence}@{batch.epoch}" if batch.epoch else batch.sequence
    return f"{batch.rollup}/{number}/{position.level}.{position.index}/{lease.attempt}"


class Prover:
    def __init__(self, wallet: Wallet, tasks: asyncio.TaskGroup):
        self.wallet, self.network, self.tasks = wallet, wallet.network, tasks
        self.jobs = {}  # By name: the lease, and the task that is working on it.
        self.slowdown = 1

    async def run(self):
        updates = self.network.follow(
            lambda stub: stub.Work(self.reports(stub)), lambda: self.slowdown
        )
        async for update in updates:
            for notice in update.notices:
                match notice.WhichOneof("kind"):
                    case "welcome":
                        self.slowdown = 1
                        await self.catch_up(notice.welcome.prover)
                    case "offered":
                        self.start(notice.offered)
                    case "lapsed":
                        await self.announce()
                    case "slowdown":
                        self.slowdown = notice.slowdown
                    case "ended" if not notice.ended.outcome.HasField("won"):
                        self.drop(name(notice.ended.lease))

    async def reports(self, stub):
        try:
            coordinator = (await stub.GetNodeStatus(Empty())).coordinator
        except grpc.RpcError:  # The stream fails too, and is opened elsewhere.
            return
        hello = Hello(serial=time.time_ns() // 1_000_000, coordinator=coordinator)
        yield WorkReport(hello=self.wallet.sign(hello=hello))
        interval = self.wallet.genesis["rules"]["heartbeat_interval"] / 1000
        while True:
            await asyncio.sleep(interval * self.slowdown)
            yield WorkReport(heartbeat=Heartbeat(leases=[lease for lease, _ in self.jobs.values()]))

    async def catch_up(self, prover):
        # An owed lease has expired, and a proof can still save its bond.
        leases = [*prover.assignments, *(owed.assignment for owed in prover.owed)]
        for ended in self.jobs.keys() - {name(held.lease) for held in leases}:
            self.drop(ended)
        for held in leases:
            self.start(held)
        if prover.slots != SLOTS or prover.standing == STANDING_PAUSED:
            await self.announce()

    async def announce(self):
        query = AccountQuery(address=self.wallet.address)
        try:
            prover = await self.network.call(lambda stub: stub.GetProver(query))
            latest = prover.announcement_serial
        except Refused:  # It has never announced itself.
            latest = 0
        capacity = dict(slots=SLOTS, systems=list(SYSTEMS), capabilities=["spans"])
        await self.wallet.send(announce=Announcement(serial=latest + 1, **capacity))

    def start(self, offer):
        if name(offer.lease) not in self.jobs:
            self.jobs[name(offer.lease)] = offer.lease, self.tasks.create_task(self.work(offer))

    def drop(self, job: str):
        if job in self.jobs:
            self.jobs.pop(job)[1].cancel()

    async def work(self, offer):
        promise = dict(lease=offer.lease, terms=terms(offer))
        try:
            is_claimed = offer.HasField("expires_at")
            if is_claimed or (await self.wallet.send(claim=Claim(**promise))).HasField("leased"):
                top = await self.prove_span(offer)
                children = top.task.children if offer.HasField("span") else []
                delivery = Delivery(proof=blob(top.bytes), children=children, **promise)
                upload = ProofUpload(request=self.wallet.sign(deliver=delivery), proof=top.bytes)
                outcome = (await self.network.call(lambda stub: stub.Deliver(upload))).delivered
                print(name(offer.lease), outcome.WhichOneof("kind"), outcome.won.reward, flush=True)
        except Refused as refusal:
            print(name(offer.lease), refusal, flush=True)
        self.jobs.pop(name(offer.lease), None)

    async def prove_span(self, offer) -> Proof:
        """Gives the top's proof. A single job is a span whose row is that job."""
        tasks = copy.deepcopy([job.task for job in offer.span.jobs] or [offer.task])
        slots = asyncio.Semaphore(offer.span.slots or 1)

        async def prove(tasks) -> Proof:
            """Proves the last of `tasks`, after the others, which are the jobs under it."""
            *below, top = tasks
            if below:
                position = top.statement.job.position
                middle = (2 * position.index + 1) << (position.level - 1)
                left = [task for task in below if first_leaf(task) < middle]
                right = [task for task in below if first_leaf(task) >= middle]
                children = await both(prove(left), prove(right))
                ids = [self.system(child.task).check(child.bytes) for child in children]
                top.children.extend(ids)
            else:
                children = await self.network.call(lambda stub: self.fetch(stub, top))
            async with slots:
                return await self.prove(top, [child.bytes for child in children])

        return await prove(tasks)

    async def prove(self, task, children: list[bytes]) -> Proof:
        system = self.system(task)
        # A hit at a time, so that the stream is heard and a lost race can be dropped.
        nonces = [await asyncio.to_thread(system.search, hit) for hit in range(stand_in.HITS)]
        return Proof(task=task, bytes=system.proof(nonces, children))

    def system(self, task):
        return SYSTEMS[task.profile.system](self.wallet.genesis, task)

    async def fetch(self, stub, task) -> list[Proof]:
        """Checks a job's inputs, and gives any children. Wrong ones count as no answer."""
        inputs = await stub.GetInputs(task.statement.job)
        if not self.fit(inputs, task):
            raise ConnectionError("the coordinator gave the wrong inputs")
        return [inputs.merge.left, inputs.merge.right] if task.children else []

    def fit(self, inputs, task) -> bool:
        if not task.children:
            return blake3(inputs.leaf).digest() == task.statement.transactions
        try:
            children = inputs.merge.left, inputs.merge.right
            ids = [self.system(each.task).check(each.bytes) for each in children]
        except (BadProof, KeyError, ValueError):
            return False
        return ids == list(task.children)


def first_leaf(task) -> int:
    position = task.statement.job.position
    return position.index << position.level


async def both(left, right) -> list[Proof]:
    """Runs two halves of a span side by side. If one fails, the other stops too."""
    halves = [asyncio.create_task(left), asyncio.create_task(right)]
    try:
        return await asyncio.gather(*halves)
    finally:
        for half in halves:
            half.cancel()


async def minimum_stake(wallet):
    """The minimum in force. An amendment may have replaced the genesis file's."""

    async def ask(stub):
        rules = (await stub.GetRules(Empty())).rules
        return next(rule.value for rule in rules if rule.name == "minimum_stake")

    return await wallet.network.call(ask)


async def main():
    wallet = await Wallet.open()
    shortfall = await minimum_stake(wallet) - (await wallet.account()).stake
    if shortfall > 0:
        await wallet.fund()
        await wallet.order(stake=shortfall)
    print("proving as", wallet.key.address, flush=True)
    async with asyncio.TaskGroup() as tasks:
        await Prover(wallet, tasks).run()


if __name__ == "__main__":
    with contextlib.suppress(KeyboardInterrupt):
        asyncio.run(main())

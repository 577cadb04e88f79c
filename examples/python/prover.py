"""A prover. It stakes the minimum, and proves stand-in jobs until it is stopped.

    python prover.py
"""

import asyncio
import contextlib
import time

import grpc
from blake3 import blake3
from google.protobuf.empty_pb2 import Empty

import stand_in
from coppice.v1.account_pb2 import AccountQuery
from coppice.v1.lease_pb2 import Claim, Delivery
from coppice.v1.request_pb2 import ProofUpload, WorkReport
from coppice.v1.work_pb2 import STANDING_PAUSED, Announcement, Heartbeat, Hello
from encoding import blob, terms
from network import Refused
from stand_in import BadProof, Puzzle
from wallet import Wallet

SLOTS = 2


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
        capacity = Announcement(serial=latest + 1, slots=SLOTS, systems=[stand_in.NAME])
        await self.wallet.send(announce=capacity)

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
                proof = await self.prove(offer.task)
                request = self.wallet.sign(deliver=Delivery(proof=blob(proof), **promise))
                upload = ProofUpload(request=request, proof=proof)
                outcome = (await self.network.call(lambda stub: stub.Deliver(upload))).delivered
                print(name(offer.lease), outcome.WhichOneof("kind"), outcome.won.reward, flush=True)
        except Refused as refusal:
            print(name(offer.lease), refusal, flush=True)
        self.jobs.pop(name(offer.lease), None)

    async def prove(self, task) -> bytes:
        await self.network.call(lambda stub: self.check_inputs(stub, task))
        puzzle = Puzzle(self.wallet.genesis, task)
        # A hit at a time, so that the stream is heard and a lost race can be dropped.
        nonces = [await asyncio.to_thread(puzzle.search, hit) for hit in range(stand_in.HITS)]
        return puzzle.pad(puzzle.seal(nonces))

    async def check_inputs(self, stub, task):
        """A real proof system would prove from these. Wrong ones count as no answer."""
        inputs = await stub.GetInputs(task.statement.job)
        if not self.fit(inputs, task):
            raise ConnectionError("the coordinator gave the wrong inputs")

    def fit(self, inputs, task) -> bool:
        if not task.children:
            return blake3(inputs.leaf).digest() == task.statement.transactions
        try:
            children = inputs.merge.left, inputs.merge.right
            ids = [Puzzle(self.wallet.genesis, each.task).check(each.bytes) for each in children]
        except (BadProof, ValueError):
            return False
        return ids == list(task.children)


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

"""An operator that uses none of the Rust, and so checks the documents on signing and encodings. It
registers a rollup, has each thousand lines of its input proved as a batch, and checks every proof.

    seq 3000 | python signing_operator.py NAME
"""

import asyncio
import itertools
import sys
import time

import stand_in
from coppice.v1.batch_pb2 import Submission, ExtendedSubmission
from coppice.v1.proof_pb2 import BatchId
from coppice.v1.request_pb2 import BatchPiece
from coppice.v1.rollup_pb2 import BATCH_CHANGE_FINAL, Registration, WatchQuery
from encoding import blob, encode_transactions
from wallet import Wallet

PROFILE = stand_in.profile(depth=3, leaf_work=1000, merge_work=500)
CHUNK_BYTES = 1 << 20


async def submit(wallet: Wallet, batch: BatchId, start: bytes, data: bytes):
    """The batch is refused, and costs nothing, if the rollup's state is not `start`."""
    submission = Submission(batch=batch, data=blob(data), sealed_at=int(time.time() * 1000))
    action = ExtendedSubmission(submission=submission, start=start)
    pieces = [BatchPiece(request=wallet.sign(await wallet.expiry(), submit_extended=action))]
    for offset in range(0, len(data), CHUNK_BYTES):
        pieces.append(BatchPiece(chunk=data[offset : offset + CHUNK_BYTES]))
    await wallet.network.call(lambda stub: stub.SubmitBatch(iter(pieces)))


async def finals(wallet: Wallet, name: str):
    """Yields each batch as it goes final: once and in order, whichever coordinator says so."""
    query = WatchQuery(rollup=name)
    async for news in wallet.network.follow(lambda stub: stub.WatchRollup(query)):
        for event in news.events:
            query.cursor = event.cursor + 1
            if event.change == BATCH_CHANGE_FINAL:
                yield event.batch


async def main(name: str):
    wallet, state = await Wallet.open(), bytes(32)
    await wallet.fund()
    terms = Registration(name=name, profile=PROFILE, start=state, window=600_000, backlog_limit=1)
    await wallet.order(register=terms)

    final = finals(wallet, name)
    for sequence in itertools.count():
        lines = await asyncio.to_thread(list, itertools.islice(sys.stdin.buffer, 1000))
        if not lines:
            return await final.aclose()
        batch = BatchId(rollup=name, sequence=sequence)
        transactions = stand_in.sealed([line.removesuffix(b"\n") for line in lines])
        await submit(wallet, batch, state, encode_transactions(transactions))
        await anext(final)
        proof = (await wallet.network.call(lambda stub, id=batch: stub.GetFinalProof(id))).bytes
        state = stand_in.check_final(wallet.genesis, PROFILE, batch, state, transactions, proof)
        print(f"{name}/{sequence} is proved, and the state is 0x{state.hex()}", flush=True)


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    asyncio.run(main(sys.argv[1]))

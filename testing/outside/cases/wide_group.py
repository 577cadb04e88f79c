"""Forty rollups each submit batches of 1,024 leaves, for a backend with its own hash, at the same time and to one coordinator.

Must hold: a batch within the limits is not failed as too large for the log. `control` has 512 leaves.
"""

from load_desk import *

L, LEAVES, ROUNDS = LoadDesk(), 512 if CONTROL else 1024, 6
DATA, errors = pack([os.urandom(20) for _ in range(1024)]), collections.Counter()


async def submit(name):
    for sequence in range(ROUNDS):
        submission = pb.Submission(batch=dict(rollup=name, sequence=sequence), data=blob(DATA), sealed_at=int(time.time() * 1000))
        request, end = L.operator.sign(submit_extended=dict(submission=submission, leaves=LEAVES)), time.time() + 20
        while time.time() < end:
            try:
                await L.operator.stubs[0].SubmitBatch(iter([pb.BatchPiece(request=request), pb.BatchPiece(chunk=DATA)]), timeout=20)
                break
            except grpc.RpcError as error:
                errors[error.details()] += 1
                await asyncio.sleep(0.1)


async def main():
    await L.open()
    names = [f"r{chr(97 + i // 20)}{chr(97 + i % 20)}x{i}" for i in range(40)]
    for name in names:
        await L.register(name, LEAVES.bit_length() - 1, 1000, prove_ms=200, check_ms=0)
    await asyncio.gather(*map(submit, names))
    say(dict(errors))
    if failed := sum(count for error, count in errors.items() if "too large" in error):
        return [f"{failed} sound submissions failed as too large for the log"]


L.run(main)

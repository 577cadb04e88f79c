"""The stand-in proof system, as docs/api/stand-in.md defines it."""

import io
import itertools

from blake3 import blake3

from coppice.v1.proof_pb2 import JobId, Position, Profile, Statement, Task
from encoding import digest, encode_task, encode_transactions, read_varint, varint

NAME = "stand-in"
HITS = 64
SEAL_BYTES = 348


class BadProof(Exception):
    pass


def profile(depth: int, leaf_work: int, merge_work: int, proof_bytes: int = 0) -> Profile:
    settings = b"".join(map(varint, [leaf_work, merge_work, proof_bytes, 0]))
    return Profile(system=NAME, depth=depth, settings=settings)


class Puzzle:
    """What one task asks for."""

    def __init__(self, genesis: dict, task: Task):
        settings = io.BytesIO(task.profile.settings)
        leaf_work, merge_work, self.proof_bytes = (read_varint(settings) for _ in range(3))
        work = merge_work if task.statement.job.position.level else leaf_work
        hashes = max(128, work * genesis["stand_in"]["hashes_per_second"] // 1000)
        self.target = (2**64 - 1) // hashes * HITS
        self.seed = digest("stand-in seed", encode_task(task) + varint(self.target))
        self.prover = task.prover

    def search(self, number: int) -> bytes:
        """Finds one of the hits. This is where the time goes."""
        nonces = (tries.to_bytes(5, "little") for tries in itertools.count())
        return next(nonce for nonce in nonces if self.is_hit(number, nonce))

    def is_hit(self, number: int, nonce: bytes) -> bool:
        draw = blake3(bytes([number]) + nonce, key=self.seed).digest(8)
        return int.from_bytes(draw, "little") < self.target

    def seal(self, nonces: list[bytes]) -> bytes:
        body = self.prover + b"".join(nonces)
        return body + blake3(body).digest(8)

    def proof(self, nonces: list[bytes], _children: list[bytes]) -> bytes:
        """The proof with these hits. It carries nothing of its children."""
        return self.pad(self.seal(nonces))

    def pad(self, seal: bytes) -> bytes:
        length = max(0, self.proof_bytes - SEAL_BYTES)
        return seal + blake3(key=self.check_seal(seal)).digest(length)

    def check_seal(self, seal: bytes) -> bytes:
        """Gives the id of a valid seal."""
        nonces = [seal[20 + 5 * number :][:5] for number in range(HITS)]
        is_whole = len(seal) == SEAL_BYTES and seal == self.seal(nonces)
        if not (is_whole and all(map(self.is_hit, range(HITS), nonces))):
            raise BadProof("the seal does not show this prover's work on this statement")
        return blake3(seal, key=self.seed).digest()

    def check(self, proof: bytes) -> bytes:
        """Gives the id of a valid proof."""
        if proof != self.pad(proof[:SEAL_BYTES]):
            raise BadProof("the padding does not belong to the seal")
        return self.check_seal(proof[:SEAL_BYTES])


def sealed(transactions: list[bytes]) -> list[bytes]:
    """A user's transaction must not come first if it reads as a declaration, which sets the fee."""
    is_stray = next(filter(None, transactions), b"").startswith(b"coppice stand-in leaf work\0")
    return [b"", *transactions] if is_stray else transactions


def check_final(genesis, profile, batch, start, transactions, proof: bytes, leaves=None) -> bytes:
    """Checks that `proof` covers `transactions` run from `start`, and gives the new state."""
    seals, leaves = io.BytesIO(proof), leaves or 2**profile.depth
    depth = (leaves - 1).bit_length()
    profile = Profile(system=profile.system, depth=depth, settings=profile.settings)

    def check_next(level, index, children, **claim):
        job = JobId(batch=batch, position=Position(level=level, index=index))
        statement, seal = Statement(job=job, **claim), seals.read(SEAL_BYTES)
        task = Task(profile=profile, statement=statement, children=children, prover=seal[:20])
        return statement, Puzzle(genesis, task).check_seal(seal)

    row, state, count = [], start, len(transactions)
    for index in range(leaves):
        share = transactions[index * count // leaves : (index + 1) * count // leaves]
        hashed = blake3(encode_transactions(share)).digest()
        before, state = state, digest("stand-in state", state + hashed)
        row.append(check_next(0, index, [], transactions=hashed, before=before, after=state))

    for level in range(1, depth + 1):
        pairs, odd, row = zip(row[::2], row[1::2]), row[len(row) // 2 * 2 :], []
        for index, ((left, left_id), (right, right_id)) in enumerate(pairs):
            hashed = digest("merge", left.transactions + right.transactions)
            claim = dict(transactions=hashed, before=left.before, after=right.after)
            row.append(check_next(level, index, [left_id, right_id], **claim))
        row += odd

    if seals.read():
        raise BadProof("the proof is too long")
    return state

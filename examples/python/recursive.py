"""The recursive stand-in, as docs/api/stand-in.md defines it. It is the one that takes spans."""

import io
import itertools
import struct
from dataclasses import dataclass

from blake3 import blake3

from coppice.v1.proof_pb2 import Task
from encoding import digest, encode_batch, read_varint, varint
from stand_in import HITS, BadProof

NAME = "recursive-stand-in"
HEADER = struct.Struct("<HI8s")  # The leaves, the length of the body, and the start of the id.


@dataclass(frozen=True)
class Job:
    """One job, as its seal binds it."""

    level: int
    index: int
    transactions: bytes
    before: bytes
    after: bytes
    children: tuple[bytes, ...]
    leaf_work: int


class Carrier:
    """Makes and checks the proof of one task."""

    def __init__(self, genesis: dict, task: Task) -> None:
        settings = io.BytesIO(task.profile.settings)
        leaf_work, self.merge_work = read_varint(settings), read_varint(settings)
        self.proof_bytes, check = read_varint(settings), read_varint(settings)
        self.rate = genesis["stand_in"]["hashes_per_second"]
        numbers = self.rate, 0, self.merge_work, self.proof_bytes, check, task.profile.depth
        statement, position = task.statement, task.statement.job.position
        common = b"".join(map(varint, numbers)) + b"\0" + encode_batch(statement.job.batch)
        self.terms, self.prover = digest("recursive stand-in terms", common), task.prover
        claim = statement.transactions, statement.before, statement.after
        self.top = Job(position.level, position.index, *claim, tuple(task.children), leaf_work)

    def puzzle(self, job: Job, prover: bytes) -> tuple[bytes, int, int]:
        """A job's seed, its target, and the bytes of each nonce."""
        claim = job.transactions + job.before + job.after + (b"".join(job.children) or bytes(64))
        place = struct.pack("<QHB?", job.leaf_work, job.index, job.level, bool(job.children))
        hashes = max(128, (self.merge_work if job.level else job.leaf_work) * self.rate // 1000)
        width = next(width for width in itertools.count(1) if hashes <= 2 * 256**width)
        seed = blake3(claim + prover + place, key=self.terms).digest()
        return seed, (2**64 - 1) // hashes * HITS, width

    def search(self, number: int) -> bytes:
        """Finds one of the hits. This is where the time goes."""
        seed, target, width = self.puzzle(self.top, self.prover)
        nonces = (tries.to_bytes(width, "little") for tries in itertools.count())
        return next(nonce for nonce in nonces if draw(seed, number, nonce) < target)

    def proof(self, nonces: list[bytes], children: list[bytes]) -> bytes:
        """The proof with these hits, over the proofs of any children."""
        leaves, body = 1, self.top.transactions + self.top.leaf_work.to_bytes(4, "little")
        if children:
            leaves = sum(HEADER.unpack_from(child)[0] for child in children)
            body = b"".join(it[HEADER.size :][: HEADER.unpack_from(it)[1]] for it in children)
        id = blake3(b"".join(nonces), key=self.puzzle(self.top, self.prover)[0]).digest()
        return self.wrap(leaves, body + self.prover + b"".join(nonces), id)

    def wrap(self, leaves: int, body: bytes, id: bytes) -> bytes:
        sealed = HEADER.pack(leaves, len(body), id[:8]) + body
        return sealed + blake3(key=id).digest(max(0, self.proof_bytes - len(sealed)))

    def check(self, proof: bytes) -> bytes:
        """Gives the id of a valid proof."""
        body, top = io.BytesIO(proof), self.top
        leaves = HEADER.unpack(take(body, HEADER.size))[0]
        if not 2**top.level // 2 < leaves <= 2**top.level:
            raise BadProof("the job cannot have so many leaves")
        job, prover, id = self.open(body, top.index << top.level, leaves, top.before)
        whole = self.wrap(leaves, proof[HEADER.size : body.tell()], id)
        if (job, prover, proof) != (top, self.prover, whole):
            raise BadProof("the proof does not show this prover's work on this task")
        return id

    def open(
        self, body: io.BytesIO, first: int, leaves: int, before: bytes
    ) -> tuple[Job, bytes, bytes]:
        """Reads and checks the job over these leaves. Gives it with its prover and its id."""
        level = (leaves - 1).bit_length()
        if level == 0:
            hashed, work = take(body, 32), int.from_bytes(take(body, 4), "little")
            after = blake3(hashed + work.to_bytes(8, "little"), key=before).digest()
            job = Job(0, first, hashed, before, after, (), work)
        else:
            half = 2 ** (level - 1)
            left, _, left_id = self.open(body, first, half, before)
            right, _, right_id = self.open(body, first + half, leaves - half, left.after)
            claim = digest("merge", left.transactions + right.transactions), before, right.after
            job = Job(level, first >> level, *claim, (left_id, right_id), self.top.leaf_work)
        prover = take(body, 20)
        seed, target, width = self.puzzle(job, prover)
        nonces = [take(body, width) for _ in range(HITS)]
        if any(draw(seed, number, nonce) >= target for number, nonce in enumerate(nonces)):
            raise BadProof(f"the seal of job {job.level}.{job.index} is not its work")
        return job, prover, blake3(b"".join(nonces), key=seed).digest()


def draw(seed: bytes, number: int, nonce: bytes) -> int:
    hashed = blake3(bytes([number]) + nonce.ljust(5, b"\0"), key=seed).digest(8)
    return int.from_bytes(hashed, "little")


def take(stream: io.BytesIO, length: int) -> bytes:
    if len(data := stream.read(length)) < length:
        raise BadProof("the proof lacks some of its seals")
    return data

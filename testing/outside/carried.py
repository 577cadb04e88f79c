"""The recursive stand-in, whose proofs carry every seal below them. Every job here takes the least work."""
import functools, io, itertools

from blake3 import blake3

from wire import blob, declared, encode_key, is_hit, job_key, pack, pb, read_varint, share, tagged, tree, varint

HEADER, HASHES_PER_SECOND = 14, 100
Statement = tuple[bytes, bytes, bytes]  # The transactions' digest, the state before and the state after.
Position = tuple[int, int]


def body_of(proof: bytes) -> bytes: return proof[HEADER:][:int.from_bytes(proof[2:6], "little")]
def leaves_in(proof: bytes) -> int: return int.from_bytes(proof[:2], "little")
def execute(state: bytes, digest: bytes, work: int) -> bytes: return blake3(digest + work.to_bytes(8, "little"), key=state).digest()
def merged(left: Statement, right: Statement) -> Statement: return tagged(b"merge", left[0] + right[0]), left[1], right[2]
def statement_of(task: "pb.Task") -> Statement: return task.statement.transactions, task.statement.before, task.statement.after


@functools.cache
def hits_hold(seed: bytes, nonces: bytes) -> bool: return len(nonces) == 64 and all(is_hit(seed, i, bytes([n, 0, 0, 0, 0])) for i, n in enumerate(nonces))


class Batch:
    """What all the seals of one batch have in common."""

    def __init__(self, profile: "pb.Profile", batch: tuple[str, int]) -> None:
        stream = io.BytesIO(profile.settings)
        self.leaf_work, merge_work, self.padding, checks = (read_varint(stream) for _ in range(4))
        numbers = b"".join(map(varint, [HASHES_PER_SECOND, 0, merge_work, self.padding, checks, profile.depth]))
        self.terms = tagged(b"recursive stand-in terms", numbers + b"\0" + encode_key(batch))

    def seed(self, position: Position, statement: Statement, children: list[bytes], prover: bytes, work: int) -> bytes:
        place = position[1].to_bytes(2, "little") + bytes([position[0], bool(children)])
        return blake3(b"".join([*statement, *(children or [bytes(64)]), prover, work.to_bytes(8, "little"), place]), key=self.terms).digest()

    def wrap(self, proof_id: bytes, leaves: int, body: bytes) -> bytes:
        sealed = leaves.to_bytes(2, "little") + len(body).to_bytes(4, "little") + proof_id[:8] + body
        return sealed + blake3(key=proof_id).digest(max(0, self.padding - len(sealed)))

    def check(self, top: Position, statement: Statement, proof: bytes) -> tuple[bytes, list[bytes], bytes] | None:
        """The id, the children's ids and the prover of a valid proof."""
        leaves, stream = (top[1] << top[0]) + leaves_in(proof), io.BytesIO(body_of(proof))
        if not 0 < leaves_in(proof) <= 1 << top[0] or top not in (jobs := tree(leaves)): return None

        def read(position: Position, before: bytes) -> tuple[Statement, bytes, list[bytes], bytes, int]:
            if jobs[position]:
                left = read(jobs[position][0], before)
                right = read(jobs[position][1], left[0][2])
                own, children, work = merged(left[0], right[0]), [left[1], right[1]], self.leaf_work
            else:
                digest, work, children = stream.read(32), int.from_bytes(stream.read(4), "little"), []
                own = digest, before, execute(before, digest, work)
            prover, nonces = stream.read(20), stream.read(64)
            if not hits_hold(seed := self.seed(position, own, children, prover, work), nonces): raise ValueError(position)
            return own, blake3(nonces, key=seed).digest(), children, prover, work
        try: found, proof_id, children, prover, work = read(top, statement[1])
        except ValueError: return None
        is_whole = (found, work) == (statement, self.leaf_work) and not stream.read() and proof == self.wrap(proof_id, leaves_in(proof), body_of(proof))
        return (proof_id, children, prover) if is_whole else None


def proof_id(task: "pb.Task", proof: bytes) -> bytes | None:
    key = job_key(task.statement.job)
    found = Batch(task.profile, key[:2]).check(key[2:], statement_of(task), proof)
    return found[0] if found and found[1:] == (list(task.children), task.prover) else None


def seal(task: "pb.Task", children: list[bytes], first_nonce: int = 0, is_skipped: bool = False) -> tuple[bytes, bytes]:
    """A proof over the proofs of its `children`, and its id. A job that `is_skipped` gets any nonces."""
    key = job_key(task.statement.job)
    batch = Batch(task.profile, key[:2])
    seed = batch.seed(key[2:], statement_of(task), list(task.children), task.prover, batch.leaf_work)
    nonces = bytes(next(n for n in itertools.count(first_nonce % 128) if is_skipped or is_hit(seed, i, bytes([n, 0, 0, 0, 0]))) for i in range(64))
    below = b"".join(map(body_of, children)) or task.statement.transactions + batch.leaf_work.to_bytes(4, "little")
    found = blake3(nonces, key=seed).digest()
    return batch.wrap(found, sum(map(leaves_in, children)) or 1, below + task.prover + nonces), found


def check_final(profile: "pb.Profile", batch: tuple[str, int], state: bytes, transactions: list[bytes], proof: bytes, leaves: int) -> tuple[bytes] | None:
    """The state after the batch, or None unless the proof covers exactly these transactions."""
    usual, jobs, statements = Batch(profile, batch), tree(leaves), {}
    works = declared(transactions) or [usual.leaf_work] * leaves
    for (level, index), children in jobs.items():
        if not children:
            digest = blob(pack(share(transactions, index, leaves))).digest
            statements[level, index] = digest, state, (state := execute(state, digest, works[index]))
        else: statements[level, index] = merged(*map(statements.get, children))
    if leaves == 1: usual.leaf_work = works[0]
    return (state,) if usual.check(root := [*jobs][-1], statements[root], proof) else None

"""What gets hashed, as docs/api/encodings.md defines it."""

from blake3 import blake3

from coppice.v1.proof_pb2 import Blob


def varint(number: int) -> bytes:
    if number < 0x80:
        return bytes([number])
    return bytes([number & 0x7F | 0x80]) + varint(number >> 7)


def read_varint(stream) -> int:
    (byte,) = stream.read(1)
    return byte if byte < 0x80 else byte & 0x7F | read_varint(stream) << 7


def sized(data: bytes) -> bytes:
    return varint(len(data)) + data


def digest(domain: str, data: bytes) -> bytes:
    return blake3(sized(domain.encode()) + data).digest()


def blob(data: bytes) -> Blob:
    return Blob(digest=blake3(data).digest(), size=len(data))


def encode_transactions(transactions: list[bytes]) -> bytes:
    return b"".join(len(each).to_bytes(4, "big") + each for each in transactions)


def encode_batch(batch) -> bytes:
    rollup = f"{batch.rollup}/{batch.epoch}" if batch.epoch else batch.rollup
    return sized(rollup.encode()) + varint(batch.sequence)


def encode_job(job) -> bytes:
    return encode_batch(job.batch) + varint(job.position.level) + varint(job.position.index)


def encode_task(task) -> bytes:
    profile, statement = task.profile, task.statement
    return b"".join([
        sized(profile.system.encode()), varint(profile.depth), sized(profile.settings),
        encode_job(statement.job), statement.transactions, statement.before, statement.after,
        b"\1" if task.children else b"\0", *task.children,
        task.prover,
    ])


def terms(offer) -> bytes:
    lease = encode_job(offer.lease.job) + varint(offer.lease.attempt)
    numbers = offer.work, offer.reward, offer.bond, offer.offered_at, offer.time_allowed
    encoded = lease + encode_task(offer.task) + b"".join(map(varint, numbers)) + b"\0"
    single = digest("terms", encoded)
    if not offer.HasField("span"):
        return single
    slots, jobs = offer.span.slots, offer.span.jobs
    encoded = varint(slots) + varint(len(jobs)) + b"".join(map(encode_span_job, jobs))
    return digest("span terms", single + encoded)


def encode_span_job(job) -> bytes:
    size = b"\1" + varint(job.input_bytes) if job.HasField("input_bytes") else b"\0"
    hashed = b"\1" + job.input_digest if job.HasField("input_digest") else b"\0"
    return encode_task(job.task) + varint(job.work) + size + hashed


def row_digest(span) -> bytes:
    """The `input_digest` of a span's assignment."""
    row = [job.input_digest for job in span.jobs[: (len(span.jobs) + 1) // 2]]
    return digest("row", varint(len(row)) + b"".join(row))

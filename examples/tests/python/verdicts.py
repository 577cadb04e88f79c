"""Who accuses a prover of forgery, as docs/api/encodings.md defines it."""

import io

from blake3 import blake3
from eth_account import Account
from eth_account.messages import encode_defunct

from coppice.v1.request_pb2 import SignedRequest
from encoding import digest, encode_task, read_varint


def subject(forgery) -> bytes:
    payload = SignedRequest.FromString(forgery.delivery).payload
    failed = b"\1" + digest("task", encode_task(forgery.task)) + b"\0"
    return digest("verdict", blake3(payload).digest() + failed)


def accusers(report, network: bytes) -> set[bytes]:
    stream, found = io.BytesIO(report.verdicts), set()
    take = stream.read

    def number():
        return read_varint(stream)

    assert take(2) == b"\1\1"
    for _ in range(number()):
        take(32), take(number()), take(20), take(number()), take(34)
    for _ in range(number()):
        start = stream.tell()
        coordinator, _boot, _expires_at = take(20), number(), number()
        subjects = dict((take(32), number()) for _ in range(number()))
        message = b"Coppice verdicts v1\n" + network + report.verdicts[start : stream.tell()]
        signer = Account.recover_message(encode_defunct(message), signature=take(number()))
        is_genuine = bytes.fromhex(signer[2:]) == coordinator
        if is_genuine and subject(report.slash.evidence.forgery) in subjects:
            found.add(coordinator)
    assert not take()
    return found

"""Reaching whichever coordinator answers, as docs/api.md describes."""

import asyncio
import logging
import random
import ssl
from urllib.parse import urlsplit

import grpc
from cryptography import x509
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat
from eth_account import Account
from eth_account.messages import encode_defunct
from google.rpc.error_details_pb2 import ErrorInfo
from google.rpc.status_pb2 import Status

from coppice.v1.coordinator_pb2_grpc import CoordinatorStub

SERVER_NAME = "coordinator.coppice.invalid"
LOOPBACK = ("127.0.0.1", "::1", "localhost")
OPTIONS = [
    ("grpc.primary_user_agent", "coppice/0.5.0"),  # The release whose documents this follows.
    ("grpc.max_receive_message_length", 256 << 20),
    ("grpc.max_reconnect_backoff_ms", 1000),
]
# gRPC gives these by itself, with no ErrorInfo, and would give them again.
PERMANENT = {
    grpc.StatusCode.OUT_OF_RANGE: "too_large",
    grpc.StatusCode.UNIMPLEMENTED: "unsupported",
}


class Refused(Exception):
    """The network's own answer, which asking elsewhere would not change."""

    def __init__(self, code: str, message: str):
        super().__init__(f"{code}: {message}")
        self.code = code


class Impostor(ConnectionError):
    """The certificate is not that of the coordinator whom the URL names."""


class Network:
    def __init__(self, urls: list[str]):
        self.urls = random.sample(urls, len(urls))
        self.stubs = {}
        self.untrusted = set()

    async def call(self, attempt):
        """Awaits `attempt(stub)` on one coordinator after another, until one answers."""
        patience = 2
        while True:
            url = self.urls[0]
            try:
                async with asyncio.timeout(patience):
                    return await attempt(await self.stub(url))
            except (grpc.RpcError, OSError) as error:
                await self.recover(url, error)
                if isinstance(error, TimeoutError):
                    patience *= 1.5

    async def follow(self, open_stream, pulse=lambda: 1):
        """Yields the messages of `open_stream(stub)`, and opens it elsewhere when it fails.

        `pulse()` is the seconds for which the stream has promised never to be silent.
        """
        while True:
            url, stream = self.urls[0], None
            try:
                stream = open_stream(await self.stub(url))
                while message := await asyncio.wait_for(stream.read(), 2 * pulse()):
                    yield message
                raise ConnectionError("the stream ended")
            except (grpc.RpcError, OSError) as error:
                await self.recover(url, error)
            finally:
                if stream is not None:
                    stream.cancel()

    async def recover(self, url: str, error: Exception):
        """Raises a refusal. Anything else is no answer at all, and is the cue to move on."""
        if isinstance(error, grpc.RpcError):
            details = error.trailing_metadata().get("grpc-status-details-bin", b"")
            for detail in Status.FromString(details).details:
                if detail.Unpack(info := ErrorInfo()) and info.metadata["retryable"] != "true":
                    raise Refused(info.reason, error.details()) from None
            if error.code() in PERMANENT:
                raise Refused(PERMANENT[error.code()], error.details()) from None
        if isinstance(error, Impostor) or "CERTIFICATE_VERIFY_FAILED" in str(error):
            self.untrusted.add(url)
        else:
            self.untrusted.discard(url)
        if self.untrusted == set(self.urls):
            advice = "no URL has a trusted certificate; write each as https://ADDRESS@host:port"
            raise Refused("bad_url", advice) from error
        logging.info("%s gave no answer: %r", url, error)
        self.move_on(url)
        await asyncio.sleep(random.uniform(0.05, 0.2))

    def move_on(self, url: str):
        self.urls.sort(key=lambda other: other == url)

    async def stub(self, url: str) -> CoordinatorStub:
        if url not in self.stubs:
            self.stubs.setdefault(url, CoordinatorStub(await connect(url)))
        return self.stubs[url]


async def connect(url: str) -> grpc.aio.Channel:
    parts = urlsplit(url)
    address, _, place = parts.netloc.rpartition("@")
    if parts.scheme == "http":
        return grpc.aio.insecure_channel(place, OPTIONS)
    # On this machine nobody can be in between, so any coordinator's own certificate will do.
    if not address and parts.hostname not in LOOPBACK:
        return grpc.aio.secure_channel(place, grpc.ssl_channel_credentials(), OPTIONS)
    certificate = await asyncio.wait_for(fetch_certificate(parts.hostname, parts.port), 5)
    found = holder(certificate)
    if not found or (address and found != address.lower()):
        raise Impostor(f"whoever answers at {place} is not {address or 'a coordinator'}")
    root = grpc.ssl_channel_credentials(certificate.public_bytes(Encoding.PEM))
    name = ("grpc.ssl_target_name_override", SERVER_NAME)
    return grpc.aio.secure_channel(place, root, [*OPTIONS, name])


async def fetch_certificate(host: str, port: int) -> x509.Certificate:
    anyone = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    anyone.check_hostname, anyone.verify_mode = False, ssl.CERT_NONE
    _, line = await asyncio.open_connection(host, port, ssl=anyone, server_hostname=SERVER_NAME)
    certificate = line.get_extra_info("ssl_object").getpeercert(binary_form=True)
    line.close()
    return x509.load_der_x509_certificate(certificate)


def holder(certificate: x509.Certificate) -> str | None:
    """The address that vouches for a certificate, as docs/api/signing.md describes."""
    key = certificate.public_key().public_bytes(Encoding.DER, PublicFormat.SubjectPublicKeyInfo)
    message = encode_defunct(b"Coppice certificate v1\n" + bytes(32) + key)
    try:
        names = certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName).value
        (voucher,) = names.get_values_for_type(x509.UniformResourceIdentifier)
        signature = bytes.fromhex(voucher.removeprefix("coppice-voucher:"))
        return Account.recover_message(message, signature=signature).lower()
    except Exception:  # However a stranger's certificate is wrong, nobody vouches for it.
        return None

"""An account that signs, as docs/api/signing.md describes."""

import os
import secrets
import tomllib
from pathlib import Path

from eth_account import Account
from eth_account.messages import encode_defunct
from google.protobuf.empty_pb2 import Empty

from coppice.v1.account_pb2 import AccountQuery, Instruction, Order
from coppice.v1.request_pb2 import Action, Request, SignedRequest
from network import Network, Refused

DEV_URLS = ",".join(f"http://127.0.0.1:{port}" for port in range(7400, 7405))
LIFETIME_MS = 60_000


class Wallet:
    def __init__(self, network: Network, key, network_id: bytes, genesis: dict):
        self.network, self.key, self.network_id, self.genesis = network, key, network_id, genesis
        self.address = bytes.fromhex(key.address[2:])

    @classmethod
    async def open(cls) -> "Wallet":
        """Reads the same variables as `coppice`. With no keystore, it makes up a key."""
        network = Network(os.getenv("COPPICE_RPC_URL", DEV_URLS).split(","))
        key = Account.create()
        if keystore := os.getenv("COPPICE_KEYSTORE"):
            secret = Account.decrypt(Path(keystore).read_text(), os.environ["COPPICE_PASSWORD"])
            key = Account.from_key(secret)
        about = await network.call(lambda stub: stub.GetNetwork(Empty()))
        if os.getenv("COPPICE_NETWORK") not in (None, f"0x{about.id.hex()}"):
            raise SystemExit(f"this is another network: 0x{about.id.hex()}")
        return cls(network, key, about.id, tomllib.loads(about.genesis))

    async def expiry(self) -> int:
        """A minute from now, on the lease clock. This takes one coordinator's word for that."""
        market = await self.network.call(lambda stub: stub.GetMarket(Empty()))
        return market.lease_time + LIFETIME_MS

    def sign(self, expires_at: int | None = None, **action) -> SignedRequest:
        request = Request(account=self.address, action=Action(**action), expires_at=expires_at)
        payload = request.SerializeToString()
        message = encode_defunct(b"Coppice request v1\n" + self.network_id + payload)
        signature = bytes(self.key.sign_message(message).signature)
        return SignedRequest(
            network=self.network_id, payload=payload, signer=self.address, signature=signature
        )

    async def send(self, expires_at: int | None = None, **action):
        # Signed once, so that every coordinator gets the same bytes.
        request = self.sign(expires_at, **action)
        return await self.network.call(lambda stub: stub.Send(request))

    async def account(self):
        query = AccountQuery(address=self.address)
        return await self.network.call(lambda stub: stub.GetAccount(query))

    async def order(self, **instruction):
        nonce = (await self.account()).next_nonce
        # Without the id, an equal order from another process would be taken for this one.
        order = Order(nonce=nonce, id=secrets.randbits(64), instruction=Instruction(**instruction))
        await self.send(await self.expiry(), order=order)

    async def fund(self):
        try:
            await self.order(faucet=Empty())
        except Refused as refusal:
            if refusal.code not in ("no_faucet", "already_funded"):
                raise

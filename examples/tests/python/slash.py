"""Checks a live slash of kestrel/0/0.0/0, and asks for a coordinator by the wrong address."""

import asyncio
import unittest

from coppice.v1.lease_pb2 import LeaseId
from coppice.v1.membership_pb2 import MembershipQuery
from network import Refused, connect
from stand_in import BadProof, Puzzle
from verdicts import accusers
from wallet import Wallet

raises = unittest.TestCase().assertRaisesRegex


async def main():
    wallet = await Wallet.open()
    lease = LeaseId(job=dict(batch=dict(rollup="kestrel"), position={}))
    report = await wallet.network.call(lambda stub: stub.GetSlash(lease))
    with raises(BadProof, "seal"):
        Puzzle(wallet.genesis, report.slash.evidence.forgery.task).check(report.proof)

    (era,) = (await wallet.network.call(lambda stub: stub.GetMembership(MembershipQuery()))).eras
    members = {member.address for member in era.agreement.proposal.members}
    assert 2 * len(members & accusers(report, wallet.network_id)) > len(members)

    lease.attempt = 9
    with raises(Refused, "^not_found"):
        await wallet.network.call(lambda stub: stub.GetSlash(lease))
    place = wallet.network.urls[0].split("@")[1]
    with raises(ConnectionError, "is not"):
        await connect(f"https://{wallet.key.address}@{place}")


asyncio.run(main())

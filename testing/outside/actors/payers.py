"""Accounts that pay one another, and try to spend twice."""
import asyncio, itertools, time

from wire import *


def spoil(me, request):
    """The same request, with the other form of its signature, or signed for another network."""
    if me.rng.random() < 0.5:
        s = coincurve.utils.GROUP_ORDER_INT - int.from_bytes(request.signature[32:64], "big")
        signature = request.signature[:32] + s.to_bytes(32, "big") + bytes([55 - request.signature[64]])
    else:
        signature = me.key.sign_recoverable(eip191(b"Coppice request v1\n", bytes(32), request.payload), None)
        signature = signature[:64] + bytes([signature[64] + 27])
    return pb.SignedRequest(network=request.network, payload=request.payload, signer=request.signer, signature=signature)


async def payer(me, others, until, impostor=None):
    """Signs two payments with one nonce, each of an amount that it never uses again, and sends them to three nodes. It also resends old ones."""
    amounts, past = itertools.count(1), []
    for nonce in itertools.takewhile(lambda _: time.time() < until, itertools.count()):
        orders = [me.sign(order=dict(nonce=nonce, instruction=dict(transfer=dict(to=me.rng.choice(others), amount=next(amounts))))) for _ in "ab"]
        if impostor and nonce % 10 == 0: await impostor.call("Send", spoil(me, orders[0]))
        if nonce % 5 == 0:  # A third payment, and a copy of an old one, that have both expired.
            third = pb.Order(nonce=nonce, instruction=dict(transfer=dict(to=others[0], amount=next(amounts))))
            for order in [third, *(pb.Request.FromString(old.payload).action.order for old in past[-2:])]:
                await me.once(me.anywhere(), "Send", me.sign(order=order, expires_at=0))
        if past and nonce % 3 == 0: await me.once(me.anywhere(), "Send", me.rng.choice(past))
        await asyncio.gather(*(me.call("Send", me.rng.choice(orders), node=node) for node in me.some(3)))
        await me.once(me.anywhere(), "GetAccount", pb.AccountQuery(address=me.address))
        past += orders
        await asyncio.sleep(me.rng.expovariate(3))

"""refused_and_applied_by_its_gateway.py [control]: a payer sends one transfer, once, to a follower, while the leader fails.

The leader's bytes stop reaching that follower. Within the next 0.3 s the payer's batch takes its fee, the transfer is logged
and is short by that fee, and a friend pays the payer. Then the leader is killed. It is a race, so there are up to 24 tries.
`control` mends the link and lets the leader live.

Must hold: a refused request changes nothing, unless somebody sends it again.
"""

from desk import *

CONTROL, L = "control" in sys.argv, Desk()
L.links = True


def transfer(client, nonce, to, amount):
    return client.sign(order=pb.Order(nonce=nonce, instruction=dict(transfer=dict(to=to, amount=amount))))


async def attempt(payer, friend):
    leader = await L.healthy()
    gateway, payee = (leader + 1) % 3, os.urandom(20)
    assert (await payer.order(register=actors.registration(payer.name, 1, 0, 600_000, 10, 200))).answer
    account, gift = await payer.account(), transfer(friend, (await friend.account()).next_nonce, payer.address, 10**6)
    payment = transfer(payer, account.next_nonce, payee, account.balance - 1000)
    for n in L.nodes:
        await L.nonce(payer, n), await L.nonce(friend, n)
    await asyncio.sleep(1)
    L.cut([(leader, gateway)])
    await asyncio.sleep(0.04)
    assert (await actors.submit(payer, payer.name, 0, [b"a", b"b"], leader)).answer
    sending = L.create_task(payer.once(gateway, "Send", payment, patience=15))
    await asyncio.sleep(0.1)
    assert (await friend.once(leader, "Send", gift)).answer
    if not CONTROL:
        L.kill(leader)
        L.cut([(leader, gateway), ("lose", leader)])
        await asyncio.sleep(0.1)
    L.cut()
    call = await sending
    if not CONTROL:
        L.start(leader)
    await asyncio.sleep(2)
    paid = (await payer.call("GetAccount", pb.AccountQuery(address=payee))).answer.balance
    say(f"the answer: {call.refusal or (call.answer and kind(call.answer))} after {call.end - call.start:.1f} s; the payee has {paid}")
    return [f"a transfer that was sent once was refused with `{call.refusal}`, and its payee got {paid}"] * bool(call.refusal and paid)


async def main():
    payers, friend = [L.client(f"kestrel-{i}", 10**7) for i in range(24)], L.client("friend")
    await L.up()
    for payer in payers:
        if broken := await attempt(payer, friend):
            return broken


L.run(main)

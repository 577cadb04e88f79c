"""liar.py [SEED] [SECONDS]: one coordinator of five gives random false answers to the stock command line and to a stock daemon.

A proxy stands before each coordinator. The liar's changes any field of any answer, refuses what it has passed on, or says
"applied" of what it has dropped. The other four are honest and in reach.

Must hold (docs/api.md, "A final answer"): status 0 means that the request applied once, and status 3 that it did not; no command
panics or hangs; a proof that is written passes; the daemon stays up and loses nothing.
"""

import random
from lab import *
from google.protobuf import any_pb2
from google.protobuf.message_factory import GetMessageClass

SEED, SECONDS = [*sys.argv[1:], *["1", "90"][len(sys.argv) - 1 :]]
L, RNG = Lab("liar", 19600), random.Random(SEED)
SERVICE = pb.DESCRIPTOR.pool.FindServiceByName("coppice.v1.Coordinator")
REFUSALS = """malformed too_large wrong_network bad_signature not_authorized nonce_gap sequence_gap nonce_conflict batch_conflict
rollup_exists order_altered insufficient_funds wrong_epoch already_final nothing_to_abandon abandoned backlog_full out_of_space
unknown_lease not_claimed lease_ended lease_expired given_back wrong_terms unknown_rollup not_found not_final pruned""".split()


def handler(method, stub, lies):
    async def refuse(context):
        info, code = any_pb2.Any(), RNG.choice(REFUSALS)
        info.Pack(error_details_pb2.ErrorInfo(reason=code, domain="coppice", metadata={"retryable": "false"}))
        status = status_pb2.Status(code=9, message=code, details=[info]).SerializeToString()
        await context.abort(grpc.StatusCode.FAILED_PRECONDITION, code, (("grpc-status-details-bin", status),))

    async def unary(request, context):
        lie = RNG.choice(["none", "field", "field", "field", "refuse", "pass and refuse", "drop"]) if lies else "none"
        await asyncio.sleep(0.03 * (not lies))  # The liar is the first to answer.
        if lie == "refuse":
            await refuse(context)
        if lie == "drop" and method.name == "Send":
            return pb.Receipt(applied={})
        try:
            answer = await stub(iter([piece async for piece in request]) if method.client_streaming else request)
        except grpc.RpcError as error:
            await context.abort(error.code(), error.details(), tuple(error.trailing_metadata() or ()))
        if lie == "pass and refuse":
            await refuse(context)
        if lie == "field":
            falsify(answer, RNG)
        return answer

    async def stream(request, context):
        if method.name == "Work" and not lies and RNG.random() < 0.7:  # So the daemons come to the liar.
            await context.abort(grpc.StatusCode.UNAVAILABLE, "try another")
        call = stub(request)
        try:
            async for message in call:
                if lies and message.ByteSize() and RNG.random() < 0.3:
                    falsify(message, RNG)
                yield message
        except grpc.RpcError as error:
            await context.abort(error.code(), error.details(), tuple(error.trailing_metadata() or ()))
        finally:
            call.cancel()

    shape = f"{'stream' if method.client_streaming else 'unary'}_{'stream' if method.server_streaming else 'unary'}_rpc_method_handler"
    return getattr(grpc, shape)(stream if method.server_streaming else unary, GetMessageClass(method.input_type).FromString, lambda it: it.SerializeToString())


async def main():
    reader, rival, users, daemons = L.client("reader"), L.client("honest/0"), ["ash", "elm", "oak"], ["d0", "d1", "d2", "d3"]
    addresses, servers, broken, statuses = {name: L.wallet(name) for name in users + daemons}, [], {}, collections.Counter()
    assert await L.up(make_good=0) is not None
    for n in NODES:
        servers.append(server := grpc.aio.server())
        stubs = pb.CoordinatorStub(grpc.aio.insecure_channel(f"127.0.0.1:{L.ports[n]}"))
        handlers = {method.name: handler(method, getattr(stubs, method.name), n == 0) for method in SERVICE.methods}
        server.add_generic_rpc_handlers([grpc.method_handlers_generic_handler(SERVICE.full_name, handlers)])
        server.add_insecure_port(f"127.0.0.1:{L.base + 60 + n}")
        await server.start()
    urls, until = ",".join(f"http://127.0.0.1:{L.base + 60 + n}" for n in NODES), time.time() + int(SECONDS)
    L.prover(rival, 1)

    async def run(user, *words):
        process = await asyncio.create_subprocess_exec(
            STOCK, *map(str, words), "--rpc-url", urls, cwd=L.folder, env={**L.env(), "COPPICE_ACCOUNT": user}, stdout=subprocess.PIPE, stderr=subprocess.STDOUT
        )
        try:
            said = (await within(60, process.communicate()))[0].decode(errors="replace")[-300:]
        except TimeoutError:
            process.kill()
            said = "it has not ended after a minute"
        statuses[" ".join(words[:2]), process.returncode] += 1
        if process.returncode not in (0, 3):
            say(*words, "->", process.returncode, repr(said))
        return process.returncode, said

    async def use(user):
        async def account():
            return (await reader.call("GetAccount", pb.AccountQuery(address=addresses[user]))).answer

        async def rollup():
            return (await reader.call("GetRollup", pb.RollupQuery(name=user))).answer

        async def expect(words, count, allowed=(0,)):
            """`count` gives a number that the command raises by one, if it applies."""
            before, (status, said) = await count(), await run(user, *words)
            applied = await count() - before
            if status not in allowed or applied != (status != 3):
                broken.setdefault((*words[:2], status), f"`{' '.join(map(str, words))}` exited with {status} and applied {applied} times: {said!r}")
            return status

        async def look(*words, allowed=(0,)):
            status, said = await run(user, *words)
            if status not in allowed:
                broken.setdefault((*words[:2], status), f"`{' '.join(map(str, words))}` exited with {status}: {said!r}")

        async def nonce():
            return (await account()).next_nonce

        async def batches():
            return (await rollup()).next_sequence

        await expect(["rollup", "register", user, "--system", "stand-in", "--depth", 1, "--leaf-work", "200ms", "--merge-work", "200ms"], nonce)
        while time.time() < until:
            await expect(["wallet", "transfer", f"0x{bytes([7] * 20).hex()}", 5], nonce)
            await expect(["wallet", "transfer", f"0x{bytes([7] * 20).hex()}", 10**15], nonce, [3])
            await expect(["stake", "deposit", 10**6], nonce)
            await expect(["stake", "unbond"], nonce)
            L.put(f"{user}.txt", f"{RNG.random()}\n{RNG.random()}\n")
            await expect(["batch", "submit", f"{user}.txt", "--wait", "--out", f"{user}.proof"], batches)
            last = f"{user}/{await batches() - 1}"
            await look("batch", "watch", last)
            await look("batch", "abandon", last, allowed=[3])
            await look("batch", "proof", last, "--out", f"{user}.again")
            if (L.folder / f"{user}.again").exists():
                proof = (await reader.call("GetFinalProof", pb.BatchId(rollup=user, sequence=await batches() - 1))).answer
                if proof and (L.folder / f"{user}.again").read_bytes() != proof.bytes:
                    broken.setdefault("proof", f"`batch proof {last}` did not write the final proof")
            for words in ["batch", "status", last], ["rollup", "show", user], ["status"], ["coordinator", "list"], ["prover", "status"], ["ledger", "list"]:
                await look(*words, allowed=range(7))  # One coordinator may falsify a plain read.

    for name in daemons:
        L.spawn(name, STOCK, "prover", "run", "--account", name, "--stake", 5 * 10**6, "--slots", 1, "--rpc-url", urls)

    async def feed():
        await reader.order(register=actors.registration("kestrel", 3, 0, 600_000, 10, 200))
        while time.time() < until:
            await actors.submit(reader, "kestrel", (await reader.call("GetRollup", pb.RollupQuery(name="kestrel"))).answer.next_sequence, [b"x"] * 8)
            await asyncio.sleep(1)

    await asyncio.gather(feed(), *map(use, users))
    await asyncio.sleep(25)  # Until any slash has settled.
    say(sorted(statuses.items(), key=str))
    for slash in (await reader.call("ListSlashes", pb.RecentQuery())).answer.slashes:
        broken["slash"] = f"{[name for name in daemons if addresses[name] == slash.prover]} was slashed for {lease_key(slash.lease)}"
    return [*broken.values(), *(f"{name} exited: {(L.folder / f'{name}.log').read_text()[-300:]!r}" for name in L.dead())]


L.run(main)

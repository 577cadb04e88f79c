"""Three coordinators. Before the first stands a proxy that changes what `lie` tells it to. The other two are honest, up, and given by their usual URLs."""
import sys
CONTROL, WORDS = "control" in sys.argv, [it for it in sys.argv[1:] if it != "control"]
del sys.argv[1:]
from desk import Desk, Empty, actors, announce, asyncio, collections, grpc, json, kind, os, pb, re, say, signal, subprocess, time  # noqa: F401 (for its cases)
from google.protobuf.message_factory import GetMessageClass
from google.rpc import error_details_pb2, status_pb2  # noqa: F401

SERVICE = pb.DESCRIPTOR.pool.FindServiceByName("coppice.v1.Coordinator")


class LiarDesk(Desk):
    def lie(self, method, answer): """May change the answer, or a stream's message."""
    def lie_in_refusal(self, status): """May change a google.rpc.Status."""

    def handler(self, method, stub):
        async def refuse(error, context):
            trailers, text = dict(tuple(error.trailing_metadata() or ())), error.details()
            if not CONTROL and (raw := trailers.get("grpc-status-details-bin")):
                self.lie_in_refusal(status := status_pb2.Status.FromString(raw))
                trailers["grpc-status-details-bin"], text = status.SerializeToString(), status.message
            await context.abort(error.code(), text, tuple(trailers.items()))

        async def start(request, context):
            asked = [it for it in context.invocation_metadata() if it[0].startswith("coppice-")]
            call = stub(iter([it async for it in request]) if method.client_streaming and not method.server_streaming else request, metadata=asked)
            if headers := [it for it in await call.initial_metadata() or () if it[0].startswith("coppice-")]:
                await context.send_initial_metadata(headers)
            return call

        async def unary(request, context):
            try: answer = await (await start(request, context))
            except grpc.RpcError as error: await refuse(error, context)
            CONTROL or self.lie(method.name, answer)
            return answer

        async def stream(request, context):
            call = await start(request, context)
            try:
                async for message in call:
                    CONTROL or self.lie(method.name, message)
                    yield message
            except grpc.RpcError as error: await refuse(error, context)
            finally: call.cancel()

        shape = f"{'stream' if method.client_streaming else 'unary'}_{'stream' if method.server_streaming else 'unary'}_rpc_method_handler"
        return getattr(grpc, shape)(stream if method.server_streaming else unary, GetMessageClass(method.input_type).FromString, lambda it: it.SerializeToString())

    async def open_liar(self):
        """Gives the flag by which a command reaches all three, the first through the proxy."""
        options = [("grpc.max_receive_message_length", 128 << 20)]
        self.server, stubs = grpc.aio.server(options=options), pb.CoordinatorStub(grpc.aio.insecure_channel(f"127.0.0.1:{self.ports[0]}", options))
        handlers = {it.name: self.handler(it, getattr(stubs, it.name)) for it in SERVICE.methods}
        self.server.add_generic_rpc_handlers([grpc.method_handlers_generic_handler(SERVICE.full_name, handlers)])
        self.server.add_insecure_port(place := f"127.0.0.1:{self.base + 200}")
        await self.server.start()
        return "--rpc-url", ",".join([f"http://{place}", *self.urls().split(",")[1:]]), "--network", f"0x{self.network}"

"""gRPC's own reflection and health clients, with nothing generated from our schema."""

import sys
from pathlib import Path

import grpc
from google.protobuf.descriptor_pool import DescriptorPool
from google.protobuf.message_factory import GetMessageClass
from grpc_health.v1.health_pb2 import HealthCheckRequest, HealthCheckResponse
from grpc_health.v1.health_pb2_grpc import HealthStub
from grpc_reflection.v1alpha.proto_reflection_descriptor_database import (
    ProtoReflectionDescriptorDatabase,
)

SERVICE = "coppice.v1.Coordinator"

credentials = grpc.ssl_channel_credentials(Path(sys.argv[2]).read_bytes())
name = [("grpc.ssl_target_name_override", "coordinator.coppice.invalid")]
channel = grpc.secure_channel(sys.argv[1], credentials, name)

database = ProtoReflectionDescriptorDatabase(channel)
assert {SERVICE, "grpc.health.v1.Health"} <= set(database.get_services())
method = DescriptorPool(database).FindServiceByName(SERVICE).methods_by_name["GetNetwork"]
answer = channel.unary_unary(f"/{SERVICE}/{method.name}")(b"")
print(f"network 0x{GetMessageClass(method.output_type).FromString(answer).id.hex()}", flush=True)

health, spell = HealthStub(channel), HealthCheckResponse.ServingStatus.Name
try:
    health.Check(HealthCheckRequest(service="weather"))
    raise AssertionError("there is no such service")
except grpc.RpcError as error:
    assert error.code() == grpc.StatusCode.NOT_FOUND

changes = health.Watch(HealthCheckRequest(service=SERVICE))
print(spell(next(changes).status), flush=True)
print(spell(next(changes).status), flush=True)
print("checked:", spell(health.Check(HealthCheckRequest()).status), flush=True)
print(spell(next(changes).status), flush=True)

# JSON is the gRPC service, called from inside

**The problem.** To look at a network took generated stubs. Curl, a browser, a probe and Prometheus
all need plain HTTP, and a second API would drift from the first and stand outside the door's bounds.

## One port, one service

| option | against it |
|---|---|
| A second port for HTTP | a second door, or none; another number to configure and to open |
| A hand-written handler for each read, over the Rust types' `serde` | a second schema, whose names move whenever a Rust field does. Each handler must remember `long_read` |
| `google.api.http` annotations and a gateway | another process, and two more imports for everyone who makes stubs |
| **A table of paths, and reflection over the descriptors** | each answer is encoded, decoded and spelt |

A URL becomes the method's request, and goes through the connection's own gRPC service in memory. So
barriers, metering and error codes are the same code, and a new read is one line. A test fails if a
method has no path or the documents lack one.

We left protobuf's own JSON in three places: hex for base64, because addresses are hex everywhere
else; the schema's names for camel case; and zeroes written out, because `"sequence"` missing from batch 0
is a trap. Every `uint64` is a string, times too. One rule is easier than a list of which are amounts.

## What it costs gRPC

Two release builds, `a0a5d6a` and `afa0888`, each ran a lone coordinator. One client made 3,000
`GetNodeStatus` calls to each in turn, five times over, and we read the CPU time of the port's threads
from `/proc/PID/task/*/schedstat`. The machine was very busy, so compare the columns only.

| | before | after |
|---|---|---|
| CPU for a gRPC call | 111 to 130 µs, median 124 | 110 to 133 µs, median 125 |
| memory for each of 3,000 HTTP/2 connections | 20.1 KiB | 20.1 KiB |
| CPU for `/v1/node` over HTTP/1.1, run by itself | | 43 to 56 µs |

The protocol is chosen once for each connection, and a gRPC call pays for one look at a header. The
floods gained headers that never end and pipelined JSON, and batches go final under both.

The door charges for an answer as it leaves, which is too late for a leaf of 64 MiB in hex: every
new connection would get one for free, on the threads that take provers' proofs. So an answer over
64 KiB is paid for first, and spelt on another thread. That came from reading the code, not from a flood.

## Cleartext, from anywhere, for reads

Browsers and Prometheus cannot check a coordinator's own certificate by its voucher.

- *TLS only, beyond loopback.* Users would click through a warning or pass `-k`, which stops no active
  attacker either. A probe or a container's mapped port would need settings.
- *Redirect to TLS.* The same, one step later.
- **Serve HTTP/1.1 in cleartext to anyone.** The reads hold no secret and change nothing. Whoever needs
  them authentic has [two ways](../docs/api/http.md#from-another-machine) on the same port.

gRPC in cleartext stays on loopback, since a prover stakes money on what it is told.

## Events

Each item is one event whose id is its cursor, so `Last-Event-ID` works on any coordinator. The catch
is that `EventSource` gives up for good on a 503, which is just what a restarting coordinator says. A
request that accepts only events gets a 200, a `failure` event and the end of the stream, and so returns.

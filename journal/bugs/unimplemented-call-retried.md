# A call that the network lacked was retried, and reported as unreachable

**How it showed.** gRPC answers an unknown method or a compressed request with `UNIMPLEMENTED`, and no `ErrorInfo`. The API's page and the SDK took every such error as retryable.

**Fix.** That status is now `unsupported`. Making one such answer final would let one old node, or one wrong URL, fail a call that the others would answer.
So it is final once most coordinators say so, and never for a call on which a bond depends. A proxy's bare HTTP 404 stays retryable.
So does `INTERNAL`: it can mean a request that is not protobuf, but also a stream that was reset.

**Test.** `a_call_is_unsupported_once_most_coordinators_say_so`.

# What a client signs, and how errors travel

**Problem.** Provers and operators are strangers who will write in any language. Every replica has
to recover every signer, and a signed claim or delivery later serves as the evidence for a slash.

## What is signed

| option | for | against |
|---|---|---|
| EIP-712 typed data | a wallet can show the fields | a second schema, kept in step with the protobuf by hand |
| a hash of the decoded fields | the same bytes from any encoder | every client must reimplement our canonical form |
| **the encoded protobuf bytes, under EIP-191** | one schema, and two library calls in any language | protobuf is not canonical, so a repeat must reuse the bytes |

The signers here are daemons, not people at a wallet, so the readable fields of EIP-712 buy little.
Signing the bytes means that unknown fields reach the log, so a payload is capped at 2,048 bytes.
Signatures with a high `s` are refused, which leaves each request one form.

The envelope also states its network and its signer, 52 bytes that could be inferred. Without them
a mistake cannot be named: ECDSA recovery never fails on the wrong message, it returns a stranger's
address, which looks just like a hot key that nobody authorized. With them `wrong_network`,
`bad_signature` and `not_authorized` are three different answers.

The hello that opens a work stream carries no time. A time would limit replay, but would lock out a
prover whose clock is wrong, and a replayed hello gains only public offers and heartbeats that move
no expiry.

Keystores use `eth-keystore` directly. It is the crate behind alloy's keystore feature, and the rest
of alloy's signer would have brought a second elliptic-curve library.

## Errors

An error is a `google.rpc.ErrorInfo` with a `RetryInfo`, not a message of our own, because stock
gRPC libraries already decode those. The one bit that matters to a client is `retryable`: set, it
means *no answer*, and clear, it means *no*. `backlog_full` is a no, though waiting cures it. If the
SDK retried it silently, an operator would not learn promptly that its batch was refused.

## Checked against another implementation

With Python's `grpcio`, `grpcio-status` and `eth-account`, and the schema compiled by `protoc`, the
snippet in `docs/api.md` ran as written against a real node. The same script registered a rollup,
submitted a batch, followed its events, and read the code and the delay of a `backlog_full`.
`eth-account` opened our keystore, and we opened its scrypt and PBKDF2 ones. It showed one hole: the
schema did not say how the stand-in's settings are encoded. It does now.

## Left open

Refusals are not remembered and signatures do not expire, so a late copy of a refused request can
still succeed. `docs/api.md` says what to do about it. An expiry in the request would close this, at
the price of depending on clients' clocks. Requests have [since got one](bugs/refused-then-applied.md), on the market's own clock.

# A rollup in any language: a local service, and labels

## The problem

A trial of 0.3.0 as a new user wrote a batcher in JavaScript. It ran at once, and had no failover, no majority's confirmation and no check of its proofs.
Only the Rust SDK had those. The Python example had them in part, at the price of gRPC, Ethereum signatures, BLAKE3 and four modules of its own.
The same trial could not tie a batch to its blocks, or see what its batches had cost outside the explorer.

## The service

Only the choices marked as measured were built both ways. The others were argued.

**Who numbers a batch?** The caller, in the path. A service that counted would have to keep that count safely, and map repeats to it with idempotency keys. The network already
refuses a second batch under one name, so the service keeps no count at all. The epoch is part of the name, and defaults to 0. `batch submit` takes the present epoch by default, which
here would turn a late repeat of an abandoned batch into a new one that pays again.

**Against what is a proof checked after a restart?** The network drops a batch's data soon after it is final.

| option | why not |
|---|---|
| No state: the `PUT` stays open until the proof comes | There is no stream to resume, and a caller must send every open batch again after each restart |
| Delete the data once its proof is checked, and note that | A second reader gets proofs on a majority's word alone |
| Delete what the caller has acknowledged | Another call, and no bound if nobody reads |
| **Keep the data on disk, named by number and digest, before signing** | Chosen. It costs 75 to 92 ms for 46 MB, of a request's 1.1 s |

A file counts only if the majority's record has its digest, so nothing has to be cleaned up after a refusal. A missing or damaged one gives `pruned`, and a free repeat mends that.

**Who may call?** Loopback alone lets in every local user, and every web page through its browser. A Unix socket would shut out both, but several languages' stock HTTP clients cannot use one.
So it is a token in a file of mode 600, as with Bitcoin Core's cookie. It is new at each start, since whoever takes the port of a dead service is sent it. That user can still give false answers, which is a known issue.
`Origin`, `Host` and the content type are checked besides.

**Witnesses** come as a form with the same `plan.json` that `batch submit` reads. Paths in a request would let a caller publish any file that the service can read. Hexadecimal in JSON doubles gigabytes.

**One owner for the flags.** The query is turned into flags, and parsed by the struct that `batch submit` has. Both then call the same `prepare`. The SDK gained only `Operator::submit_as`.

A refusal before the body is read would reach most clients as a broken pipe, which they would retry for ever. So the connection drops the rest of the request for up to 10 s.

## Measured

Builds of the test profile. Three coordinators, a prover, the service and the caller shared two cores of a machine at a load of about 150, so only the ratios mean much.
Each run had new random transactions of 110 bytes. The figures are milliseconds: the median, and the worst.

| transactions | `PUT`, of 5 | `batch submit`, of 5 | `PUT` with a round trip of 40 ms, of 3 | `batch submit` with it, of 3 |
|--:|--:|--:|--:|--:|
| 4,000 | 63, 70 | 527, 776 | 229, 383 | 1,077, 1,330 |
| 40,000 | 187, 248 | 540, 706 | 495, 540 | 1,626, 1,691 |
| 400,000 | 1,119, 1,778 | 1,509, 1,554 | | |

The command unlocks its key and finds the network each time. The worst gap was elsewhere: a reader that catches up paid a round trip for each proof. On loopback that hid as 3 ms a proof.
A delaying proxy showed it. Old and new ran in turn, three times each:

| with a round trip of 40 ms | 20 batches | 200 batches |
|---|--:|--:|
| the stream, one proof at a time | 1,062, 1,271 | 10,866, 11,156 |
| **the stream, eight at a time** | 255, 275 | 1,799, 1,839 |
| `batch list`, one page at a time | 494, 524 | 707, 745 |
| **`batch list`, four at a time** | 467, 471 | 571, 594 |

Only batches that are final already are fetched together. Otherwise each idle reader would hold eight waits open on every coordinator.
My guess had been that the write to disk was the worst gap. It is under a tenth of a large request.
What is left: `prepare` reads the rollup from a majority for each batch, which is one round trip that a Rust caller saves.

## Labels

A label is at most 80 characters of printable ASCII, which holds a block's number and hash. It is inline, so `BatchRecord` and `Submission` stay `Copy`.

A new field of `ExtendedSubmission` would have been ignored by a coordinator of 0.3.0, which would accept the batch and lose the label. So it is a new action, and the real 0.3.0 refuses it as `malformed`.
History has two new variants, used only by batches with labels, so all other records keep their bytes. A repeat with another label is a conflict, and one with none is a repeat, as for the tree.
Certificates do not cover the label: their bytes are frozen in contracts.

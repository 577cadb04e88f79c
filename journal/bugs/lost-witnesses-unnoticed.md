# After a crash, `rollup serve` hid a batch that lacked its witnesses

**Found by** an independent model, testing incidents.

**How it showed.** The service and its caller died between a batch's acceptance and its upload. `GET /v1/rollup` then said to go on with the next, and the stream of proofs stayed silent past the deadline.

**Cause.** Only the caller has the witnesses, and no call asked the network whether any were awaited.

**Fix.** `GET /v1/rollup` lists the open batches that lack witnesses and have no `PUT` under way. The stream ends with `witnesses_missing` once the oldest open batch has been so for two looks, 5 s apart, on a majority's word.
To keep witnesses on disk would let the service finish by itself, but puts a sync of hundreds of megabytes before each block, and does nothing if the machine is lost.

**Cost.** That call reads the open batches. A stream that waits asks one coordinator every 5 s.

**Test.** `a_batch_whose_witnesses_were_lost_with_their_service_is_named`.

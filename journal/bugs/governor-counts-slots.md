# The governor counted slots as leases

**Found by** an independent model, reading the code.

**How it showed.** It was not seen in a run. When spans end together, a node takes its peak for several times what it has done, and in a later jam asks for too much.

**Cause.** The governor took the ended leases to be the offers less the busy *slots*. A span is one offer on many slots, so its end counted many times, and its start was cut off at zero.

**Fix.** It counts the offers and endings that the node has applied, as its metrics do. That also spares a pass over all rollups at each reading of the clock.

**Cost.** After a burst of spans the limit is lower, as it should be. It applies only after the node's queues have been long, and its peak is still at least 128 offers a second.

**Test.** `spans_that_end_together_count_once_each…` among the coordinator's simulated tests.

# A node that was cut off still gave a job's inputs

**How it showed.** For some seconds after it had lost the majority, a node answered `GetInputs`, even for a batch
that had been abandoned meanwhile.

**Cause.** That read passed no barrier if the node knew the job, because inputs never change. But whether they are wanted does.

**Fix.** It passes the barrier, as every other read does.

**Cost.** One round trip to a majority for each `GetInputs`. Short inputs ride with the offer, and cost nothing more.

**Test.** `a_node_that_is_cut_off_gives_no_inputs`

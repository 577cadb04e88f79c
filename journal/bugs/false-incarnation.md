# One coordinator could stop all the others by saying that their keys had run elsewhere

**How it showed.** By reading, and then in a test: one request from a voter stopped a node with `this node's key has been
started elsewhere`. A removed key could tell the same to a node that had missed its removal, which would pass it on to all.
A thousand invented members also filled the table for good, so that no newcomer could start.

**Cause.** Incarnations are passed from node to node, and any voter's word for any member was believed.

**Fix.** A member signs its incarnation, and the signature travels with it. So a key can raise only its own number, and the limit
on one step is gone. A full table still has room for the voters, and for both ends of a request.

**Cost.** One signature for each start without a watermark, and one check on each node. The table is 65 bytes longer for each member,
in answers to probes and in the log's files.

**Test.** `a_voter_cannot_stop_the_others_by_saying_that_they_have_run_elsewhere`,
`a_liar_can_neither_swell_the_table_nor_crowd_a_member_out_of_it`.

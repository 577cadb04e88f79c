# Others' unpaid batches kept my rollup's first batch out

**How it showed.** By reading, and then in a test. Twenty accounts each had a node vote for a batch that missed the log. That took half of the node's
spare space, for nothing, and a new rollup got no vote from it.

**Cause.** The other half was only for accounts that had had a batch accepted.

**Fix.** A registration is paid for too, and now buys its operator one pass to a third quarter. A node at its cap asks for a second try, and the gateway makes
one only if a majority would then vote. So batches that reach a minority spend no pass, and to fill that quarter burns a registration fee for each batch, each minute.
The last quarter stays with rollups that have had a batch accepted.

We did not let a node take back its oldest votes. A batch can reserve gigabytes with a few bytes, so the room would be taken again at once.

**Cost.** At the cap, a first batch goes round twice. Peers have a new opinion, `TryAgain`. A node forgets at a restart whose pass is spent.
Enough money still delays a first batch, as it can fill the disks.

**Test.** `uncommitted_bytes_under_many_names_leave_room_for_a_rollup_s_first_batch` and
`a_registration_buys_one_way_past_a_majority_s_cap_and_leaves_room_for_rollups_that_pay`

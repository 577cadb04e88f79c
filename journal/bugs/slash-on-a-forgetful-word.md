# A proof that a majority had was slashed, on the word of a coordinator that had lost its disk

**How it showed.** Found by reading, and then shown by the tests. Two of three had a proof in time. One of them lost its disk and recovered, and then
the other stayed down. The prover was slashed, though never more than a minority had failed.

**Cause.** A node counted as recovered without knowing what its disk had lost. The market made up for that by counting boots, and by waiting 150 s for
the members that were down. That saved no proof from a longer absence, and [let stallers off](withheld-proof-in-doubt.md).

**Fix.** A node that starts, unless [its watermark shows](late-proof-excused-after-restarts.md) that no memo is lost, asks the others which punctual requests they hold, and reads in the log which have been named or doubted
(`receipts/inquiry.rs`). For each that it lacks, it puts a *doubt* in the log: it cannot deny that lease's deliveries, or its give-backs.
Until then it clears no expiry, and its status says `repairing`. While only a minority has failed, it hears of every request that a majority had.
Those who are asked also send their requests round again, so most such proofs are simply paid. The count of boots and the wait are gone.

A doubt is not a name. If a node took its peers' memos for its own, one liar and some restarts could have a late proof paid.

A holder may also recover [before any other has the proof](first-holder-loses-its-disk.md).

**Cost.** A new message between peers, and the format of a checkup. A node that has rebooted waits up to 10 s for peers that are down, if the rest are
no majority without it. A slash that needs its word waits too.

**Test.** `a_proof_is_not_slashed_if_one_holder_loses_its_disk_and_then_the_other_stays_down`, `a_proof_is_not_slashed_though_every_disk_is_lost_in_turn`,
`a_proof_is_not_slashed_if_it_never_reaches_the_holder_that_lost_it_and_the_other_dies`,
`a_staller_is_slashed_on_time_though_one_node_has_lost_its_disk_and_another_is_down`,
`a_doubt_saves_only_its_own_lease_and_only_until_a_majority_can_deny_without_it`

The inquiry and its doubts have since given way to [receipts and gaps](../receipts.md).

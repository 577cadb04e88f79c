# A final proof that turned up again never reached the store

**Found by** an independent model, testing workers beside history stores on real processes.

**How it showed.** A proof of 0.2.0 was written off while its workers were away, and its page was sealed. The workers came back, and every node served it. Each coordinator in turn then got an empty disk, and the proof was gone with no sign.

**Cause.** The copy that turned up went only into the table. A wiped node takes its volumes to be complete, and so never fetched it.

**Fix.** A volume lists the proofs and forgeries that it lacks (`cold/omissions.rs`). Each inventory makes those pending, so a wiped node looks for them, and is not whole before it has them or has written them off.
Each minute, a volume is made again from its own bytes and whatever the table has got since. The table's copies then go. A volume that lacks nothing has the same bytes as before.

**Wrong guess.** The first fix kept the proof written off until its volume had been made again. Only the table knew of the lack, so a node that was wiped before the proof turned up never copied it.
It also left out forgeries, and sole coordinators, since it took the pages from peers.

**Cost.** One volume is written again. A wiped node needs 20 s, and an answer from every member, to write off what its volumes lack. A restart at the wrong moment leaves a needless copy in the table.

**Tests.** `a_final_proof_that_turns_up_after_its_page_was_sealed_outlives_every_disk`, `a_node_that_was_wiped_while_a_final_proof_was_written_off_fetches_it_once_it_turns_up`,
`keepsakes_that_turn_up_go_to_every_store_and_leave_the_disk`

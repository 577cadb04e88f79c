# A final proof that turned up again never reached the store

**Found by** an independent model, testing workers beside history stores on real processes.

**How it showed.** A proof of 0.2.0 was written off while its workers were away, and its page was sealed. The workers came back, and every node served it. Each coordinator in turn then got an empty disk, and the proof was gone with no sign.

**Cause.** The copy that turned up went only into the table. A wiped node takes its volumes to be complete, and so never fetched it.

**Fix.** Such a proof stays written off, with its pending row, until the volume that has its page has been made again with it (`Cold::make_good`).

**Cost.** One volume is written again, and the node shows `repairing` meanwhile.

**What is left.** A node that is wiped while the proof is still lost does not learn what its volume lacks, so only the others take it up. A forgery's bytes that turn up are not sealed again, nor is anything of a sole coordinator's.

**Test.** `a_final_proof_that_turns_up_after_its_page_was_sealed_outlives_every_disk`

`a_node_that_was_wiped_while_a_final_proof_was_written_off_fetches_it_once_it_turns_up` is expected to fail.

# A jam on the coordinators' links slowed no offers, and earned provers no grace

**How it showed.** It was left open in [an earlier jam](../standby-jam.md). Proofs waited many seconds for the links, and the nodes reported no delay.

**Cause.** A node timed its threads and its log, but not its links.

**Fix.** It also times how long a group of proofs waits for each link (`coordinator/strain/links.rs`). A wait counts only if that peer's
report was still needed, so one narrow link or a dead peer is no jam.

**Cost.** Offers slow down while a majority's links are full.

**Test.** `a_jam_on_a_majority_s_links_is_reported_and_one_narrow_link_is_not`

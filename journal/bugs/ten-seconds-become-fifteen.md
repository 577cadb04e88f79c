# Beside a dead member, a coordinator that was removed is slow to exit

**How it showed.** Wide seed 9002142. Every machine rebooted during a change of members, and one member was dead. The change stayed joint for 15 s,
and the leaver had not exited 30 s after the faults ended.

**Cause.** A node that has rebooted asks the others which proofs they had, and means to give a silent one 10 s. It asked in rounds, and each round
waited 2 s for the dead member. The first round did not count, one more followed the 10 s, and the inquiry for the change began only after that.

**Fix.** Each peer is asked on its own, and the 10 s are counted beside the questions. The inquiry for a change begins as soon as the change is joint (`receipts/inquiry.rs`).
What is enough has not changed. Every peer still has its 2 s, the log is read afterwards, and a node vouches for a change only once its own memory is whole.

**Cost.** A peer that is silent for 10 s of service now counts as failed, as the documents say. By accident it had up to 14 s.

**Test.** `a_dead_member_holds_up_a_change_for_ten_seconds_of_service_and_no_longer`

The inquiry and its doubts have since given way to [receipts and gaps](../receipts.md).

# A member whose anchor was late to give way stopped all the others

**How it showed.** The outside case `restores add one` broke once: every member said `waiting for change 1`. Seven more runs held.

**A wrong guess.** We suspected a wiped node that had lost its rollback. The case signs no rollback, and that file is not on the data disk.

**Cause.** Every disk was restored, and the anchors were kept. So the anchors proved a change that no log had. The members made a rival change,
and [each anchor gave way](anchor-of-a-lost-change.md) at its node's next glance. A member that is killed before that glance, or is down for the change, comes back with the lost
change in its anchor, and shows it. The others had dropped that change on purpose, but kept no trace of it. So they took it for one that they had forgotten.

**Fix.** A node saves the digests of the changes that its anchor drops, before it saves that anchor (`coordinator/membership/overruled.rs`). Those changes are no news.

| option | verdict |
|---|---|
| Ignore any chain that the saved anchor would overrule | Not built. Restored machines that made a rival change *unawares* have such an anchor too, and must stop |
| Skip serials unasked, as a rollback does | Not built. It would also void changes of which no member knew, and clients of 0.1.0 refuse such a chain |
| Report the change complete only when every anchor has it | Not built. One member that is down would hold up the change |
| A field in the anchor | Not built. Release 0.1.1 reads that file, and refuses unknown fields |
| **A file beside the anchor** | Chosen |

**Later newcomers.** An independent model, reading the code, noted that a node whose anchor never had the lost change still stopped at its proof. In each era a node now asks the members what they have overruled.
It saves what a majority names, of the present era or the one before. That costs one call to each member at each start and change.

**A second lost change.** At first its proof still stopped any node, until its serial was used: the same change could be made again, with the same digest and signatures, and members that had done so and been restored must stop.
Now it cannot be made again. Gateways refuse a consent to it, and no node gets ready for it. So its proof is ignored. The cost is that operators who want just that change must make another first.

**A cancellation.** An independent model, testing restores, found that this also refused `coordinator cancel`, if a lost change had its serial and its members. A change that keeps the members and the version is now exempt.
A restored machine that ignores its proof still waits for the right members, and heeds the proof of the next change, which those members sign.

**Tests.** `a_change_is_cancelled_though_a_lost_change_had_that_serial_and_those_members`, `a_member_that_lost_its_disk_before_its_anchor_gave_way_stops_nobody`, `no_proof_of_an_overruled_change_stops_the_members`, `an_overruled_change_is_not_made_again`,
`proof_of_an_overruled_change_stops_no_later_newcomer`, `proof_of_an_overruled_change_stops_no_member_on_a_new_machine`

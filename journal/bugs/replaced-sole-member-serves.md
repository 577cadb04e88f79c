# A sole member that was replaced served again when its volume was rolled back

**Found by** an independent model, testing the operator's tools.

**How it showed.** A new network of one replaced its member by another key, which acknowledged a payment. The founder's volume was rolled back to before the change, and its machine rebooted.
It acknowledged a payment on the old state: a balance of 1,001 became 8. Release 0.3.0 waited for its operator in the same steps.

**Cause.** `Shapes::small_era` exempted a network of one or two that may not grow, on the ground that no later era could outnumber it. But its members can be replaced, and the present ones then need not fail at all.

| option | verdict |
|---|---|
| **Every era of one or two waits for its operator after a reboot** | Chosen. It is the rule of 0.3.0, and deletes a case |
| Refuse to replace a member of such an era | Not built. A sole member could then never move, nor give up a key that had leaked |
| Let the replacement wait an hour after its forewarning, until all earlier images have expired | Not built. It keeps unattended reboots and also covers a restored memory. But a move would take an hour, and the rule would rest on the clocks of two machines |

**Cost.** A network of one or two that 0.4.0 founded needs `coordinator resume` after all its machines have rebooted. A restart of its processes does not, and nor does `coppice dev`.
One whose genesis file sets `old_disks` below its size does not wait either.

**What is left.** An era of three or more whose members were all replaced within the hour, and whose old machines are all restored, still starts. To stop that, every power cut would need a person.
It is one of [the restores of a majority](../what-cannot-be-prevented.md).

**Tests.** `members_that_were_replaced_serve_nothing_when_their_volumes_are_rolled_back`. The test that every network starts by itself within the hour now restarts only the processes of a small one.
`a_sole_member_needs_its_operator_after_a_reboot_and_for_a_copy_of_its_data` used to expect the opposite of a reboot.

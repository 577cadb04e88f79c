# A backup from the time of one member became a network of its own

**How it showed.** A network of one grew to four. The founder was restored from a backup of the first days, and was then
cut off. It elected itself, gave stale reads, and acknowledged a payment that was lost when the cut healed.

**Cause.** The boot gate went by the newest roster in each round of answers. Once nobody else answered, that was the old
disk's own, in which the node is the only voter. The trust anchor knew better, and the gate did not ask it.

**Fix.** The transport tells the gate the anchor's eras (`Transport::eras`). A roster whose voters are those of an earlier
era, or include a removed key, is read as if the anchor's members were a further set of voters (`Roster::widen_to`). So
they must all answer, or as many as `old_disks` asks for, and one of them shows a later roster. `--trust-disk` skips this.

The anchor holds no place in the log, so an earlier era is known only by its members. That is why the gate asks for more
answers, and does not refuse: a change that undoes the last one looks the same until the anchor is renewed.

**Cost.** If all reboot in the moment between such an undoing and the renewal of any anchor, the gate waits for the leaver.

**Test.** `a_disk_from_the_time_of_one_member_does_not_become_a_network_of_its_own`

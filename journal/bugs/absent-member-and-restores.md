# A member that missed a change can start the old era with restored machines

**This is open.** It was known, but its test had been changed to assert the fork. An independent model, reading the tests, noticed that.

**How it shows.** Three founders grow to five while node 0 is away. The other two are restored, the newcomers are cut off, and node 0 returns. All three founders answer each other, and serve old state.
Only two of five disks are old, though all five nodes have failed in some way.

**What is fixed.** If node 0 has heard from the others since their backups, it proves them old, and they [wait for an assurance](restored-founder-forks.md). They used to wait 30 s.

**What is not.** A backup may be from the moment at which node 0 left, or later. The three then have the same bytes as a network that never grew, whose two other machines have rebooted.
No rule at the gate can stop the one and let the other serve. One of two promises would have to go:

| option | cost |
|---|---|
| An operator's word after every reboot of a majority | No network comes back from a power cut by itself |
| No growth until more old members have saved it than may then be restored: all three, for five | A majority could no longer add members while one is down. The wait must be in the joint stage, which has no way back, so a member that lost its key in that second would freeze the members for good. And an absent member that is removed, and later started, forks in the same way |

Neither is built. The second is the one to try, with a way out of the joint stage.

**Test.** `founders_that_have_met_no_newcomer_do_not_serve_without_a_payment_that_those_hold` is expected to fail. `founders_whose_disks_are_proved_old_wait_for_newcomers_that_come_late` has the fixed half.

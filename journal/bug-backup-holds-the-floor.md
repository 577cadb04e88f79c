# A backup with the longest log kept a running majority waiting for 30 s

**How we knew.** Seed 50,001,124 ended with all three nodes behind their boot gates, 30 s after the last fault. Node 0 had logged no state of its gate since its last start.

**A wrong guess.** We took it for a deadlock of a new network. It was a wait with a fixed end, and any network could have it.

**Cause.** Node 0 won two elections, and each time every node crashed before its first entry had reached another disk. It was then rolled back to a disk that still had such an entry.

1. A peer's sighting proved that disk to be a backup, so node 0 [listened for 30 s](bug-restored-memory.md) in place of 3. The gate logs only changes of its state, and this wait was none.
2. That wait was meant to cost nothing while the others are a majority, "since they elect a leader without it". But their floor is the longest log in the survey, and only node 0 had that log.

| option | verdict |
|---|---|
| Leave a proved backup's log out of the floor | Not built. An entry on an old disk may be the last copy of a committed one |
| End the wait if this node has the longest log | Not built. One of two restored founders would then go on with a third that had been away, which is the fork that the wait prevents |
| Shorten the wait | Not built. It moves the stop, and gives late newcomers less time |
| **End the wait when the other attesters are a majority** | Chosen. With any other log on this disk they would have elected a leader already, so the wait protects nothing then |

The node now also logs that its disk is a backup, and that it listens.

**Test.** `a_proved_backup_with_the_longest_log_does_not_keep_a_running_majority_waiting`

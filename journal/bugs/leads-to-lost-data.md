# Leads to lost data in storage, and what became of each

**Found by** four independent models, which tested workers, the history store and other systems' incidents, and reviewed the design. They gave these from reading, with no run.

| lead | outcome |
|---|---|
| A late copy of an upload marks a pruned program as stored | [Fixed](late-copy-of-a-programs-upload.md) |
| A worker whose reads hang stays a holder | [Fixed](hung-worker-disk.md) |
| A slow move is pruned at both ends; repair never uses the coordinators' connections | [Fixed](moved-blob-pruned-twice.md) |
| An undecided upload is not moved from a draining worker | [Fixed](drain-without-evidence.md) |
| One lost proof stops all sealing | [Fixed](lost-proof-froze-the-members.md) |
| Nodes that each lack a group wait for one another | [Fixed](lost-groups-wait-for-each-other.md) |
| A catalog with a bad signature is replaced with no copy; a failed read of the table's copy gives an empty catalog | [Fixed](unread-catalog-overwritten.md) |

The rest lose nothing. That is by reading too, and none of them was staged.

| lead | why no copy goes |
|---|---|
| Failed reads in `history/recent.rs` and `history/checked.rs` pass for absence | The first then searches from the start. The second loses only a read ahead, and reads each page by itself. Neither writes |
| The scrub passes over a failed read | It reads that step again, and the node is not whole meanwhile |
| `shelve` succeeds having stored nothing | The pending row goes only once there is a `Held` row. `vouch` writes that after reading the copy back and syncing |
| A volume is sealed without a keepsake whose read failed | The volume fails unless a census has written the keepsake off. An eviction deletes only the keepsakes that it has read back from the volume |
| A worker's timeout, error and absence are all "nothing" | That gives no verdict, or counts the blob as lost, which holds back every drain. Sweeps delete by what the market needs, and never by a read |
| A worker is the holder before it has synced | A verdict, the count of what is lacking and a drain's leave all go by synced places |
| Any failed download counts as "nobody has it" | That report can excuse a lease or show a batch as failing. It deletes nothing, and repair goes on |
| A store that takes no writes, or under 1 MB a second; peers that serve old pages slowly; strangers' reads of a slow store | They cost time. Rows leave the table only after their volume has been read back, and a node with a gap says `repairing` |
| The store's credentials expire | That is an outage. Only a 404 is absence |
| A final proof's space is reserved once, and it is written twice | The first copy is pinned until the second is synced here and at a majority. The second may use a margin of the disk that blobs may not, and waits if it does not fit |
| Custody of a backend's final proof keeps no progress | A failed try reads every part again, which costs time. The batch stays open, so its parts are kept |

# A machine that was restored with its memory voted on its old disk

**Problem.** A snapshot of a running virtual machine holds the disk, the watermark in tmpfs, and perhaps the process. After a restore
the disk reaches the watermark and the incarnation is the latest, so the gate opened at once. The documents said to turn the watermark
off. That made the default unsafe, and did nothing for a resumed process.

**How we knew.** By reading, and then by `crates/consensus/tests/cluster/restored_memory.rs`. Of three nodes, one is down while the other two
commit ten commands. One of those two is restored. Before the fix it elected the node that had been down, although the third was in reach.

**Fix.** `gate/sightings.rs`. Peers keep the latest *moment* (incarnation, vote, last entry from that vote's leader) that they have seen of a node, and show
it to the node. A node that is shown a moment from its own future goes through the gate.

| option | verdict |
|---|---|
| A new incarnation at every start | A resumed process does not start. And a restart would need a majority of the *others*, which the watermark is there to avoid |
| Watch the wall clock for a jump | A restore can bring the clock back too, and a pause would count as a reboot |
| A counter of syncs as the moment | The watermark's format would change, and any write after the restore raises the counter |
| The vote and the last entry | A new leader's truncation lowers the last entry under one vote, which would look like a restore |
| **The vote, and the last entry if it is from that vote's leader** | Never falls, and covers every promise that can commit something |
| The peer refuses a moment lower than one that it has seen | Messages overtake each other, so only the node itself can judge |
| A signature on each moment | One signature for each append. Only the author checks a moment, so a keyed hash does the same job |
| Sightings in memory only | The two likeliest peers, one that restarted and one that rebooted, would know nothing. They are saved every 0.1 s, unsynced |

Only the chosen option was built. Moments travel after the stamp of a request and after its answer, about 60 to 110 bytes each way (derived), and only between
peers that have answered the new `Compare` request. Release 0.1 therefore gets the bytes that it always got.

**The model** has a design `RestoredInSight`, in which watermarks go back with their disks and the real `Moment` judges. Within the usual bound of 500,000 states it
loses no entry, and takes no plain restart for a restore. `WatermarkRestoredWithDisk`, with no sightings, still loses one.

**A second use.** A sighting also proves that a *rebooted* node is on a backup. Such a node may have forgotten members, so with no leader it listens for 30 s in place of 3.
Without that, two restored founders and one that had been away forked when their newcomers came 20 s late. An empty disk and `--trust-disk` do not wait.

**What remains.** The restored node and members that have not seen it since the snapshot can be a majority. A node that starts waits a second for every peer first.
A resumed process asks within 0.3 s, and a follower gives up on its leader only after 0.9 s. But a resumed *leader* can commit with such members in the round trip before
a better-informed peer answers. And a restore by less than a second can go unseen, if the node's own progress passes the sighting first.

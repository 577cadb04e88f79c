# A removed key that was half of a restored anchor held the node at its gate

**How we knew.** The simulation's seeds from 30,000,000 restore whole machines: disks, anchors, and sometimes memory. Each seed backs up every machine, tries one or two
changes of members, and restores as many as the present members can spare. A restored machine is kept switched off while nobody who knows better is in its reach, since
the design promises nothing then. Of the first 124 seeds, 50 restored a node while a majority of its old anchor was unaware or gone, 26 left a client as the only one to tell, and
69 restored memory. One failed, 30,000,094.

**Problem.** One of two founders was removed, and its key stolen. The other was restored to the founders' anchor. An era is confirmed by a majority of its *other* members, and
that was the thief alone. The node took the proof of the first change, and served nothing. But it thought its era confirmed, so it took no newcomer's anchor, and never caught up.

| option | verdict |
|---|---|
| Take any introduced chain once a promotion is held | Members that answer would no longer have the last word over a chain that removed keys made up |
| **A key that the held promotion removes confirms nothing** | Built. The node is then where it would be if the thief were silent, so the thief gains nothing |

**Do the seeds bite?** Each bug was switched on in turn.

| bug | first seed that failed |
|---|---|
| A node ignores promotions (`later-era-ignored`) | 30,000,010: past the gate without an entry that it had |
| A node ignores sightings (`restored-memory-votes`) | 30,000,002: the same |
| Clients send no proof | 30,000,006: a node is still out of service 30 s after the heal |

The seeds do not resume a *process* from a snapshot, restore a removed member's machine, or sign a rollback.

## A key that a later change removed

Of the 300 seeds from 30,001,000, three failed before the fix above: 30,001,060, 30,001,097 and 30,001,273. In each, a node was restored to an anchor of two members,
and the other member's key was stolen. The node took its floor from the thieves' forged log, and then waited until the end for "more members to note this start".

With the fix, the first two meet the same kind of restore, and the node serves again within about 4 s of its start. The third still fails. Its founders are nodes 0 and 1.
Change 1 adds two members and **keeps** node 0, and only change 2 removes that node. Node 1 is restored to the founders' anchor, and holds the proof of change 1 alone.
So the thief of key 0 still confirms the founders' era, and node 1 takes no member's anchor. Node 1 serves nothing. When the other two members then crashed, one of them
waited at its gate for node 1, and the cluster stopped.

To node 1 that thief looks like an honest founder that was restored too. To ignore its word is the first option above, which lets a made-up chain capture the node.
So at first nothing was built. That reasoning [was wrong, and the stop is now fixed](floor-of-an-old-era.md).

# A restored node passed its gate with an old log

**This is open.** At `b326ff67`, seed 30300205 breaks `gate_holds`. It was one of 400 new seeds of that kind.

Nodes 0 and 3 were once the only members. After two more changes, both are restored, and only a client can tell them of those changes.
Node 0 waits for change 4, so its backup is the older. Node 3 opens its gate 3.1 s after the restore, without an entry that it once had.
The simulation stops there, so it does not show whether node 3 could have found a majority.

*A guess, not checked.* No client showed node 3 the change in the 3 s for which a restored node listens. That would be [the known limit](../restore-limits.md) of a majority that nobody reaches.

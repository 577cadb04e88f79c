# A client that had seen a change of members believed founders that had forgotten it

**Problem.** Three members grew to five while one was away, and the other two founders were then restored from backups. A wallet had noted the five.
But three founders are a majority of those five, and votes were counted by member, whatever history each had. Plain reads and writes never looked at the notes at all.

**How we knew.** With real processes, one wallet paid before the restore and again after it, under the same nonce, with status 0 both times. In the smaller case,
one founder grown to three, `coppice status` printed two leaders and exited with 0.

| option | verdict |
|---|---|
| Drop the votes of members whose last survey showed an earlier chain | A survey is up to a minute old, and covers only polls |
| A field for the era in every message | Thirty messages change, and an error has no field |
| The era in a header of each answer, and nothing more | The restored node still carries out the write. And an unknown era may be a later one or a rollback's, so each needs a fetch of the chain |
| **That header, and the client's confirmed era in each request** | The node has the whole chain, and refuses before it reads the request. It is one wrapper round the client's channel, so it covers polls, streams and downloads alike |

Only the last was built. The headers are unsigned: a restored node is honest, and a liar is still met by the majority's vote. Each answer costs one hash of the present proposal.

A plain read fetches neither the network's id nor the genesis file. So the answer's header names the network, and the client then loads that network's notes, checked by
the digest in their names. Their format is unchanged.

**A backup holds the old program too.** At first every answer with no header counted, for the sake of networks that still run release 0.1. So a founder that was restored
whole from before an upgrade gave a stale balance, with status 0, to a client that had confirmed the upgrade. Such a client now ignores answers with no header. If it
has notes and has not read them, it first asks that node for the network's id. The case `lone` of `cargo xtask upgrade` ends with this restore.
Release 0.1 takes no proof, so the node goes on serving other clients.

**A rollback** has a chain that parts from the noted one. The client used to confirm any chain on which a majority agreed. Now it confirms only continuations, and
`coppice coordinator accept-rollback` is the one way back. That command asks a majority first, and keeps the old notes under another extension.

**Test.** `crates/cli/tests/binary/restored.rs` plays the split, the refusal, the stop by a client's proof, the rollback and its acceptance with real processes.

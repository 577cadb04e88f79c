# One bucket counted as a copy for each member that used it

**How it showed.** By reading. Each node deleted its local rows once it had read them back from its store, and the guide let nodes share a bucket.
So five members had one copy of old history between them.

**Fix.** Before each volume goes, the node asks its peers for their bucket's name, and whether they have those pages (`cold/outside.rs`).
It needs one yes from a member whose bucket is another, or who has none. That member's copy stays outside this bucket whatever it evicts, so two nodes that ask at once need no order.

| option | why not |
|---|---|
| Refuse to start with a shared bucket | A node cannot know before it runs, and an upgrade would stop a network that works |
| One sharer keeps its disk's copy, and the others evict | It needs an election, and a new one at each change. That disk fills just as soon |
| Copy what was evicted back to the disks | It may be terabytes. Taking one member's store away does the same, when its operator has the space |
| Tell buckets apart by server and name | A DNS name and an address, or a gateway on each host, would pass for two servers. By name alone the mistake is the safe one, and the status shows it |
| Ask for a peer that is whole, or has synced | When an outage has filled every disk, none is, and only an eviction frees space |
| Forbid a sole coordinator to evict | It survives no loss of its disk either, and its store would have no use |

**Cost.** One round of requests for each volume, and one every 10 s. Members whose buckets all have one name, even on different servers, keep history on their disks until one changes.

**What was left.** [The proofs that the pages call for](evicted-on-pages-alone.md), and [the removal of the last member with another bucket](last-member-outside-the-bucket.md).

**Tests.** `history_store/shared_bucket.rs`.

## Three smaller faults of the store

| fault | fix | not chosen |
|---|---|---|
| Any 404 was a missing object, also a missing bucket's or a proxy's | Only `NoSuchKey` is (`config/s3_folder.rs`). A HEAD has no body, so its 404 is followed by a GET of one byte | A marker object in each bucket, which old buckets lack |
| The prefix was percent-encoded | Writes go under the prefix as written. A read that finds nothing there tries the encoded one, if that differs | Copying at the start, which may be terabytes. Asking for a new `url`, which the earlier release would encode again until the switch |
| Writes had no checksum | SHA-256, which the signature has computed already | |

`cluster/s3_requests.rs` tests them against a small server of its own.

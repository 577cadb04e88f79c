# A number for the data directory's layout, and a test that keeps it true

**The problem.** Snapshots, log records and history each had a version tag, and their types changed
many times while every tag stayed at 1. They are postcard, which has no field names. So an old
directory could fail with a misleading error, or have its log records skipped as garbage.

**The choice.** One number, in the directory's `owner` note and at the head of each snapshot. It is
checked before anything else is opened. A number is only as good as the habit of raising it, so:

| way to notice a change | why not |
|---|---|
| Golden bytes of a scripted market | It also fails on every change of policy, and misses variants that the script never makes |
| Tracing the types through serde | Validated types such as names and depths need samples, kept by hand |
| Making a hash of the types the version | Renaming a field would lock every node out of its own disk |
| **A hash of the types' source, beside a number** | Chosen. The others were not built |

A test in `xtask` parses the five crates, follows type names from the six that are stored whole, and
hashes those definitions without comments or visibility. When it fails, `cargo xtask layout` raises
the number, or keeps it with `--compatible`.

**What it misses.** Hand-written encodings (blob headers, digests and addresses), the tuple around a
snapshot's market, and the files of fjall and raft-log, which have versions of their own. Where two
types share a name it takes both, so it can also ask for nothing. Nothing converts an old directory.

# Blobs go in append-only segments, and nothing on disk records a deletion

**The problem.** A verdict vouches for synced bytes, so every proof waits for a sync on a majority.
Proofs run from 320 bytes (10,000 a second at saturation) to 250 kB (128 MB a second in
`real-bytes.toml`). A batch is about 6 MB and is read 256 times, 23 kB at a time. Nearly all of it
is garbage a minute later.

**The options.** All three were built. The two losers are in commit `b3f9b70`; there, run
`cargo bench -p coppice-coordinator --bench storage`. These are two runs on a 32-core VM with a load
average near 200, so the rates are rough. The bytes written are not affected by the load.

| | segments | fjall, values separated | a file each |
|---|---|---|---|
| 320 B: puts a second | 31,000, 52,000 | 61,000, 70,000 | 7,900, 8,700 |
| 320 B: CPU a put | 6.0, 5.2 µs | 5.2, 4.8 µs | 330, 397 µs |
| 320 B: bytes written | 408 | 690 | 4,400 |
| 250 kB: MB a second | 620, 430 | 460, 240 | 860, 580 |
| 250 kB: CPU a put | 0.16, 0.28 ms | 0.66, 1.1 ms | 0.85, 1.5 ms |
| 250 kB: bytes written | 251,000 | 495,000 | 254,000 |
| 6 MB: MB a second | 200, 500 | 240, 310 | 740, 920 |
| 23 kB out of 6 MB | 0.11 ms of CPU | 4.5, 18 ms (the whole value) | not measured |

We expected segments to win every row, and they do not. fjall takes small proofs faster, though it
was handed ready-made groups of 256. Separate files take big ones faster, since they sync in parallel.
But fjall writes big values twice and cannot read part of one, and a file for each small proof would
cost three or four cores at saturation. Segments are the only option that is good enough at every size.
Reopening 100,000 blobs took 90 and 153 ms, because only headers are read.

**Deleting.** Reference counts or tombstones would have to be kept in step with the market across
crashes, snapshots and old disks. Instead a sweep every two seconds asks the market what it needs, and
drops the rest once its time has passed. That time is the market's own, read from the same state: if
it is past a verdict's expiry, the verdict has either been applied or will be refused. After a restart
or a snapshot a node no longer knows why it holds a blob, so it keeps them all until its history is
whole. In a drill that stored 6.5 MB a second, the blobs levelled off at 420 to 530 MB a node, which is
the 60 s for which a verdict lives plus a segment or two. [Big proofs](big-proofs.md) later shortened both.

**Traps**, each with a test in `crates/coordinator/tests/storage/blobs.rs`:

- After a power cut a header can be sound and its bytes torn. A put that trusted the index would vouch
  for the torn copy, so only a blob written or read back since the start counts as already saved.
- A read can fail for want of file descriptors. Treating that as corruption would let a flood of
  connections make every node discard its copy at once.

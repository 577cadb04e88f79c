# A drain ended with 0 while its worker had the only copies

**How we knew.** An independent model, testing workers on the programs of 0.2.0, deleted each disk whose drain had ended with 0, as the guide allows. It lost data in two ways, each in 2 runs of 2.

- A worker whose reads gave `EIO` left at once, having moved nothing. With one of three coordinators gone, three of six acknowledged witnesses went with it.
- After their coordinators had restarted, three workers left with the only parts of a final proof that nobody had archived.

**Cause.** A worker ended its drain when two sweeps in a row named no blob that it *held*. That took two kinds of ignorance for absence.

| what was unknown | how it passed for "nothing is left" |
|---|---|
| Whether the worker has a blob that it has failed to read, or has yet to read since it started | One flag said both "synced and read" and "here" |
| What the coordinator needs, from its start until it has worked off its archive's backlog | Those blobs are kept as inherited, and no sweep names them |

Besides, only the blobs of open batches were moved. An undecided proof or a part of a pinned final proof made a sound drain time out. And a store that ended after the last sweep was still acknowledged.

**Fix.** A look-up in the blob store gives `Held`, `Absent` or `Unknown`. Each end of the link now needs its own evidence, since either may be of release 0.2.0.

- The worker counts a sweep only if it releases the inherited blobs, and all that it names is `Absent`.
- The coordinator sweeps a draining worker only while it is whole and no blob has its place there. An earlier worker leaves only on sweeps, so this holds it back with no change to the link.
- Every blob with a place on that worker is moved, whatever needs it.
- A store on a draining worker counts for nothing, and the bytes go to another worker.
- A holder that cannot give a blob is no holder, so the node shows `repairing`.

| option | why not |
|---|---|
| End a drain when the worker's index is empty | It waits out the retention, which is a setting, and does nothing for an earlier worker |
| A third answer, or a "you may go", on the link | An earlier peer drops a link on which a message makes no sense, and a greeting does not tell the releases apart |
| Keep an earlier worker busy with a decoy blob that every sweep names | The decoy must be written to a disk that may be full or failing |

A wrong guess was that the coordinator must sweep a draining worker to learn what it has. A blob with no known place is looked for on every worker anyway.

**Cost.** A drain ends with 1 while its coordinator lacks anything, even if this worker never had it: to an earlier worker's "no" the coordinator cannot tell.
An upload that is under way as a drain begins crosses the coordinator once.

**Test.** `crates/coordinator/tests/simulated/drains.rs`. Its drains end by whichever release's rule is met first.

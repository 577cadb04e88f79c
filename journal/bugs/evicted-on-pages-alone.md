# History left the disks though the member outside the bucket had only its pages

**Who found it.** An independent model, testing the operator's tools.

**How it showed.** Two members shared a bucket, and a third had no store. The third came back from an absence with too little space to catch up.
The two evicted as soon as it had the pages. After the loss of the bucket, nobody had the evidence of most old slashes.

**Cause.** The answer to `Request::Bucket` went by the coverage of pages. Final proofs and forgeries are most of the bytes, are copied later, and are evicted with their pages.
The same window opened at every wipe or catch-up of the outside member.

**Fix.** A member says yes only if the pages are in volumes that it has seen, which hold their artifacts, or else if it has synced the pages and holds each pending artifact that they may call for (`cold/outside.rs`). The message is unchanged.

| option | why not |
|---|---|
| Ask for a peer that is whole | When an outage of the stores has filled every disk, none is, and only an eviction frees space |
| Ask for one that has finished reconciling | One gap that nobody can fill would stop all evictions for good |
| Send the volume's artifacts with `Request::Holdings` | It does for one volume, but a change of members asks about all of history |
| Count every pending artifact | Under load a recent one is always on its way |

**Cost.** For each question, a scan of the pending rows and one sync on a member whose table has the pages. While that member works off a backlog, the others evict nothing.

**What is left.** A proof that the outside member has written off counts as one that it need not have. If it turns up on a sharer's disk, it can be evicted before the outside member's search has copied it.

**Test.** `a_member_with_no_store_counts_only_once_it_has_the_proofs_that_its_pages_call_for`.

# The last member outside a shared bucket was removed without a word

**Who found it.** It was a known issue. An independent model, testing the leads of earlier tests, showed the loss.

**How it showed.** Three members shared a bucket, and had evicted. The fourth, with no store, was removed in seconds. After the loss of the bucket, nobody had the oldest slashes.

**Cause.** Only an eviction asked for a copy outside the bucket. Readiness for a change took history in the store as held.

**Fix.** One module owns the rule, and both ask it the same question (`cold/outside.rs`). A member whose table lacks pages is ready only if another proposed member has them outside its bucket, or if every living leaver uses that bucket too.
While a change is under way, no eviction rests on a leaver's word, and readiness waits for one that has begun. The node's status, its log and `--wait` say why a change waits.

| option | why not |
|---|---|
| Always demand a copy outside | A network that has none already could not even replace a member |
| Wait for a dead leaver too | Its copy is gone, and it could never be removed. It is given up as its workers are, by an agreement that is signed during its silence |
| Refuse the consent | The market knows no buckets, and a newcomer's is known only once it runs |
| Hold up a change to one member | A sole coordinator could then have no store |

**Cost.** One round of requests for each report of readiness. If no member that stays is outside the bucket, removing a dead one takes a minute of silence, and one that dies during the change needs a new agreement.

**Tests.** `simulated/last_outside.rs`.

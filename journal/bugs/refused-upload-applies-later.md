# A copy of a refused upload can apply later

**Found by** the seeded story of every kind of request, once it had uploads (seed 24).

**How it showed.** `upload_program` was refused. The rollup later awaited that program, and a gateway's copy of the refused request stored it.

**Cause.** The SDK signs an upload with no expiry, and nothing voids one that was refused.

**Open.** No fix has been tried. The copy can store only bytes that the rollup's owner has named and paid for, and is waiting to see stored.

**Test.** `a_copy_of_a_refused_upload_stores_nothing` is expected to fail. The seeded story makes every other check of uploads.

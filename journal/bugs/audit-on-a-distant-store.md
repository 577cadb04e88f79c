# An audit could not finish when the store took 50 ms a request

**Found by** an independent model, testing the history store on real processes.

**How it showed.** With about one slash in each volume, `coppice audit` ended with "the network gave no answer in 30s". No node showed trouble.

**Cause.** One page of 50 slashes went through 50 volumes three times, one request after another: about 350 requests. The cache had 64 extents, so no pass helped the next, and no retry gained on the last.

| option | |
|---|---|
| Cut a page short when its time is up | Clients of 0.2.0 compare whole pages from several nodes, which would then differ |
| Always scan 32 volumes at once | A page of the ledger needs one |
| **Scan one, and then as many as its yield suggests** | Chosen |

**Fix.** That, and a page's slashes and batches are looked up 16 at a time. The cache is bounded by bytes.

**Cost.** The cache may take 32 MB, where it took 16 MB at most.

**Test.** `a_page_with_one_record_in_each_volume_takes_few_requests_in_turn`.

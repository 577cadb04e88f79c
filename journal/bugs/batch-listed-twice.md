# `batch list` showed a batch twice, once as orphaned

**Found by** an independent model, testing the clients.

**How it showed.** Beside an abandon, a list of more than one page had a final batch twice, and counted its cost twice.

**Cause.** The pages' bounds came from an earlier read. After an abandon a coordinator starts the first page lower, so it
reached into the second. The copy then looked as if a later batch had rewound past it.

**Fix.** Each page keeps only the numbers that it was asked for.

**Cost.** None.

**Test.** `a_list_has_no_batch_twice_though_an_abandon_comes_before_its_pages`.

# The table that replaced a damaged one had no catalog

**How it showed.** Seed 130800010 broke `whole_has_all_history`. Node 1's table had rotted, and it started afresh. Two seconds later it was whole, though its table neither had page 0 nor led to it.

**Cause.** The table keeps a copy of the history store's catalog, and only a change of the catalog wrote it. A table that started afresh lost the copy. The catalog in memory still equalled the store's, so adoption found nothing to do.
Reads were right. But until the next volume, a restart left the node as a wiped one, and the store's catalog was the only way to its volumes.

**Fix.** Repair writes the catalog into the new table, and syncs that before the node is whole. A catalog of a log that a restore gave up is left out.

**Test.** `a_table_that_replaces_a_damaged_one_has_the_catalog_too`, and the planted bug `catalog-not-copied`.

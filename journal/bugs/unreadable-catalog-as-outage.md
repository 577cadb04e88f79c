# One unreadable catalog disabled the whole store

**Found by** an independent model, testing the history store on real processes.

**How it showed.** The store answered 500 for the catalog alone. The node read nothing from the store and sealed nothing, until it was restarted.

**Cause.** The probe for outages asked for the catalog's size, and took one object's failure for the store's. During an outage nothing is written, so the catalog was never made again.
A catalog that went missing or was altered was not noticed before the next volume either.

**Fix.** The probe asks for the canary, and turns to the other of the two names whenever one fails. Asking only for the canary would have made a lasting outage for a key that may not list,
since a missing object is then a refusal. Adoption runs each minute, and not only at a start, so the node writes its own copy again.

**Cost.** One read of the catalog each minute.

**Test.** `a_running_node_replaces_a_catalog_that_fails_or_is_missing_or_altered`.

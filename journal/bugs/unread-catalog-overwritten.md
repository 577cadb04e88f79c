# Six failed requests made a wiped node overwrite its catalog

**Found by** an independent model, testing the history store on real processes.

**How it showed.** The store answered 503 six times as a wiped node started. The node fetched all of history from its peers, stored it again, and overwrote its intact catalog. It logged nothing.

**Cause.** `Objects::read` gave `None` both for a 404 and for two failures beside a sound canary. `View::read` and the shelf folded their failures into `None` in the same way.
So a failed read of the table's copy was no catalog either, and a few failed reads of a group made the node give up all its volumes.

| option | |
|---|---|
| Never replace an unread catalog | One bad sector would keep a wiped node from ever being whole |
| Write each catalog under its digest too | Nothing leads to that name, since the node never lists. It adds up to an eighth to the store |
| A second catalog | It doubles those writes, and no bucket of 0.2.0 has one |
| **Wait, and then ask for evidence of another copy** | Chosen |

**Fix.** A look-up is held, absent or unknown (`storage/lookup.rs`, and `Fault::Unreadable` in the store's client). Only a 404 is absence. An unread catalog is replaced once the node or a peer has all of history:
after 15 s if the node has its own copy and lacks nothing, and otherwise after five minutes. A missing or altered one is read twice. An unread group is given up after a minute.
Every write of the catalog first reads what is there, and sets aside anything but the current one. That also covers a server that starts without its data and gets it back.

**Cost.** One more read of the catalog for each volume. A wiped node whose catalog stays unreadable is `repairing` for five minutes longer.

**Limit.** After a rollback of the whole network, a catalog that stays unreadable for 15 s is replaced with no copy. It may have been the only way to the history that was rolled back.

**Test.** `minutes_of_failed_reads_do_not_make_a_wiped_node_replace_its_catalog`, `an_unread_catalog_is_replaced_only_once_a_peer_has_shown_that_it_has_everything`,
`a_catalog_that_turns_up_after_the_start_is_not_overwritten_without_a_copy`, `a_short_spell_of_failed_reads_of_any_object_stores_no_history_again`.

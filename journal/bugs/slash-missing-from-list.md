# A slash was in the ledger, and in no page of `ListSlashes`

**Found by** an independent model, checking a record of clients' requests.

**How it showed.** A prover unbonded its stake, and its forgeries were judged just after their offers had lapsed.

**Cause.** The list was an index of the entries that take stake. A lapsed offer locks no bond, so its slash can take unbonding money alone.

**Fix.** Such an entry is a kind of record of its own, which the index has. To index every entry of a slash would list some twice, and change the pointers of stored pages.

**Cost.** One more kind of record in history.

**Earlier releases' slashes.** Stored pages cannot be indexed anew, and to read the whole ledger would take hours from a history store. But only a forger can have such a slash, and the market counts each prover's slashes.
So the first page that reaches back to the upgrade compares each forger's count with the index, and reads the entries of those that differ. That costs a few reads for each forger, once in a process's life.

**Test.** `each_slash_is_listed_once_whichever_money_it_took`, `the_slashes_that_an_earlier_release_did_not_index_are_found`.

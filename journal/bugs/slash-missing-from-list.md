# A slash was in the ledger, and in no page of `ListSlashes`

**Found by** an independent model, checking a record of clients' requests.

**How it showed.** A prover unbonded its stake, and its forgeries were judged just after their offers had lapsed.

**Cause.** The list was an index of the entries that take stake. A lapsed offer locks no bond, so its slash can take unbonding money alone.

**Fix.** Such an entry is a kind of record of its own, which the index has. To index every entry of a slash would list some twice, and change the pointers of stored pages.

**Cost.** One more kind of record in history.

**Left.** Such slashes that an earlier release recorded are still found only by the ledger and `GetSlash`.

**Test.** `each_slash_is_listed_once_whichever_money_it_took`.

# The explorer and curl could not tell a restored node's answers

**Found by** an independent model, reading the project's records.

**How it showed.** By reading: only gRPC had the header `coppice-era`. So a reader of JSON that had seen a change of members believed nodes that had lost it.

**Fix.** Every read under `/v1` names the era and honours a demand for one, by the code that gRPC uses. The explorer notes the last era in the browser, and demands it.
After a rollback a button drops the note. The note of another network is dropped unasked, since `coppice dev` founds a new one on the same port.

**Cost.** One header.

**Limits.** A browser keeps a note for each coordinator's address, so its first visit to one has none. Readers of JSON check no signatures, and cannot stop a restored node.

**Test.** `json_names_its_era_and_is_refused_to_a_reader_of_another`, `a_coordinator_that_lacks_the_era_last_seen_is_not_believed_until_a_rollback_is_accepted`.

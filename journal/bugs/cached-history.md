# A flipped bit in cached history gave a wrong page

**The problem.** The table checks a block when it comes from the disk. It does not check its cache or its memtable, where a row may rest for days.
Recent events had no check either. `no_ledger_is_read_from_history_that_was_damaged_in_memory` showed a ledger with a wrong account in it.

| option | for | against |
|---|---|---|
| A checksum on each row | One hash for each read | A new format of rows. Those that release 0.1.0 wrote have none, so a node would have to rewrite its whole history |
| No cache | No new code | The memtable stays unchecked |
| **Check a page by the chain** | No new format. Old pages are covered. The digest was made before the page first rested anywhere | One more scan and one hash for each page that is read |

Only the last was built, and its cost was not timed. A page's digest is the last field of the next page, so the check compares the end of that row, and decodes nothing.
A pointer is checked by the page that it leads to. A final proof or a forgery is checked by the digest that the node keeps for its peers, and is made again if it differs.
Recent events carry a digest each, and a page of them must have every cursor up to the end. Otherwise the reader goes to history.

A read that meets damage fails, and the client asks another coordinator. The node then replaces its history, but only if a peer has all of it.

**Wrong guesses.**

- Every page but the newest has a successor. The last page before a gap has none, so a node with a gap could not have read it alone. A row now keeps its link.
- That row can be written at every skip. A node with a full disk skips every entry, and would have written a row for each. It is written only when a gap opens.
- A read that meets damage should ask the peers. That gave right answers, but `a_number_that_is_skipped_fails_the_read_and_is_repaired` requires a failure. Both kinds of damage now fail alike.

**The tests.** `no_flipped_byte_in_any_row_s_value_changes_an_answer` flips a bit of every byte of every row, and asks eight kinds of question after each.

**Damaged keys.** A row whose key is damaged is not found, so it is never checked. A lookup of one lease, slash or batch then said that there was none.
`no_flipped_bit_in_a_row_s_key_hides_a_record` showed that after the first fix.

| option | against |
|---|---|
| A second set of the memtable's keys, in memory | The table can flush a damaged key to the disk, after which the set forgets it |
| A peer confirms every "none" | A round trip for most reads |
| **A mirror: each pointer's key is written twice** | Twice the small rows, and one more scan for each search |

In turn on 32 cores, `coppice bench --seconds 12` won 6,458, 6,268 and 6,657 jobs a second without mirrors, and 5,374, 6,337 and 6,698 with them (`9d9c76a`).
The host was busiest during the slowest run. The coordinators' CPU for each job went from 2.87 to 2.98 ms, to 2.88 to 3.14 ms. The added bytes were not measured.

Pointers that release 0.1 wrote have no mirror, so an upgraded node writes them in one pass (`backfill.rs`), at up to 200,000 a second.
Until the pass reaches an old pointer, its key is checked as it was in that release: on the disk, and not in the cache. A pass before the start would close that window,
but would pause the upgrade for a time that grows with the history. Asking the peers meanwhile would leave a sole coordinator with no answer.

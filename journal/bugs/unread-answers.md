# A stranger with no key made a node hold gigabytes

**How it showed.** Connections that asked for long answers, and read none, took a node from 75 MiB past 3 GiB in seconds.
A rollup's events, the ledger's first page and a leaf of 64 MiB each did it.

**Cause.** An answer counted against its connection only once it had been encoded. Before that it could wait without
limit: for its connection's debt, or for HTTP/2 to want it. Turns bounded how many reads ran, and not their bytes. A page of
recent events took no turn at all. And the sweep came only every 250 ms, after the memory was spent.

**Fix.** Each class has one *room* for answers (`server/door/room.rs`), which is half of its memory. A read takes its share
first, and the share goes with the answer's bytes until they are dropped. Inputs and final proofs know their size beforehand.
A page or a slash takes the most that it could need, and gives back the rest. Whoever asks for least goes first, and nobody
takes more than half of what is free. While anybody waits, the sweep closes those who do not take their answers away.
A read of a blob keeps its share even if the caller hangs up, since the disk goes on. A stream's buffer is counted too.

**Cost.** Long answers wait when the room is full: strangers get three leaves of 64 MiB at once. While others wait, a reader that
would need over 64 s for what it has asked is closed. `GetFinalProof` looks into history once more. No format changes.

**Test.** `unread_answers` in the coordinator's `simulated` tests: `inputs_are_read_only_as_far_as_there_is_memory_for_them`,
`pages_are_made_only_as_far_as_there_is_memory_for_them`, `a_long_page_of_recent_events_waits_for_its_turn` and
`those_who_do_not_read_make_way_for_one_who_does`.

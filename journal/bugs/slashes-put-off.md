# One prover could put off everybody's slashes

**How it showed.** A prover gave each coordinator its proof as a different request, and kept them from taking each other's. An idler
was not slashed a minute after its expiry, and the first prover was paid two minutes after its own.

**Cause.** A coordinator said only that it held *some* punctual proof from a certain time. That one mark held back every slash.

**Fix.** Punctuality is recorded for each lease (`market/lease/punctual.rs`). A coordinator names each valid request that it had
in time, and its mark then moves on. A lease is slashed once, for each named request, a majority has passed its expiry without
naming it. The majority's mark, `may_yet_save` and `is_beyond_judgement` are gone: abstentions and names are judged by one rule.

Coordinators deliver a request again themselves once a majority has named it, so it is paid even if its prover has gone.
One that only a minority had is not sent round. The others would get it late, so that would change nothing.

**Cost.** A checkup has a list of names, and a lease keeps up to four for each coordinator. That changes the log's format and the snapshot's.
A proof that a minority had in time [is not ruled out](withheld-proof-in-doubt.md) while too many of the rest are down.

**Test.** `a_proof_in_another_guise_at_each_node_puts_off_no_slash`,
`neither_a_minority_s_receipts_nor_a_different_request_at_each_coordinator_saves_a_lease`

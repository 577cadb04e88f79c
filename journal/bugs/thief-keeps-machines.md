# A thief's machines kept the owner out after its hot key was revoked

**How it showed.** A thief announced 1,024 machines that are never offered a job. After the revocation the owner's daemon got
`too_many_machines` for good.

**Cause.** Only a machine that is stopped or paused is replaced, and revoking a key touched no machine.

**Fix.** Each machine notes which key announced it. Revoking or replacing the hot key stops the machines that it announced.
One that still has a lease cannot be replaced, so it no longer counts towards the 1,024, and up to 1,024 such are kept
besides.

**Cost.** A field in the snapshot. A daemon must announce itself again under its new key, as it does at each start.

**Test.** `revoking_or_replacing_a_hot_key_stops_its_machines_and_no_others` and
`a_thief_s_leases_keep_no_name_from_the_owner`.

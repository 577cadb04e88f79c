# One coordinator's word had a late proof paid

**How it showed.** It was found by reading. One early time among three verdicts was enough. And a proof whose call was cancelled while it
was being hashed did not count as having arrived.

**Cause.** A proof was refused only if a majority called it late, and a gateway gathers just a majority. The arrival was noted by the call, after the hash.

**Fix.** After the expiry a proof is paid only if a majority says that it came in time. Split verdicts are too few, so the gateway
asks for the rest. The arrival is noted by the task that hashes the bytes, which outlives the call, and only for the right bytes.

**Cost.** A proof that reaches its gateway in the last milliseconds, and the others too late, is no longer paid.

**Test.** `one_early_verdict_has_no_late_proof_paid_and_one_late_verdict_has_none_refused`,
`a_proof_s_arrival_is_noted_though_its_call_is_cancelled_and_that_of_junk_is_not`

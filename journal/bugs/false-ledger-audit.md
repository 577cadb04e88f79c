# One coordinator's false ledger passes the audit

**How it showed.** By reading, and then by a test: a coordinator left a payment out, or gave it to somebody else, and
made its totals and balances fit. `coppice audit` passed. It could also misstate a nonce, or whether a change of members
was complete.

**Cause.** The ledger does not hold the signed orders, and nothing was compared with another node.

**Fix.** The audit holds each page, and the ledger's length, against a majority's. Nonces, and the members in the audit
and in `coordinator list` and `--wait`, come from a majority too.

**Cost.** An audit reads the ledger from a majority as well, and needs one in reach.

**Test.** `a_false_ledger_fails_the_audit_however_well_it_adds_up`, `a_false_nonce_gets_no_signature_for_the_future`.

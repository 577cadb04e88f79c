# A rollup could register a starting state from which it can never submit

**How it showed.** Plonky2 [takes only states of four field elements](../plonky2.md). A rollup that registered any other
`--start` burnt its registration fee and took its name, and each of its batches was then refused as `unprovable`.

**Cause.** A gateway had the backend `validate` a registration's profile, but that call was not shown the starting state.

**Fix.** It is shown it now, and such a registration is refused for nothing. To `describe` a made-up batch from that state would need no new field,
but a backend may reject any transaction that is made up.

**Cost.** One optional field in the backend's protocol, `Profile.start`. A backend that ignores it behaves as before.

**Test.** `a_start_that_the_backend_refuses_costs_neither_the_fee_nor_the_name`, and `a_rollup_cannot_start_from_bytes_that_are_no_state` in the Plonky2 backend

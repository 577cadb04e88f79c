# A rollup can register a starting state from which it can never submit

**How it showed.** By reading [the journal](plonky2.md). Plonky2 takes only states of four field elements. A rollup that registers any other
`--start` burns its registration fee and takes its name, and each of its batches is then refused as `unprovable`.

**Cause.** A gateway has the backend `validate` a registration's profile, but that call is not shown the starting state.

**Fix.** None yet. Until then, register under another name. No other rollup is harmed, and a refused batch costs nothing.
`validate` could be given the state, in an optional field of the backend's protocol.

**Test.** `what_cannot_be_proved_is_not_admitted`, in the Plonky2 backend, shows that such a batch is refused. No test shows that the registration is taken.

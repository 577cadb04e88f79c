# The SDK fails on a value from a later version

**How it showed.** By reading, and then by a test: one event of an unknown kind stopped `watch_rollup` for good, though
`docs/api.md` says to ignore it.

**Cause.** Every conversion refused a number or a case that it did not know, and the whole message with it.

**Fix.** Unknown events and notices are passed over. A lease's outcome or phase, a prover's standing or outlook, and a
ledger entry's pot or reason become `Unknown`. The audit objects to such an entry. What must be understood to be acted
on is still refused: actions, receipts, inputs, evidence and the stage of a change of members.

**Cost.** Six enums have one more variant, which the market never makes.

**Test.** `an_event_of_a_later_version_is_passed_over`, `a_value_of_a_later_version_spoils_no_message`.

# The simulation demanded a slash that the rules excuse

**Who found it.** Seed 90700151 of 0.2.0.

**Cause.** The market excuses a lease if a majority has reported its job's inputs as missing. The check of stakes lacked that exception.

**Fix.** The check excuses just the leases for which it saw that report in the market, and counts them. Every other staller must still be slashed. The market's own tests say when a report counts.

**Test.** None of its own: every change to a node deals the seed anew.

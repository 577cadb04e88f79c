# Without races, a program's lease was cut to save the deadline

**Found by** an independent model, reading the code. The test then reproduced it.

**How it showed.** After eight generous budgets, a job of 400 s with an exact budget got a lease of 245 s.

**Cause.** One time served [two ends](generous-budget-shortens-leases.md): when the bond is forfeit, and when the job is offered again.

**Fix.** A lease has both. `time_allowed` keeps the newcomer's floor, and only `time_awaited` yields to the deadline.
A claim's extra time would have done as much, but daemons pass on an offer by its `time_allowed`.

**Cost.** A field of each lease. Such a job can have several leases that have not expired, and be proved twice.

**Tests.** `where_only_expiry_rescues_a_job_an_exact_budget_after_generous_ones_has_time_enough`.
`where_only_expiry_rescues_a_job_a_generous_budget_leaves_time_for_another_lease` bounded the lease's length. It now holds the wait for the next offer to the same bounds.

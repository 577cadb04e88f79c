# A repeat by a rollup's ninth former operator was refused

**Found by** an independent model, reading the code. The test then reproduced it.

**How it showed.** A batch that had been admitted and paid for got `not_your_rollup`.

**Cause.** A rollup remembered eight operators, to bound its state.

**Fix.** It remembers all, in a paged set. Each has burnt an order's fee for 20 bytes, which is what a new account pays for more.

**Cost.** A step in the migration. Those that release 0.2 has forgotten stay so.

**Test.** `a_repeat_gets_its_answer_however_often_the_rollup_has_changed_hands`.

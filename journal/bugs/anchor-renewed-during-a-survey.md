# A node crashed if its anchor was renewed while it asked who the members are

**How it showed.** Four of about 1,900 wide seeds of the simulation panicked with an index out of bounds, in `membership/anchor.rs`.

**Cause.** [The check of later anchors](learner-s-false-anchor.md) read the saved anchor again after the survey. If a change had been
completed meanwhile, none of the survey's eras passed, not even the one that it began with.

**Fix.** The anchor is read once, and a survey during which it was renewed is made again.

**Cost.** None to speak of: the next survey is 0.1 s later.

**Test.** `a_node_survives_a_renewal_of_its_anchor_during_a_survey`

# Two paused coordinators of five got an honest daemon slashed

**How it showed.** After an outage of 6 s, the daemon waited 15 s before it asked a third coordinator, in a lease of
10 s (`two_paused.py`).

**Cause.** The wait before a copy of a call follows how long answers have taken, and the outage counted as slowness.

**Fix.** Claims, inputs, deliveries and give-backs are *urgent*. Until a majority has a copy, their waits start from
at most 1 s, whatever the past. A stream that says that the network is overloaded lifts that for the first copy
alone, since it may be lying. So a majority of five has the call within 3 s, or 7 s after such a word.

**Cost.** A network that takes over 1 s for these calls, and has not said that it is overloaded, gets copies of them.
One that has said so gets the third copy after 6 or 7 s, and not after 12 to 15 s.

**Test.** `an_earlier_outage_does_not_keep_an_urgent_call_at_two_frozen_coordinators`,
`a_false_overload_does_not_keep_an_urgent_call_from_a_majority_for_a_whole_lease`

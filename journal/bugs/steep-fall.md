# After a steep fall in capacity, queues are long for more than 90 seconds

**How it showed.** The governor's first test let a node's capacity fall from 1,000 offers a second to 50, and wanted a delay under 1.5 s after 90 s.
[That became 110 s](../collapse.md#below-the-least-capacity), which held at only 37 of 60 other moments.

**Cause.** Half of an offer's cost comes 10 s after it, and no offer can be taken back.

**Fix.** None is possible for 90 s. The same test wants the node 94% busy, so at some moment at least 9,400 offers are under way, and a governor cannot know that
the fall comes then. Their proofs take 94 s. With no further offer at all, the delay after 90 s is 4 s.

The rest is fixed. Our rate swung by about a quarter, so the proofs under way took 77 to 123 s. A swing with a period of twice the proving time does not
show in the delay, since the proofs of a crest come in a trough. Two things kept it going. In each trough the capacity followed the rate down, to a fifth below
the truth. Then it grew back so fast that it was a third too high before the first proofs came.

Now a slight delay leaves the capacity at the long mean of the rate, and growth returns with the fourth power of the time since the last delay.
The proofs under way take at most 107 s, the node is 98% busy instead of 95%, and its worst delay is 0.38 s instead of 0.42.

The constants came from a search on this model, and 110 s is met with less than a second to spare. The gain is not that model's alone. In eleven other falls,
with proving times of 5 to 30 s, the worst moment is 6 to 20% better. The mean moment is up to 9% worse, since a busier node has more proofs under way.

**Cost.** After a long overload the capacity [returns more slowly](slow-second-holds-offers-back.md). That was not measured on real nodes.

[A later governor](../governor.md) replaced this mechanism, and passes the same tests.

**Test.** `whenever_a_steep_fall_comes_queues_are_short_after_110_seconds`, `whenever_a_steep_fall_comes_queues_are_short_soon_after_the_proofs_from_before_it`,
`whatever_the_proving_time_an_overloaded_node_stays_busy_with_short_queues`, and for the limit
`no_governor_that_keeps_a_node_busy_has_short_queues_90_seconds_after_a_steep_fall`

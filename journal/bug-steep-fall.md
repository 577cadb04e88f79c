# After a steep fall in capacity, queues are long for more than 90 seconds

**How it showed.** The governor's first test let a node's capacity fall from 1,000 offers a second to 50, and wanted a delay under 1.5 s after 90 s.
[That became 110 s](collapse.md#below-the-least-capacity), which holds at only 37 of 60 other moments.

**Cause.** Half of an offer's cost comes 10 s after it, and no offer can be taken back.

**Fix.** None is possible for 90 s. The same test wants the node 94% busy, so at some moment at least 9,400 offers are under way, and a governor cannot know that
the fall comes then. Their proofs take 94 s. With no further offer at all, the delay after 90 s is 4 s.

Ours is done within 9 s of those proofs, at each of the 60 moments. They take 77 to 123 s, because its rate swings by about a quarter. A swing with a period of
twice the proving time does not show in the delay, since the proofs of a crest come in a trough. We tried over a hundred settings with slower growth and longer averages, and a pull
towards the mean rate. The best had 114 s at its worst moment and left the node up to 17% idle, so we kept none.
The argument above does not rule out 110 s, so that part is a known issue: `whenever_a_steep_fall_comes_queues_are_short_after_110_seconds` is expected to fail.

**Cost.** None.

**Test.** `whenever_a_steep_fall_comes_queues_are_short_soon_after_the_proofs_from_before_it`, and for the limit
`no_governor_that_keeps_a_node_busy_has_short_queues_90_seconds_after_a_steep_fall`

# On a busy fleet, a lasting flood under many names still made my batches late

**How it showed.** Three rollups used three quarters of 150 slots. Beside 30 flooding names a few of their batches were late, and
beside 100 names nearly all. With windows of ten minutes, a flood with the same window made most of them late.

**Cause.** A flooding name's share was a quarter of a slot. While it held nothing it was below that share, so it went first and took
a whole slot: 30 names held a fifth of the fleet. And a rollup with slack lent its share to the flood, so its use fell, and its standing with it.

**Fix.** A name that has yielded its equal share counts the slot that it asks for as held. A standing does not fall while its rollup has a queue.

**Cost.** None.

**Test.** `rollups_that_use_three_quarters_of_the_fleet_are_in_time_beside_a_lasting_flood`,
`a_flood_of_names_over_an_equal_share_yields_whatever_its_window`.

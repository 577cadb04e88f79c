# A sound job was shown as failing, so its operator abandoned it

**How it showed.** Six daemons were paused for 5 s, and the word of one liar with 1 stake of 121 was enough. And in
`scenarios/late/rich-gang-cries-failing.toml`, a minority with 98% of the stake had 7 sound batches abandoned.

**Cause.** The panel was drawn by stake alone, and only from provers in service. One lapsed offer took a prover out of
service, and a panel of one could give a verdict.

**Fix.** Sixteen more seats are drawn by head. A prover that goes out of service stays in the lottery for ten minutes,
and each silent member calls for two more reports. One more would not do: with liars just under half, the count would be
a fair random walk, which soon reaches any level. With two, half of the provers succeed less than once in 2,000 tries,
even while all others are away. Those that report must also hold more stake than the silent, until half of the window
has passed. If the stake always had to agree, one rich staller could hide an unprovable job for ever.

**Cost.** If most provers have just left without unbonding, a verdict waits for ten minutes or more. The stored form of
the lottery has changed.

**Test.** `a_minority_is_not_believed_while_the_others_are_cut_off_whatever_its_stake`,
`nor_while_the_others_have_stopped_for_a_restart`,
`cheap_names_are_not_believed_while_most_of_the_stake_is_away_for_minutes`, `late::rich_gang_cries_failing`.

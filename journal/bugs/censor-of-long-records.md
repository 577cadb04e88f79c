# A leader that refused the checks on it could keep long records out of the log

**How it showed.** Found by reading, and then shown by the test: a leader dropped one command of 20 kB, and every ping and barrier of a
[trial](censoring-leader.md), and went on leading.

**Cause.** Only a short bundle counted as left out when later ones overtook it, since a long one may just be slow on its link.

**Fix.** A trial measures the link, by pings of doubling length. However slow a link is, it takes each in about twice the time of the last,
so a ping that takes 5 s longer than four times that was refused. Once the pings have arrived, or one was refused, the bundle has had its
time. It is left out if a bundle that is sent after that gets in, and another voter can take as many bytes in 5 s.

A fixed patience for long bundles is simpler, but it deposes a leader whose link is saturated: short bundles overtake long ones there,
while every other link is idle.

A leader can also answer the pings ever more slowly, so that any bundle over 1 KiB seems to need over 15 s. Each follower then sees just
what it sees of an honest leader behind a saturated link. But they need not be told apart for ever. A leader that for 2 minutes on end does
not log bundles that another voter takes in 5 s, while it logs later ones, has failed its trial. Replacing a leader is always safe.

**What is left.** A bundle that no voter can take in good time brings no election, since no other leader would log it either.

**Cost.** A trial sends up to twice its bundle's bytes more to the leader, and as many once to each other voter. One that is unclear lasts 15 s, not 5.
A leader whose link stays saturated for over 2 minutes is replaced.

**Test.** `a_censor_of_a_long_command_is_replaced_though_it_refuses_every_check_on_it`, `a_leader_whose_link_is_saturated_stays`,
`a_censor_is_replaced_in_the_end_though_it_makes_its_own_link_seem_too_slow_for_the_command`.
The limit is shown by `a_censor_is_replaced_though_its_link_seems_too_slow_for_the_command`, which is expected to fail.

# A leader that refused the checks on it could keep long records out of the log

**How it showed.** Found by reading, and then shown by the test: a leader dropped one command of 20 kB, and every ping and barrier of a
[trial](bug-censoring-leader.md), and went on leading.

**Cause.** Only a short bundle counted as left out when later ones overtook it, since a long one may just be slow on its link.

**Fix.** A trial measures the link, by pings of doubling length. However slow a link is, it takes each in about twice the time of the last,
so a ping that takes 5 s longer than four times that was refused. Once the pings have arrived, or one was refused, the bundle has had its
time. It is left out if a bundle that is sent after that gets in, and another voter can take as many bytes in 5 s.

A fixed patience for long bundles is simpler, but it deposes a leader whose link is saturated: short bundles overtake long ones there,
while every other link is idle.

**What is left.** A leader can answer the pings ever more slowly, so that the bundle seems to need over 15 s. Each follower then sees just
what it sees of an honest leader behind a saturated link, which must stay.

**Cost.** A trial sends up to twice its bundle's bytes more to the leader, and as many once to each other voter. One that is unclear lasts 15 s, not 5.

**Test.** `a_censor_of_a_long_command_is_replaced_though_it_refuses_every_check_on_it`, `a_leader_whose_link_is_saturated_stays`.
The limit is shown by `a_censor_is_replaced_though_its_link_seems_too_slow_for_the_command`, which is expected to fail.

# A flood under many rollup names made my batches late

**How it showed.** Thirty new names that each sent full batches for half an hour made three quarters of the batches of the brief's
three rollups late, and had others refused. A single burst was enough against windows of two minutes.

**Cause.** Every active name had an equal share, and a name is cheap.

**Fix.** A share now rests on *standing*: a rollup books 1.25 times its mean use of the last 15 minutes, as far as others have not
booked it, up to nearly a third of the fleet. New names share what is left. Age alone books nothing, and neither does money that has not
yet bought proofs. A rollup whose backlog outgrows its share loses its standing. A booking holds no machine idle.

The cap is a third of what all may book, so that the last of three rollups to start can book as much as the first. Among up to six names
[shares stay equal](first-names-booked-the-fleet.md), and among more a standing gives way to names that stay under an equal share.

**What has no fix.** A rollup is not protected for use that it has not made before. Let 33 names start together, and each send a fifth
of what the fleet can prove. Most must be late. Any three may be the honest rollups and the rest one attacker, and the log
is the same whichever they are: accounts are free too. So whomever the market serves, there is a run in which it has
chosen wrongly. Refusing batches at admission is the same choice, and only the backlog limit may refuse one.
The cap is a choice of the same kind. A rollup that has used half of the fleet, and meets three new names, is either honest beside a flood
or a flood that came first. Equal shares protect the three, and the cap keeps most of that.

**Cost.** The share of a newcomer that sends more than an equal share is what the others have not booked, and at least a twentieth of the fleet for all newcomers together.
As a fourth rollup on the brief's load its batches take 62 s for 59 s. Each share stores three more numbers.

**Test.** `a_flood_under_many_names_makes_nobody_else_late`, `a_flood_under_many_names_that_goes_on_does_not_wear_a_standing_down`,
`a_flood_that_came_first_keeps_no_later_rollup_from_its_share`. The limit: `a_rollup_that_starts_with_a_flood_under_many_names_has_only_an_equal_share`.

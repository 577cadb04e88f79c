# A withdrawal and an idle farm were given false reasons

**The withdrawal.** `stake withdraw --wait` waited for 43 s, and then said that 0 was free and to ask for less. In fact 2,000,000 was free, and any held bond blocks any withdrawal.
The rule had borrowed the refusal of `unbond`. It now has its own message under the same code, and the command gives that before it waits.
The command still waits, since the leases of a draining daemon may end meanwhile.

**The farm.** Two machines of three idled while seven jobs waited. They were shown as `outpaced`, and the summary said that every slot was taken.
The summary was that of the best machine alone. It now has a line for each outlook.

The first guess at the idling was the reserve. But that is 0.30 of a capacity of 1.18, and 0.64 was free. The cause was the *room* for two rollups with short windows that had been active
within 15 minutes. Their headroom of a quarter, with what remained of their mean use, came to slightly more than one machine, and was rounded up to two.

| three machines of speeds 0.54, 0.33 and 0.31: the second starts a long job after | rounded up | **to the nearest slot** |
|---|--:|--:|
| the other rollups have just finished | 549 s | 256 s |
| they have been quiet for 120 s | 429 s | 136 s |
| for 400 s | 149 s | 0 s |

Mean use within a share is still rounded up, and the room is never rounded to no slot: a window of 10 minutes cannot outwait a job of 30.
So the third machine still idles, for up to 830 s here, and its outlook `kept_free` says why.

On the survey's 24 feasible scenarios that were run (15 `tiny-fleet`, 5 `mixed-windows` and 4 `job-lengths`) neither rounding had a late batch.
Only `job-lengths` differed: extra work went from 6.6% to 6.3%, and p99 from 1,150 s to 1,134 s.

**Test.** `stake_leaves_after_a_delay_and_never_under_a_lease`, `room_for_a_quarter_of_three_machines_idles_one_and_that_is_enough`,
`a_machine_that_idles_as_room_is_told_so`, `a_farm_s_explanation_covers_its_idle_machines_too`.

# The simulation took a node that kept being killed for sound

**Who found it.** Seed 70700045 of 0.2.0, which an independent model traced.

**How it showed.** `a_majority_suffices` said that two sound nodes of three were idle for 8 s. The third was cut off, and a fault had killed one of the two twice in that time.

**Cause.** The check was wrong. It looked every 200 ms, and knew a majority by its nodes' numbers. A killed process starts at the next tick, so no glance saw it down.

**Fix.** A majority is now a set of *processes*, in this check and in `clients_are_served`. Their patience is unchanged. A restart begins the wait anew only for the majorities that include that node.
A process that stops with no fault to excuse it still breaks `keeps_running`.

**Slow hosts.** A node with slow syncs never counted as sound, so no seed demanded anything of one. The seeds from 150000000 give any or all hosts syncs of 0.3 to 1.5 s, and take their leader away for 26 s.
They must go on within 8 s and ten syncs.

**Tests.** `a_node_that_is_killed_between_two_glances_was_not_sound`, and for the check's strictness `an_idle_majority_is_reported_in_time_though_the_third_node_keeps_restarting`.

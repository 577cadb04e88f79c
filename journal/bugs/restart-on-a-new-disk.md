# A daemon that was restarted on a new or read-only disk lost its bond

**How it showed.** A daemon on a line of 100 kB/s fetched a leaf of 3 MB in 30 s, claimed a lease of 23 s, and was killed. The next run
had lost [the inputs on its disk](restart-loses-inputs.md), and the lease ran out while it fetched them again.

**Cause.** The daemon claimed a lease that it could keep only with what it had in hand. After such a claim nothing helps: the bytes cannot come
in time, and the market cannot excuse it, since a staller could say the same. So the lease must be longer, or not be claimed.

**Fix.** Both.

- The daemon claims only if the lease has time for the proof and for two downloads as long as its first. Otherwise it gives the offer back, which
  costs no stake, and keeps the inputs (`prover/src/session/inputs.rs`). It claims the job's next offer on those.
- A restart fetches the inputs of all its leases at once. So a claim also waits while they would not all come in time, or until its own proof is made.
- Once an offer of a job has been renewed, its later leases are longer by twice the longest time that such an offer has waited for its inputs (`market/src/lease/offer.rs`).
  The most is a second for each 8 kB of inputs. The time to due does not change.
- To give a renewed offer back for lack of time never counts towards a panel, since a later lease may do.

The growth that follows any report of lack of time would not have done. It ends at a multiple of the job's work, and a sound job would then
be shown as failing. To give every lease time for the slowest line would let a staller hold a large job a hundred times as long.

**Cost.** A rule of the market, and one stored time for each contested job. A daemon whose download takes over half of the lease loses its first offer, which
is a miss on its record, and the job may go to another. If every line is that slow, the job can take a second download's time more.
A staller that [feigns a slow download](renewal-lengthens-leases.md) makes later leases of a job with large inputs longer, for other stallers too. Under `race` the job is raced when it is due all the same.

On a slow line a daemon with several slots claims later, and may find that the job has gone to another.

**Left open, and [closed since](inferred-download-time.md).** The daemon claims the job's next offer on the inputs that it kept, and does not check that offer's length. One gateway can swallow both the renewal
and the pass, so that the market never hears of the download. A leaf that took 30 s to fetch was then claimed for 25 s, and a lost disk cost the bond.
`a_gateway_that_swallows_a_renewal_and_a_pass_costs_no_bond_on_a_new_disk` is expected to fail. The argument below does not cover this. A fix would send the renewal
to a majority, and check every offer. A check alone would not do: behind such a gateway no offer is ever long enough. It has not been tried.

**What cannot be had.** A lease is finite, and a daemon has to claim before it knows what will happen. Take two runs that are alike until the claim. In one nothing
fails, and a daemon that never claims earns nothing. In the other the disk is lost, and the line then slows down, or the daemon stays away, for longer than the lease.
Whatever margin the daemon keeps, there is such a second run, and the market cannot tell it from a stall. The margin here covers one restart on a steady line,
with about a download's time to spare. One false copy fits in that. A lost disk *and* a coordinator that spoils the download for longer can still cost the bond.

**Test.** `a_daemon_that_is_restarted_on_a_new_disk_still_wins_its_lease`, `a_daemon_on_the_slowest_line_wins_its_lease_on_a_new_disk`,
`a_daemon_that_cannot_write_its_disk_wins_its_lease_after_a_restart`, `a_daemon_with_several_large_leases_wins_them_all_on_a_new_disk`,
`a_daemon_holds_no_more_leases_than_it_could_win_on_a_new_disk`, `false_inputs_after_a_restart_on_a_new_disk_cost_no_bond`,
`a_line_that_slows_down_after_a_restart_on_a_new_disk_loses_the_lease` (the limit), `a_later_lease_is_longer_though_the_renewal_came_too_late`,
`a_later_lease_has_time_for_two_downloads_as_long_as_the_first_but_only_on_a_real_line`, `asking_for_time_to_fetch_does_not_show_a_job_as_failing`.
The first used to demand a win within 20 s of the restart, in which its line cannot bring the leaf. It now demands that the very lease is won.

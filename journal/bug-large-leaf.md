# A large leaf got a daemon on a steady line slashed

**How it showed.** A leaf of 60 MB takes 15 s at 4 MB/s. The daemon had not fetched it after 70 s (`big_leaf.py`).

**Cause.** Every download was taken to be 1 MiB. So it was copied to more coordinators, the copies shared the line,
and each was cut off and begun again.

**Fix.** The bytes of a download are counted. It is given up only after 20 s without one. Two copies of one length
race for half a second, and the slower withdraws, so a coordinator cannot hold a download up by sending slowly. The
daemon sees a download begin before it claims, and leaves the offer alone if the inputs would come too late.

An offer says how large its inputs are. The daemon claims before their first bytes only if they would come in time at 16 kB/s,
or at a quarter of the speed of a recent download of their kind. And it starts no other download
while one that it has begun would be late on half of the line.

**Cost.** A new field, `Assignment.input_bytes`. For larger inputs, the claim waits for them or for their forecast, and 3 s more if the
forecast is bad. So when the coordinators take over 2 s to answer a read, such offers lapse. A late claim is still granted
if the job has not moved on. On a line that is nearly too slow, a daemon fetches one job at a time.

**Test.** `a_large_answer_on_a_steady_line_is_downloaded_about_once`,
`a_coordinator_cannot_hold_a_download_up_by_sending_slowly_or_stopping`,
`only_a_download_that_stays_too_slow_rules_a_job_out`, `a_download_that_begins_late_and_is_too_slow_rules_a_job_out`,
`a_new_job_does_not_take_the_line_from_a_download_that_needs_it`, `a_download_shares_the_line_only_if_half_of_it_would_do`,
`only_small_inputs_or_those_like_a_recent_quick_download_are_sure_to_come`

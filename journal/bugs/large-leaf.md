# A large leaf got a daemon on a steady line slashed

**How it showed.** A leaf of 60 MB takes 15 s at 4 MB/s. The daemon had not fetched it after 70 s (`big_leaf.py`).

**Cause.** Every download was taken to be 1 MiB. So it was copied to more coordinators, the copies shared the line,
and each was cut off and begun again.

**Fix.** The bytes of a download are counted. It is given up only after 20 s without one. Two copies of one length
race for half a second, and the slower withdraws, so a coordinator cannot hold a download up by sending slowly. The
daemon [claims large inputs only when it has them](dragged-download.md), and no such download takes the line from one that a bond depends on.

**Cost.** A new field, `Assignment.input_bytes`.

**Test.** `a_large_answer_on_a_steady_line_is_downloaded_about_once`,
`a_coordinator_cannot_hold_a_download_up_by_sending_slowly_or_stopping`,
`a_new_job_does_not_take_the_line_from_a_download_that_needs_it`, `two_large_jobs_that_come_together_are_both_won`,
`only_small_inputs_are_sure_to_come_however_quick_the_line_has_been`

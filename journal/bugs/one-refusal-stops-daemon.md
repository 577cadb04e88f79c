# One coordinator that refused twice stopped a daemon

**How it showed.** While the other coordinators held an election, the client came round to a lying one again, and the
daemon exited. `a_refused_work_stream` failed on it when its process was paused.

**Cause.** The daemon meant to wait for two coordinators, but it counted refusals.

**Fix.** The rule moved to where coordinators can be told apart. The SDK ends any stream only when a majority of the
coordinators has refused it since it last spoke. The daemon's own count is deleted.

**Cost.** A true refusal of a stream takes a connection to a majority. Without a majority it reads as `unreachable`.

**Test.** `one_coordinator_cannot_end_a_stream_however_often_it_refuses`, and on real nodes
`a_work_stream_that_one_coordinator_refuses_twice`. In `a_stream_outlives_failure_silence_and_closing_but_not_a_refusal`
every coordinator now gives the last refusal, and its code is asserted.

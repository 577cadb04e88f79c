# One bad batch kept provers in their self-tests

**How it showed.** With a zkVM as the backend, one leaf with a wrong end state was rejected in 40 ms. Each prover then proved its
last leaf and merge again, for 236 s, took the same job, and began again. An honest batch got no lease for five minutes. With
leases of 35 s and 58 s for a leaf of 72 s, each expiry started a test too, and the leaf took over 8 minutes.

**Cause.** Every failed job started a test, in three places: the executor, the supervisor's call, and each restart. None remembered
that a test had already answered that failure.

| option | false statement | short lease | a job that crashes the backend, or gives a bad proof | a broken backend |
|---|---|---|---|---|
| No test after `rejected` (tried on the zkVM) | 81 give-backs, no test | as before | as before | never withdrawn if it rejects everything |
| Test once failed jobs have wasted a test's time, four times longer after each pass | a test after 5,900 rejections | no test | ever rarer | up to about 8 bonds after one false alarm |
| One test for each batch | 1 test | 1 test | 1 test | any number of bonds, if it breaks during a tested batch |
| **A test only for new evidence, and always when a new bond is at risk** | no test | no test; 1 for many leaves | 1 for the batch if early, 1 for each job if late | the leases in hand |

The two middle rows are arithmetic, and were not built.

**Fix.** `honest/self_test.rs` makes the one decision. The supervisor no longer tests a prover's process after a failed job, or after
a death during a job. The breaker of a backend that has proved nothing had the same fault: 8 bad leaves of one batch opened it for
10 minutes. Now only a further batch doubles its time.

**Wrong guess.** That a backend which obeys a cancel cannot be hung. One that proves in a child process can kill the child, and leave
the device stuck. So a job that outlasts the latest proved job still starts a test.

**Cost.** A backend that hangs on a lease shorter than its latest job, and obeys the cancel, is tested only at the second such job.
A batch whose every leaf fails *late* still costs each prover one test for each leaf that it tries: the bond comes first.

**Tests.** `a_job_that_fails_again_and_again_costs_a_prover_one_self_test_at_most`, `one_bad_batch_starts_at_most_one_test`,
`the_rejected_jobs_of_one_batch_count_once`

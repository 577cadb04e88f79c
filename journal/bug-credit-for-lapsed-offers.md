# Offers that lapsed earned a connection gigabytes of free traffic

**How it showed.** By reading. A prover with a large batch of its own let its offers lapse, and saved up 2 GiB a connection,
which it could spend at any rate.

**Cause.** An offer paid for all its job's bytes in advance, so that a prover is never slowed for doing what it was asked.

**Fix.** An offer pays for 256 KiB of them, and the claim for the rest. A claim is sent before the inputs are asked for, so
no debt delays it. Lapses are [rationed](bug-lapses-fill-disks.md) too. The claim's part is a loan: a job that is given back is charged to the
connection after all, and a work stream that closes takes what is left of its loans with it.

What remains: a prover that spends the loan and closes its work stream before the give-back owes nothing. The debt would have to be its account's, and slow
its next job, which could make an honest prover late. `a_long_job_that_is_given_back_between_two_streams_earns_no_traffic` is expected to fail.

A client thread's queue was said to have no bound. It has one. It holds only tasks, each call counts as memory, and those who hold most are closed.

**Cost.** A long job's stream carries one more empty update. A prover that fetches a long leaf and then lets the offer lapse, or gives the job back,
pays for it from its allowance.

**Test.** `a_long_job_s_bytes_are_paid_for_by_its_claim_and_not_by_an_offer_that_may_lapse`.
`a_long_job_that_is_given_back_at_once_earns_no_traffic`, and `calls_that_never_end_leave_a_bounded_number_of_tasks_for_the_client_threads`.

# Offers that lapsed earned a connection gigabytes of free traffic

**How it showed.** By reading. A prover with a large batch of its own let its offers lapse, and saved up 2 GiB a connection,
which it could spend at any rate.

**Cause.** An offer paid for all its job's bytes in advance, so that a prover is never slowed for doing what it was asked.

**Fix.** An offer pays for 256 KiB of them, and the claim for the rest. Lapses are [rationed](lapses-fill-disks.md) too. The claim's part is a loan,
and a work stream that closes takes what is left of its loans with it.

At first a loan was owed by its stream, so a prover that spent it and closed the stream before the give-back owed nothing. Now it is the
account's (`replica/loans.rs`), and its next stream is charged. A connection can shed any bill by closing, so the account also gets no new
loan for a second for each 2 MB that it owes. That makes no honest prover late, since a connection's own rate is twice what a lease allows for.

A client thread's queue was said to have no bound. It has one. It holds only tasks, each call counts as memory, and those who hold most are closed.

**Cost.** A long job's stream carries one more empty update. A prover that fetches a long leaf and then lets the offer lapse, or gives the job back,
pays for it from its allowance. So do all of its account's machines for their long jobs, until the debt is over.

**Test.** `a_long_job_s_bytes_are_paid_for_by_its_claim_and_not_by_an_offer_that_may_lapse`.
`a_long_job_that_is_given_back_at_once_earns_no_traffic`, `a_long_job_that_is_given_back_between_two_streams_earns_no_traffic`,
`a_prover_that_sheds_its_bill_gets_no_new_loan_until_its_debt_is_over`, and `calls_that_never_end_leave_a_bounded_number_of_tasks_for_the_client_threads`.

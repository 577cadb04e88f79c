# Offers that lapsed earned a connection gigabytes of free traffic

**How it showed.** By reading. A prover with a large batch of its own let its offers lapse, and saved up 2 GiB a connection,
which it could spend at any rate.

**Cause.** An offer paid for all its job's bytes in advance, so that a prover is never slowed for doing what it was asked.

**Fix.** An offer pays for 256 KiB of them, and the claim for the rest. A claim is sent before the inputs are asked for, so
no debt delays it. Lapses are [rationed](bug-lapses-fill-disks.md) too.  Still open: a claim that is given back at once keeps
its credit, within the same ration. And the queue of a thread that serves clients is bounded only by the calls that the door
lets in.

**Cost.** A long job's stream carries one more empty update. A prover that fetches a long leaf and then lets the offer lapse
pays for it from its allowance.

**Test.** `a_long_job_s_bytes_are_paid_for_by_its_claim_and_not_by_an_offer_that_may_lapse`.
`a_long_job_that_is_given_back_at_once_earns_no_traffic` is expected to fail.

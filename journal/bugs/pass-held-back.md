# A coordinator could keep a daemon's report of a pass, and have it slashed with that later

**How it showed.** By reading, and then in a test of the market. A gateway sends a job's inputs slowly, so the daemon
[gives the offer back](job-that-all-pass-on.md). The gateway keeps that report and shows the offer again, now with its
inputs. The daemon claims it. When the gateway then sends the report, it is a late one: the daemon's proof is not taken, and
its bond is slashed when another proves the job.

**Cause.** A report on an unclaimed offer had the same bytes as a report on its lease.

**Fix.** The daemon states `Claim::unclaimed` terms, which the market takes only while the offer is unclaimed. To remember
its passes would not do: a restart forgets them, and a gateway can hold back the claim as well.

**Cost.** A report may state a second digest as its terms. No message or stored form changes.

**Test.** `a_pass_that_is_held_back_until_after_the_claim_costs_no_bond`,
`the_report_of_a_pass_cannot_be_used_once_the_offer_is_claimed`

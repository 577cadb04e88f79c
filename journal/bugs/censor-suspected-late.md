# A censor held up other leases' slashes for nine seconds

**How we knew.** In seed 20,000,001 a staller was slashed 8.8 s after its expiry, and the simulation allows 8 s. The leader had begun to drop other provers' receipts 1.5 s after that expiry.

**Cause.** A watermark never passes a receipt that is not in the log, so every slash waits until such a leader is replaced. A bundle became suspect only when its call timed out, after 5 s.
With the trial, the first complaint came 8.6 s after the first dropped bundle.

| option | verdict |
|---|---|
| Allow the simulation more time under a censor | Not built. The wait was the system's, and had no purpose |
| A watermark for each lease | Not built. Every reading would have to name the leases that it leaves out |
| Shorten the trial | Not built. Its three omissions are what protects an honest leader on a lossy link |
| **Suspect a short bundle once it is a second old and a later one is in** | Chosen. Five nodes replace such a leader in 5.2 s in place of 9.2 s. We had guessed under 5 s. Suspicion alone deposes nobody, and the trial is as it was |

**Cost.** A short bundle that is only delayed may be logged twice, at most once for each trial. Its caller can then get the answer to a repeat, as when a client sends a request to two gateways.
A bundle of more than 16 KiB still waits for its timeout.

**Test.** `a_leader_that_drops_every_follower_s_short_command_is_tried_before_the_calls_time_out`. Other changes had dealt the seed anew, so it could not confirm the fix.

# A prover gives a job back, and a panel says whether the job is failing

**The problem.** At `0c25fbc` a backend that failed one leaf with "out of memory" blocked that rollup for
good. The job expired on one honest prover after another, each was slashed, and the operator was told nothing.
A prover needs a way to say "I cannot prove this". Whatever it says, a liar can say too.

## What a report costs

| option | an honest prover on an unprovable job | a liar on a sound job |
|---|---|---|
| always free | loses nothing | a stall for free: it holds the job until just before due |
| always the bond | is slashed, as before | as a stall |
| **free early; later the slash waits for the job's fate** | loses nothing | early, as a lapsed offer; late, as a stall |

A late report is slashed as an ordinary expiry, at the lease's expiry and with the same evidence. So "only
a forgery or an expired lease is slashed" still holds, and the auditor needed no third kind of evidence.
The prover's record is changed only when the job is proved, so a void slash leaves almost nothing to restore.

One prover has one waiting slash on a job, and a job has 64 at most. Without the first rule, the only prover
of a small network would lock all of its stake by retrying. Without the second, a window of a day would
gather thousands of open leases on one job.

## Who is believed

| option | why not |
|---|---|
| any N reports | names are cheap, and the fastest provers get the most offers |
| N draws by stake among idle provers | liars do no work, so they are always idle. In a full fleet they hold nearly all idle stake |
| draw until N have reported | liars answer at once, while an honest member is still proving. Only liars would be counted |
| **a fixed panel of 16, drawn by stake among all provers in service; every member must report** | chosen |

Ten seats give 1 in 1,024 for half of the stake, but only if every honest member answers. A seat whose member
stalls or is offline is drawn again, which favours liars. Sixteen seats keep the chance under 1 in 1,000
while liars hold up to 64% of the stake that answers: half of all stake, with 44% of the honest half away.
These figures are computed, not measured. If more of the honest stake is cut off, the bound does not hold.

The scheduler's own random numbers could not be used: any prover advances them by announcing itself, and could
shift its stake to where the next draw will fall. Seats are drawn while a coordinator's reading is applied,
from a hash chain over all readings.

## The attacks

`coppice attack scenarios/stragglers.toml --duration 10m --seed N --only ...`, seeds 1 to 3. Profit is in
millions. No run has a late or abandoned batch. With no attacker the mean batch takes 48.3 to 48.5 s.

| attack | profit if honest | profit attacking | mean batch, s |
|---|--:|--:|--:|
| `declining-near-root` | 27.5 to 28.4 | 26.6 to 27.8 | 47.2 to 47.4 |
| `early-reports`, from level 7 up | the same | 26.2 to 27.7 | 44.0 to 44.4 |
| `late-reports`, from level 7 up | the same | 1.5 to 2.8 | 47.6 to 48.3 |
| `throwaways-declining` | 71.2 to 72.4 | 0.0 | 49.0 to 49.2 |
| `throwaways-reporting` | the same | 0.0 | 49.2 to 49.5 |
| `half-the-stake`, reporting every job | 79.4 to 79.9 | 0.1 | 48.6 to 49.1 |

A leaf's free quarter is 3 s and an offer lapses after 2 s, so reporting throwaways hold a trial a little longer.

## Wrong guesses

- **"An early report costs what a lapse costs, so the two attacks are equal."** Reports earned 27.3 to 28.1, and
  declining 23.8. Members of a panel reported with no mark on their records, and a lapse was not noted on the job.
  A lapsed job went back to the same gang, which delayed a batch by up to 26 s and cost the gang more misses. Both are
  now one event, and the longest batch under `declining-near-root` fell from 68 s to 50 s.
- The first `early-reports` reported at 21% of the time to due, and was slashed 7 million: the round trip took it
  past the quarter. It looked harmless until it was aimed properly.

# Two hoarders in a row made every leaf seem hard

**How it showed.** `hoarding_does_not_pay` failed whenever a change dealt the runs anew. On one seed in four the mean batch took over 53 s, and the test held twelve lucky seeds to their old figures.

**Does hoarding pay?** No. On each of 24 seeds the hoarders lost 6.6 to 9.2 million, where honest work earned them 60 to 84 million. Only the delay varied.

**Cause.** The mean hid single batches of 148 and 185 s. A job *seems hard* once two leases have outlasted their time, and it then runs alone for up to 8 times its time to due.
Two farms that take a batch's leaves in turn make all of them seem hard. Among 200 lone leases, one of the fleet's ordinary stallers is nearly certain.

**A wrong guess.** I expected to need a limit on the leases of one machine. Nothing of the kind was built, since the rule below was enough.

**Fix.** The scheduler already keeps the share of a rollup's overrun jobs that were then proved in the usual time. Above three quarters, no job of that rollup runs alone.

| `stragglers.toml`, 10 minutes | seeds | mean batch, by seed | worst batch |
|---|--:|--:|--:|
| before | 12 | 49.1 to 57.0 s | 185 s |
| after | 24 | 48.9 to 50.6 s | 67 s |

**Test.** `hoarding_does_not_pay` now holds every seed to a loss, a mean under 53 s and a worst batch under 100 s. Seeds 2 and 3 missed both times before the fix.

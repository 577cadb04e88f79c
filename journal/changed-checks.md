# Changed checks

Each change to an existing test, judge or scenario since release 0.4.0 has a row here, and is read by somebody who did not write it.

| commit | check | what it lets through now | why | second reader |
|---|---|---|---|---|
| `b1b65f84` | The offers of a busy fleet with small machines | Nothing more. The limit of 3 offers in 10 jobs is back, in `a_busy_fleet_keeps_its_spans_beside_small_machines`, which is expected to fail | It had been raised to a half with a change of the scheduler. The fleet makes 4,598 offers for 10,200 jobs | not read yet |
| `b1b65f84` | `posing_as_small_provers_does_not_pay` | It is expected to fail, over 12 seeds. A gain from 3 to 8% passes CI as a known issue | Its three seeds gained 2%, and twelve gain 4% | not read yet |
| `b1b65f84` | `farming_trials_does_not_pay_in_short_windows` | It is expected to fail, over 32 seeds, until the loss is twice its standard error. A gain of up to three errors, about 12%, passes CI as a known issue | The mean of eight seeds has an error of 8%, so it passed by luck | not read yet |
| `b1b65f84` | `servers.toml` | Nothing more. A new test of eight seeds is expected to fail, and allows under 6.5% | Half of the seeds exceed the 6% that its own meets | not read yet |
| `b1b65f84` | `far_harder_jobs_are_not_proved_many_times_over_when_their_rollup_is_alone` | Nothing more. Each seed must stay under 300% again, which is expected to fail. The mean still must | The mean hid four seeds with about 370% | not read yet |
| `b1b65f84` | `late/gpus-and-cpus-thrifty.toml` | It no longer runs with no time to make good. Its companion test, which had no limit, is gone | It meets its 35% on all 21 seeds with the shipped rule | not read yet |
| `b1b65f84` | The price after half of the fleet has gone | Nothing more. The limit is 75% again, which is expected to fail. 76% still holds | The load is 75.5% | not read yet |
| `386c1491` | The fuzzer's `may_be_forgotten` | Less: only certain losses before the last moment, which it joins only past 64. It still counts the members of any era | It was wider than the market's rule | not read yet |
| `54d3fcdd` | `the_guilty_are_slashed`: losses | A staller keeps its bond if a majority reported certain losses at one time of its lease, and each of their disks was full or old after the claim | [That is the market's rule](bugs/six-seeds-and-their-checks.md) | not read yet |
| `54d3fcdd` | `the_guilty_are_slashed`: notices | A lease is not slashed if it was won, and its prover had sent a valid proof on a notice before the claim | That prover is no staller | not read yet |
| `54d3fcdd` | `the_guilty_are_slashed`: censors | A slash is later by as long as a censor led while it was due | The guarantees allow that | not read yet |
| `54d3fcdd` | `progress`: write-offs | A serving node lacks blobs that the market has not accepted for 95 s after the heal, and not 30, if it has then written something off | A write-off takes a minute | not read yet |
| `54d3fcdd` | The simulation's faults | They spare the data of the member whose log a signed rollback names, until that is in force | No rollback can outlive its backup | not read yet |
| `54d3fcdd` | The planted bug `staller-is-forgotten` | Nothing more. It names the seeds from 60000000, whose first catches it | Those from 0 do not check stakes | not read yet |

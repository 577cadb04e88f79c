# The baseline

Commit `3d695054a0d768df44da9e0aa7f0aa7d63233009`, tagged `baseline`, is the first version that
proves batches from end to end. Every later one is measured against it. It has fsync, signatures and
vetting, but no TLS. Its matching gives a job to whoever has been idle longest, and a lease expires
after three times its job plus ten seconds.

## Drills

Each ran once, in real time, alone on a machine with 8 cores (AMD EPYC), with five coordinators and
a process for each prover. Every final proof was checked offline, order held and money was
conserved: `violations` is empty in all three. The full reports are in [`baseline/`](baseline/).

```sh
coppice drill scenarios/calm.toml --policy timeout --json
coppice drill scenarios/stragglers.toml --policy timeout --json
coppice drill scenarios/burn.toml --policy timeout --burn --json   # the file was added after the tag
```

| | provers | final, on time | p50 | p99 | stretch | extra work | `[expect]` |
|---|---|---|---|---|---|---|---|
| `calm`, 30 minutes | 600, waiting | 180 of 180 | 49.2 s | 53.2 s | 1.27 | 0 | met |
| `stragglers`, 30 minutes | 600, waiting | 180 of 180 | 113.8 s | 185.1 s | **4.41** | 0 | **missed**: the limit is 1.5 |
| `burn`, 2 minutes | 6, burning CPU | 4 of 4 | 14.7 s | 15.1 s | 15.1 | 0 | none |

In `burn`, six provers share 77 seconds of hashing for each batch, so 12.8 s is the best possible
and the stretch says nothing.

## `coppice bench --seconds 20 --json`

Three runs on an otherwise idle machine with 32 cores (AMD EPYC).

| `jobs_per_s` | `ack_ms` p50 | p99 | `coordinator_cpu_us_per_job` | `coordinator_rss_mb` |
|---|---|---|---|---|
| 4,716 | 123.5 | 234.4 | 4,132 | 335 |
| 5,135 | 118.9 | 223.4 | 3,847 | 344 |
| 4,795 | 122.2 | 236.9 | 3,997 | 336 |

The benchmark uses the default policy, which at this commit races any lease at 1.3 times its
expected time. That wastes work under saturation: a0cc423, whose due times are measured, gave 6,200,
6,237 and 6,426 jobs a second in alternation with these runs.

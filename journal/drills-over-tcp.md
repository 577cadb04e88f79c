# Drills over real TCP, and what they count

**The problem.** A drill's relays add delay, but no slow start, no socket buffers and no full lines. [Those cost a block seconds](real-tcp.md), and only scripts outside the project could show it.

| option | outcome |
|---|---|
| The kernel's netem | The kernel at hand lacks it, as many do |
| One namespace, with addresses that name both ends | A coordinator dials other coordinators' workers at their true addresses, so those bytes would have had no delay |
| **A namespace for each server, and a router in the drill** | Chosen. Clients share the drill's namespace, and each binds its own address, so a fleet still packs into few processes |

Clients keep their relays, with no delay, so cuts and lost power work as in any drill. The router takes packets of up to 64 kB, and a loss drops one whole.
The leader's site cannot be chosen: no public call hands the lead to a given node.

**Bytes.** The kernel counts them for a namespace, and not for a process, and relays would count twice. Every connection is accepted by one coordinator or worker.
So each counts both ways on what it has accepted, and the drill adds up their `/metrics`. That works the same on separate machines, as does the CPU time beside it.

**What failed first.** The cluster never seemed ready. The drill's own consoles dialled URLs without addresses, which had worked only on loopback.

## Drills in full

As of release 0.4.0. [Testing](../docs/testing.md#drills) has the commands.

With `tcp` or `mbit`, a drill uses real TCP. Each coordinator and worker runs in a network namespace of its own, and each prover and operator has an address of its own.
The drill routes their packets, with the scenario's delays and losses. Each host's line carries `mbit`, and drops what would wait over 50 ms. Nothing lies between a coordinator and its own workers.

That needs root, `/dev/net/tun`, `ip` and `nsenter`, and the drill says which it lacks. It changes nothing outside its namespaces. `mbit` alone means `tcp = "stock"`.
One thread routes every packet, so leave it a core. Any coordinator may become the leader, so compare several runs.

### Costs

A drill reads every coordinator's and worker's `/metrics` each 2 s, from the scenario's start until the last lease has ended.

| in the report | is the sum of | over |
|---|---|---|
| `bytes_per_leaf` | `coppice_port_bytes_total`: all that crosses the connections which each has accepted. That is every byte once, with the log, TLS and the drill's own readers | the leaves of final batches |
| `network_cpu_s_per_leaf` | `process_cpu_seconds_total`, which leaves out backends | the same |

A process that is killed takes up to 2 s of both with it.

In a drill, as in `sim`, each operator asks for [a quote](../docs/api.md#quotes) as it submits. The report's
`quotes`, for each rollup and for all, has the number of final `batches` that were quoted a time, the
share that `kept` within 1.2 times that time, and the median of `quoted_over_true` time.

### Large batches, and real proofs

Where `transactions`, `proof_bytes` or `backlog_limit` would exceed a default limit, the run's genesis
file raises that limit, as a real network's founders would. No genesis file allows batches of more
than 1,731,418 such transactions (256 MiB) or proofs of more than 134,184,960 bytes, so a drill refuses
those with exit code 2. `coppice sim` plays them all the same.

A lease grows by [a second for each megabyte](long-proofs.md) that its job moves. A backend's leaf
[gets the time for its longest proof](bugs/leases-too-short-for-the-network.md).

On one machine, a scenario may use [backends](../docs/backends.md) beside the stand-in. Give each with
`--backend NAME=PROGRAM`: it is pinned in the genesis file, and every coordinator, prover and reader
starts a copy of its own. `coppice dev` takes the same flag. A scenario then has three more keys:

| key | meaning | default |
|---|---|---|
| `[[rollups]]` `system` | its proof system, registered with no settings | `recursive-stand-in` |
| `[[rollups]]` `depth`, `leaves` | levels of merges, or the number of leaves; these work in `coppice sim` too | 8 |
| `[[provers]]` `system` | the one that the group runs; the default runs `stand-in` too | `recursive-stand-in` |

A real prover takes as long as it takes, but no less than its drawn time: what the backend bills the
job as, over the prover's `speed`. Stretch and extra work are still measured against `[work]`. The
report's `final_proofs` gives each system's largest proof and longest check.
[`backends/plonky2`](../backends/plonky2/README.md) has two such scenarios.

### Faults on several machines

A share also plays rollups, so to cut its machine off makes those late. To play `cut_provers`, stop that part of each share's
`coppice lab-provers` processes with `SIGSTOP`. A coordinator's fault strikes its workers too.

Give the time for which the fault certainly held, since no lease may run out while a majority is
said to be down. Declaring a fault excuses no wrong answer, only slowness until 30 s after its end,
and the report says how long it stopped acknowledgements. If you declare none, the network is held
to the standard of a calm day. If the scenario has `[[faults]]`, they are yours to inflict, and the
check fails if you declare fewer.

A scenario's `[network]` is applied between clients and coordinators, on top of the real network, but for `tcp` and `mbit`.
Between coordinators there is only the real one.

Every share stamps its history by its own machine's clock, so keep them synchronised. If two may be
further apart than a commit takes, say so with `--clock-error 20ms`. Otherwise a claim can seem to
follow a proof that it really preceded, which reads as a job redone.

In `scenarios/drills/`, `breaking-point.toml` and `power-cuts.toml` are loads for the above, and in
`long-absences.toml` nodes come back by a snapshot. `burst.toml` adds a burst to a steady load, for four quiet cores. `worker-loss.toml` strikes workers. A drill's relays delay and cut all their
connections to other nodes, but for those that a coordinator itself makes to another's workers. The three `*-loss.toml`, `restarts.toml` and `claim-storm.toml` measure failover on
one quiet machine of eight cores or more. Each says at its top what `longest_gap_s` must stay under.

# The target, in the simulator

**The question.** [`half-the-cost.toml`](../scenarios/half-the-cost.toml) is 467 leaves a second at round trips of 150 ms, with a region lost for 30 of its 40 minutes. Do spans meet it? They did not by themselves, as this entry shows. [They do now](whole-servers.md#the-whole-target).

**Method.** `coppice sim`, in virtual time, with the scheduler of "Let a span be long where its batch takes many waves anyway". One run of the whole file, on its own seed. It takes under four minutes.

| | release 0.3.0 | must reach | simulated |
|---|--:|--:|--:|
| **Missed:** the worst rollup's share on time | 4% | 99% | 38%, with nothing refused |
| **Missed:** bytes moved for a leaf | 11.1 MB in `gigagas.toml` | 5.5 MB | 7.3 MB |
| **Not shown:** cores of coordinators and workers | 280 | 140 | The simulator queues only checks |
| **Not shown:** memory and disk late in the outage | | flat | It has neither. The backlog stays bounded: no batch takes over 47 s |
| **Not shown:** a node with an empty disk, after the return | | whole in 5 minutes | It has no disks |
| Extra work | 0.6% | 6% | 2.5% |

**That whole run has not been repeated** since a tight batch's leaves wait for their row, and a client's first window is wider.
With both, its first seven minutes have 26 late batches of 3,097. The worst rollup has 70% on time, a batch stores 37 proofs, and a leaf moves 6.3 MB. The next section is of the earlier code.

## Why batches are late

324 of 18,215 are marked late. The three rollups with windows of 10 s are the ones that miss. We traced every lease of theirs over the first seven minutes, in which 32 of 99 blocks took over 10 s.

| blocks | cause |
|--:|---|
| 3 | Each rollup's first. A new client's window of uploads starts at one witness. So they trickle in, and their leaves go as single jobs |
| 29 of the 30 in the outage | Spans fall apart. Before the fault, 527 of 686 first leases of leaves are spans of eight. After it, 1,730 of 1,791 are single leaves. Six merges then cross the network, at about 0.9 s each |

Our guess, which we did not show: single jobs scatter over all the servers, so that none has eight free slots again.
The first scheduler that leased spans did not fall apart. Over eight minutes it stored 16 proofs a batch, against 61 in the whole run now, and moved 5.2 MB a leaf. But only 76 to 84% of its blocks were on time.

## One rollup could not send its witnesses

At 150 ms the largest rollup fell behind even alone. It must send 256 MB a second, and two bounds were lower. Both are derived.

| bound | carries |
|---|--:|
| 128 MiB on their way, each witness for 4.4 round trips | 186 MB/s |
| Six connections, of 4 MB a round trip | 160 MB/s |

The simulator now has the SDK's window of up to 384 MiB, and its four connections for a worker. That rollup's median went from 60 s and rising, after two minutes, to 25 s after eight. We did not try the two changes singly.

## The figures for spans

Release 0.3.0 reports neither proofs stored nor slot-seconds. So the baseline for those is this build with `lacks = ["spans"]`. On what both report, in `gigagas.toml`, it is close: a median of 9.10 s against 9.21 s, and 2.36% of extra work against 2.29%.
Slot-seconds count stalled leases too, until their expiry. All are means over seeds 1 to 3.

| over the baseline | floor | aim | measured |
|---|--:|--:|--:|
| **Missed:** `storm.toml`, extra work | 1.02 | 1.0 | 1.23 |
| **Missed:** `block-s03.toml`, p99 | 0.75 | 0.6 | 0.90 |
| `gigagas.toml`: proofs stored; slot-seconds | 0.15; 1.05 | 0.1; 1.0 | 0.097; 1.011 |
| `gigagas-mixed.toml`: proofs stored; one-slot provers' pay | 0.3; 0.7 | 0.2; 0.85 | 0.16; 1.0 |
| `stragglers.toml`: median; extra work | 1.02 | 1.0 | 1.004; 0.99 |
| `sabotage.toml`: the same | 1.02 | 1.0 | 1.011; 0.98 |
| `storm.toml`: median | 1.02 | 1.0 | 1.001 |

`storm.toml` has no spans. Its extra work is proofs that make good: with `make_good = "0s"` the ratio is 0.96.
The largest rollup of `gigagas.toml` pays for spans in its tail: its p99 goes from 21 s to 27 s.

## Does the simulator agree with drills?

That is not shown. It takes 3.52 s over `one-block.toml`. The one drill that we ran took 4.81 s, of which proving and transfer agree within 5%, and consensus was 1.97 s against 0.92 s.
That drill had a debug build, a load average of 90 on 32 cores, and still a round of custody. Sites, lines and slow start have only been held against arithmetic. A simulated coordinator reports no rate for its lines.

**Wrong guesses.** We took a fleet of servers to get spans in any scenario. With tiny proofs, short links and long merges the scheduler gives none, so `servers.toml` and `turncoats.toml` tested nothing until they had the target's proofs and links.

# A drill's provers wait out their own checks

**The problem.** A prover checks its own proof, and both children of a merge: two checks a job. The lab's provers burnt
that CPU time even without `--burn`. So with costly checks the load took more cores than the network, and would have
hidden whatever workers gain. The aim is a load that can make 4,000 jobs a second on one machine.

**The choice.** Without `--burn`, a prover still checks every seal and every byte of padding, but skips the hashes that only
stand for a check's cost. It waits for that time, by the same rule as the simulator (`ProvingCosts::own_checks`).
Coordinators always burn it. Skipping the whole check was not built: a coordinator's wrong inputs would go unnoticed.

**Measured** in turn, three times each, on 32 quiet cores. The drill had one coordinator, 200 provers of 8 slots in 20 processes,
proofs of 250 kB, checks of 5 ms, and 767 jobs a second for 12 s. CPU time is from `/proc`, and includes the start.

| | `bc880a8` | `d660bdf` |
|---|---|---|
| Provers' CPU for each job | 14.2 to 15.2 ms | 2.93 to 2.99 ms |
| The coordinator's | 8.6 to 9.0 ms | 8.8 ms |
| Median from seal to final | 5.8 to 5.9 s | 2.0 to 2.1 s |
| Cores for 4,000 jobs a second (calculated) | 60 | 12 |

**What failed.** We first offered 5,100 jobs a second, with checks of 2 ms, to show the rate directly. On both commits the
drill had not drained after 100 s, with half of the cores idle. We guess that the one coordinator was the limit, and did not
trace it. So 4,000 a second at this size is a calculation until a network can take it.

## Workers and witnesses in the simulator

Each worker has eight cores, and checks go at the pace of the slowest coordinator in the fastest majority. Every
coordinator still checks every proof, as the product does. Witnesses travel with their batch, which overstates the wait of
the first leaves. A worker's fault only takes its cores away: repair and the network's bandwidth are not modelled.
A drill refuses both keys by name, since real processes have neither.

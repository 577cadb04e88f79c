# A drill's shares meet in the ledger

**Problem.** Real power cuts need real machines, and `scale.toml` needs several to make its load.
The shares of one scenario must start on one clock, keep their provers working until every share's
batches are final, and stop before the ledger is audited. See `docs/drills.md` for the result.

**Meeting.** A conductor would need a port of its own and has to survive the partitions. A start
time on the command line says nothing about the end, and fails if one machine is slow to set up.
So each share pays one unit to an account that stands for the occasion, and follows that account's
ledger until all have. The last entry's time fixes time zero for everyone. Only this was built.

**Faults are declared, not inferred.** The probe's silences could be taken for faults, but then a
stall would excuse itself. Undeclared time is held to the standard of a calm day.

**The history file.** Provers' observations reach their share late, and by no bounded delay if a
process is starved. So each frame is labelled with its earliest time, and the reader skims the labels
to know how long to hold what it has read. From the first run in `power-cuts.md`:

| 183,960 jobs, 1,784,569 observations | |
|---|---|
| as JSON lines, which a one-machine drill keeps | 492 MB |
| as postcard under zstd, a frame every 2 s | 27 MB, or 147 bytes a job |
| `coppice drill check` (release, busy machine) | 1.2 s, 86 MB resident |

**Clocks.** That run's first check reported four jobs redone. In each, a claim on one machine was
stamped 0.3 to 1.5 ms after a win on the other, and the lease then ended as cancelled by that very
win. Timing 200 round trips between the machines showed their clocks 8.0 ms apart (give or take 0.3),
and a claim takes about 7. With `--clock-error 10ms` the four go, and nothing else is compared across
machines so finely. The default stays zero: a false alarm is better than an allowance nobody chose.

## How many leases a race may have

The checker had no limit for `race`, and the policy turned out to have none to give. It wants at most
six trusted leases (three safe copies, and three for repeated failure), but a doubted lease stays live
until it expires. Clients are not told due times or hints, so they cannot count trusted leases.

The market now stops at 18 live leases, which is room for three such races, and exports that as
`Policy::most_live_leases`. Before the limit, `coppice sim` gave `most_live_leases` of 12 for
`sabotage` and `bare-majority`, 9 for `storm`, and 7 for `stragglers`, `heavy` and `overload`, so it
costs those nothing. It is too loose to catch a small storm of late claims by itself. The market's
`storms.rs` tests that directly.

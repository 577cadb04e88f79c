# One rollup could not send 256 witnesses a second across an ocean

**The problem.** In `half-the-cost.toml` the rollup `giant` sends 256 witnesses of 1 MB a second, at round trips of 150 ms. It fell behind even alone, in the simulator and on real processes.

**The causes,** from the SDK's code. An upload holds its place for about 4.4 round trips, or 0.72 s: up, a majority's copies, the log, its confirmation, and back.

| limit | allowed | now |
|---|---|---|
| 128 MiB on their way | 186 MB/s | 384 MiB, which is 560 MB/s. Two gateways have room for 512 MiB of one account's |
| 256 uploads on their way | 355 a second, of any size | only bytes count, and an upload as at least 256 KiB: 2,100 a second |
| One connection for each worker. A stock socket carries 4 MB in a round trip | 160 MB/s, with three workers on each of two coordinators | one for each 8 MiB on their way, up to 16 for a coordinator and 4 for a worker: 640 MB/s |
| The window grew by one upload for each that ended | eight rounds, or 6 s, to reach 256 | it is what the line has carried in 3 s: four rounds |

The window was also each batch's own, so two batches could have twice as much on their way as a gateway has room for. It is now the rollup's.
And it grew with every quick upload, though small batches had never filled it. It now grows only to eight times what has been tried.

**What was not the cause.** A witness costs one signature, a recovery on each node, and a record in the log. Verdicts are signed for 2 MB at a time.
By arithmetic that is under 1 ms of CPU in all, beside 18 ms for its bytes. So witnesses are still signed and logged singly, and the protocol is as it was.
A port's purse is no limit either: a stored witness gives back fifteen sixteenths of its price, and the rest allows 1 GB/s.

**Not tried.** Answering before the log has the witness would save two round trips, but memory is cheaper than a second kind of receipt.
Using all five coordinators would spread the gateways' work, but would send most witnesses to far ones.

An operator with no worker in reach still has one connection to each of two coordinators. On stock hosts that is 54 MB/s at 150 ms.

**Measured.** On real processes, 0.3.0 took about 40 s over the 4,608 witnesses that `giant` seals in 18 s, on busy cores. With the new window in the simulator, `giant` is on time, at 25 s in the median.
The new SDK has not yet been timed at that rate on real processes.

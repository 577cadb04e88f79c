# A drill on a starved machine reports `fair_slashes`

**Open, in the drill's checker.** A drill on a machine with a load of 130 said of 74 slashes that the prover had "delivered a valid proof before expiry". Its logs were lost.

To find whose slowness does that, a drill of 75 s had some of its processes starved for about a minute. It had three coordinators with a worker each, 84 slots, windows of 10 and 30 s, and proofs of 750 kB (200 kB in the first row). Each row is one run.

| starved | how | late batches | honest slashes |
|---|---|--:|--:|
| coordinators and workers | stopped for 93% of the time | 44 of 47 | 0 |
| coordinators and workers | stopped for 80% of the time | 9 of 48 | 0 |
| workers | stopped for 98% of the time | 42 of 46 | 0 |
| every process | one core, with 10 busy loops | 39 of 48 | 0 |
| **provers** | one core, with 40 busy loops | 40 of 47 | **8** |

In the one slash that was followed, the prover began to send at 67 s, the slash was seen at 91 s, and the prover read its refusal at 96 s. Its batch was late, so it had no time to make good.
The coordinators had all the CPU that they wanted, and the promise is only for a proof that a majority has *received*.

**Cause.** The checker takes a delivery for received soon after it began, unless a fault of the scenario is in force. It does not know that its own provers are starved.
It is left as strict as it is. The history would have to say when a delivery's last byte left.

**Also seen.** After the workers' minute, an idle fleet won only about one lease a second for 80 s. That is untraced.

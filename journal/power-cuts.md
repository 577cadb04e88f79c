# Real power cuts, partitions and full disks

**Problem.** Killing a process keeps the page cache, so no drill on one machine can show that we
sync what we acknowledge.

**Set-up.** Five coordinators and two shares (`docs/drills.md`), each on its own virtual machine of
four cores, with ext4 and under a millisecond between them. A power cut kills the machine's programs
without closing their connections and drops what was not synced; no 4 KiB block is half written. The
node is then started with the same command as before, and nothing else is done to it. The load is
`scenarios/drills/power-cuts.toml`: 307 jobs a second with 10 kB proofs, from 1,200 provers.

```sh
coppice drill prepare scenarios/drills/power-cuts.toml --hosts ... --shares 2 --out plan
coppice drill check 0.history 1.history --faults faults.txt --clock-error 10ms
```

| | first run | second run | third run |
|---|---|---|---|
| commit | `ccb0c83` | `faf5016` | `7277a75` and the client's spare (`failover.md`) |
| rollups sealed for | 10 min | 10 min | 8 min |
| disks | unlimited | 2,000 IOPS for the last 3 cuts | 2,000 IOPS |
| power cuts | 23 | 4 | 26 |
| of which to all five at once | 8 | 4 | 13 |
| partitions | 6 | 1 | 7 |
| disks filled | | 11 | |
| batches accepted, final and on time | 360 of 360 | 360 of 360 | 288 of 288 |
| jobs, each paid once | 183,960 | 183,960 | 147,168 |
| probe's orders acknowledged, none lost | 26,588 | 27,385 | 21,645 |
| from starting all five to an acknowledgement | 2.5 to 3.8 s | 2.5 to 5.3 s | 2.4 to 6.1 s |
| worst seal-to-final | 49.8 s | 55.2 s | 45.5 s |
| `--clock-error`, for clocks measured 8 to 9 ms apart | 10 ms | 10 ms | 12 ms |
| violations | none | none | none |

The first run was at first checked with no clock error, and showed four jobs redone that were not:
see `shares.md`. For the others the allowance was fixed before the check. No node crashed.

The first run included a cut to all nodes while they were starting from the last, three cuts in turn
that left no majority, a cut to the majority's side of a partition, and a one-way partition.

**A cold start needs everybody.** When all five lost power during a partition, the side with three
waited until it healed, 12 s later, and acknowledged 1.8 s after that. That is the boot gate's price
(`boot-gate.md`): three disks cannot show that none of them is old. It is not in the table's times.

**Real partitions heal quickly.** With no majority on any side for 15 s, acknowledgements resumed
1.3 s after the heal. With every client cut off for 30 s, it took under half a second.

## Full disks

In the second run a large file took all the space: on one node, then on all five, then on all five
with a power cut to follow. The log, the blobs and the history each met it first on some node. Every
node exited with code 1 within half a second, saying for example:

```text
error[node_failed]: could not write a blob: No space left on device (os error 28). This node has
stopped rather than confirm data that it may not have saved; free some space or replace the disk,
then start it again
```

Started while the disk was still full, a node stopped again in the same way. Once the file was gone,
each dropped its torn tail, was in service in 2 to 6 s, and reported itself whole 2 s later. Losing
the one node left no gap of 150 ms in the probe's acknowledgements.

A torn blob segment was left as it was, and so warned of again at each start. It is now cut short.

## With workers

**The question.** Workers now hold the long proofs, and punch holes lazily. Do twenty real power cuts to workers and coordinators, under load, lose anything that was acknowledged?

**Method.** Three machines of 4 cores each ran a coordinator, and the worker of another coordinator. A fourth machine played 406 provers, which slept, for five minutes.
Proofs had 250 kB and witnesses 100 kB, at about 57 jobs a second. There were 21 cuts of 3 s: 10 to one machine, and 11 to all three.
A cut drops the unsynced writes but leaves the machine running, so the watermarks on tmpfs survived. A real reboot would also lose those.

**Answer.** No. All 113 batches became final, no job was redone, and no promise was broken. Writes paused for at most 8.5 s, or 15.7 s where two cuts to all machines came 8 s apart.

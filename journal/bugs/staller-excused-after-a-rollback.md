# A staller was excused, and the simulation saw no ground

**How it showed.** Seed 90000116 broke `the_guilty_are_slashed`: the stalled lease `bursty/3/0.1/0` ended as excused.

**The seed no longer fails,** at `31281131`'s consensus or later, since it hangs on a race of a few milliseconds. So it was run with prints of the disks and the reports,
and with its one restart 4 to 40 ms earlier. All ten such runs have the reports below. The disks are those of one:

| second | what happened |
|--:|---|
| 21.9 | Node 1 was down, and node 2 was rolled back. Only node 0 had the data of `bursty/2` and `bursty/3` |
| 28.5 | Nodes 1 and 2 came into service, and node 0 restarted before they had fetched all of it |
| 28.6 | Nodes 1 and 2 were a sound majority. Neither had `bursty/2`'s blob, and node 2 was still repairing |
| 28.7 to 29.0 | Both reported its leaves' inputs as missing, and the market excused them for 15 s. In six runs node 1 reported `bursty/3` too |

In none did both report `bursty/3`, so the failure itself was not seen again. Its trace had the same times, and both nodes logged that no peer could supply some blobs.

**Cause.** The market was right, and the check was wrong. It accepts the excuse only if a blob was on no sound node in reach, but it looked at the disks only while no majority was sound, since "a sound majority has every blob".
A node with an old disk serves before it has repaired, so that holds only for a majority that is also whole.

**Fix.** The check looks unless a sound majority is whole. What it accepts as a ground is the same.

**Test.** The planted bug `inputs-missing-for-nothing` has coordinators report inputs that they hold, and the check still catches it.

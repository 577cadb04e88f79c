# A staller was excused, and the simulation saw no ground

**How it showed.** Seed 90000116 broke `the_guilty_are_slashed`: the stalled lease `bursty/3/0.1/0` ended as excused. This is a reading of one trace, and is not confirmed.

| second | what happened |
|--:|---|
| 21.7 | The batch was admitted on nodes 0 and 2. Node 1 was down |
| 21.9 | Node 2 was rolled back, which probably left node 0 with the only copy |
| 28.5 to 29.3 | Node 0 restarted. Nodes 1 and 2 served, and both logged that no peer could supply some blobs |
| 29.6 | The staller claimed its lease |
| 47.0 | The lease was excused |

**The likely cause.** A majority reported the leaf's inputs as missing, which excuses leases for 15 s. That is the market's rule.
The check accepts the excuse only if the disks bear it out, but it looks at them only while no majority is sound, since "a sound majority has every blob".
That does not hold just after a holder has been rolled back.

**Why it is open.** The trace names neither the blobs nor the reports. If they bear this out, `checks/stakes.rs` should look at the disks at every glance.
That would loosen the check, so it is not done on a guess.

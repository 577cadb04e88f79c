# A rollup's batches, side by side

**The problem.** One batch after another took about 3 s at round trips of 150 ms, which is `giant`'s own pace: see [the bug](bugs/batches-one-after-another.md), and [the limits for one client](uneven-workers.md#the-limits-for-one-client-at-150-ms).

## The options

Only the last was built.

| option | why not, or why |
|---|---|
| A gateway holds a batch until its turn | Only the upload overlaps. The push to the others, the checks and the log still take three round trips and more for each |
| Sign the next batch with no more than its number | If the one ahead is refused and another takes its number, a late copy is paid for, from a state that its operator never meant |
| Sign the digest of the batch ahead | It is safe, but changes what is signed and stored, and coordinators would still need the start |
| **Sign the start** | That field exists, and the market already refuses any other start. No rule, format or call changes |

## The rules

- **A coordinator** reads an early batch only once it has voted for the one ahead, and that ends at the signed start. So unpaid work is at most three batches behind one that pays.
- An early batch's verdicts go to the log at once. If they overtake those ahead, the market refuses the record, and the gateway has it vetted again in its turn, with no bytes sent.
- Early batches reserve at most a quarter of the spare space, never draw a vote of "no space", and do not count against the batch that they wait for.
- **The SDK** finds the start from the plan's last state, or by running a built-in system. With neither, and no `start` from the caller, a batch waits for its turn as before.
- It leaves behind the last byte of the one ahead, so batches do not starve each other on a thin line. It is not signed if the backlog or the balance may have no room for it.
- After any failure it waits for the one ahead, and goes the usual way. `sequence_gap` is then no final answer, since a signed copy is about.
- **`rollup serve`** has four requests in hand, within the 4 GiB that one could take before. One that finds a gap tries three more times, since requests overtake each other.

## The gain

| | before | after |
|---|--:|--:|
| Simulated, five coordinators: round trips for each of 60 batches | 7.3 | 2.6 |
| A drill: seconds until the last of 24 batches is accepted | 41.7 | 20.4 |
| That is so many times a pace of one in 3 s | 1.7 | 3.5 |

The drill had five coordinators at 150 ms, and a burst of batches of 4.6 MB and 128 to 256 leaves, with witnesses of only 20 kB. It is one run each, on four shared cores, and "after" was not a release build. Those cores were full.
*A wrong guess:* we expected 7.3 / 4 round trips. But an early batch takes its look only when a place is free, which adds one to each round.

## What else bounds the catch-up

These are derived for `giant`, which needs 256 leaves and 256 MB a second. The drill reached none of them.

| bound | times its pace |
|---|--:|
| Four batches in 3 s, as one took on full links | 4 |
| The client's window of 768 MiB, if a witness takes 0.9 s; 2 s | 3.5; 1.6 |
| Its open batches must fit the spare space: 35 GB at 2.5 MB a leaf, if a batch is open for 20 s; 35 s | 2.7; 1.6 |
| The whole fleet, at 4.8 slot-seconds a leaf | 3.9 |

The space is the reason for the votes of "no space". We left that rule, since a span may fall apart at any time and an accepted batch must still fit. Larger disks lift it.

## The cost

- An early batch costs its client one more run of the batch ahead, unless a plan names the end, and five short reads in place of two.
- A batch that left behind one that fails is in doubt until its signature expires, where it would not have been signed.
- `rollup serve` says `sequence_gap` 0.6 s later. After a restart it adds `may_apply`, if it had the batch before.

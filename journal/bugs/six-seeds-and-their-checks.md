# Six seeds failed by the simulation's own faults

**How it showed.** Six of [1,020 seeds of the bridge](../release-check.md#a-thousand-seeds-of-the-bridge) failed on release 0.4.0. An independent model traced them. The product followed its rules in all six.

| seeds | cause | fix |
|---|---|---|
| 300600440, 300600808 | Every disk was full, so a majority lost memos at one time. The market then slashes nobody, and the check knew no such excuse | `checks/losses.rs` excuses a lease if a majority reported a certain loss at one time of it, and each of their disks was full or old after the claim |
| 300600862 | The "staller" won. It had sent a valid proof on a notice, which the check forgot at the claim | That proof counts if the lease was won |
| 300600916 | A censor led for 13 s, which the guarantees allow to delay a slash | The time for which a censor led is added to the limit |
| 300600309 | The faults wiped the only log that reached the end of a signed rollback | That member keeps its data until the rollback is in force. So the seed is now another run |
| 300600485 | An undecided proof had lost its only copy. A write-off takes 60 s, and the check allowed 30 | A node that serves, and lacks only blobs that the market has not accepted, gets 65 s more. It must then have written something off |

**What we did not take.** A first patch excused every lease near a majority's full disks, every won lease, any delay that a censor touched, and any slow repair of an undecided proof. It passed the six seeds too.

**Tests.** All six seeds passed with only these changes. Later changes to the bridge's faults draw those seeds anew. These planted bugs still fail:

| planted bug | seed | complaint |
|---|---|---|
| `staller-is-forgotten` | 60000000 | a lease cost no stake |
| `inputs-missing-for-nothing` | 90000001 | a lease cost no stake |
| every slash comes 12 s late (planted by hand) | 60000000, and 300600916 with its censor | a lease was still open |
| `lost-worker-not-repaired` | 50000000 | a node has lost its copy |
| `no-history-repair` | 1 | no recovery after 30 s |

No planted bug has met the excuse for a majority's losses, or the time for a write-off.

**What it cost.** Nothing in the product.

**What is left.** A node that waits for a rollback's lost backup logs only "asking the other nodes". Why the censor kept its place for 13 s is untraced.

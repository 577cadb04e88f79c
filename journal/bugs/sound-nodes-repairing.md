# Sound nodes said that they were repairing

**Found by** an independent model, testing a lead on real processes.

**How it showed.** With one member of three paused, the other two lacked "N recent final proofs" in 28 and 16 of 240 looks. Under load with no fault, a node lacked "1 blobs of open batches" for 2 s at a time.
Such a node counts as failed, and is not ready for the change that would replace the silent member.

**Causes.**

1. One loop made this node's copies of final proofs, and polled the peers for theirs. If the live peer was a round behind, the poll waited 2 s for the silent one, and no copy was made meanwhile.
2. One rule, two surveys in a row, decided both what repair fetches and what counts as missing. So whatever repair fetched had been reported first, though only a majority is meant to have a blob when the log accepts it.

**Fix.** Making copies and releasing pins are two loops. And `repair/absences.rs` keeps the cause of each absence.

| what is absent | is fetched at survey | is missing at survey |
|---|--:|--:|
| It went with a worker, or the node has been away | 1 | 1 |
| It has been here, or a try to get it has failed | 2 | 2 |
| It is new | 2 | 6 |

Only the last cell has changed, from 2. A change of members does not rest on it, since it fetches and syncs everything first.

| other option | why not |
|---|---|
| End the poll at a majority's answers | The peers that hold a proof may be the slower ones, so pins would stay longer |
| Fetch at the first sighting | Most such blobs are on their way, so a full line would carry them twice. A fetch of over 2 s would still be reported |
| Never report what is new | A node whose line cannot keep up would look sound for ever |

**Cost.** A new blob whose fetch is slow, and does not fail, is reported 8 s later. A pin is released up to 250 ms later. Each survey keeps its list of blobs until the next.

**Tests.** `sound_nodes_stay_whole_beside_a_silent_one` and `a_node_that_fetches_what_the_majority_accepted_without_it_stays_whole`. The other two tests of `storage/soundness.rs` hold the times at which a true lack is reported.

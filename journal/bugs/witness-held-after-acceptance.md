# A node repaired a witness that nothing needed, for a minute

**How it showed.** In the outside checker's seed 97101, two coordinators each lost a worker's disk. One then stayed `repairing` for over a minute, with "no peer could supply some blobs" for one blob.
That run's logs were gone. In 29 more such faults nothing showed. With faults of one second, and each witness sent to two nodes, a traced build met it once in 60:

| time | on the node |
|---|---|
| 53.194 | it holds the upload of a witness |
| 53.254 | the log accepts that upload, and the holding is released |
| 53.260 | its own vote, which was under way, holds the upload again |
| 52 s later | its worker is wiped. The leaf is proved, and the others have pruned the witness. It looks for it until the holding expires |

**Cause.** A holding keeps its bytes for as long as a verdict could count, 60 s. A proof's ends with its lease, and a batch's with its rival's acceptance. Nothing ended a witness's but the acceptance of that very request.
So it outlived its use after this race, after a second request for the same witness, and after an abandon.

**Was anything lost?** No. The market no longer named the blob, and the node looked for it only because of the holding. In both runs every blob that the market named was repaired.
That the first run had this cause is an inference from the same symptoms.

**Fix.** A witness's holding ends once the market has the witness, or its batch is closed. Neither is ever undone, so no verdict on it can count.

| option | why not |
|---|---|
| Look at the market again before the vote | It closes this race, and leaves second requests and abandons |
| Do not repair what is only vouched for | A live verdict can still make the node a holder, and two more losses would then take every copy |
| Write a blob off sooner | The wait outlasts a restart of workers, and is right for a blob that is needed |

**What is left.** If the only copy of a request that may still be accepted is lost, its node is `repairing` until the sender tries again, the lease ends or the verdict expires.

**Test.** `a_lost_copy_of_a_witness_that_no_request_can_use_any_more_is_not_missed`.

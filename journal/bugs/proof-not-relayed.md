# A restored node kept the proof of a lost change to itself

**How we knew.** Found by reading, and then played. Three founders grew to five, and were restored out of the newcomers' reach. A client showed the change to one of them.
That node stopped. But it still answered the others' boot gates, and its standing showed only its old anchor. So the other two served without a payment.

| option | verdict |
|---|---|
| Put the proof in the standing | Not built. Release 0.1 reads that message, and a node that already serves asks for no standing |
| Answer no probe while a proof is held | Not built. The change's own members need those answers for a cold start, and it stops no node that already serves |
| Send the proof as an ordinary call | Not built. A node calls no key that its trusted anchor shows as removed, and restored leavers need the proof too |
| **Send it as an introduction is sent, to every voter of the saved anchor** | Chosen. It is a new topic, which release 0.1 ignores. The receiver judges it against its own anchor, as it does a client's |

**Cost.** Two connections a second to each old member, only while the node holds a proof that its anchor lacks.

**Tests.** `a_proof_that_one_restored_founder_holds_keeps_the_others_behind_their_gates`, `a_proof_that_one_restored_founder_holds_stops_the_others_that_serve_already`

# Several hot keys, withdrawals at work, and a rollup's change of operator

## The problem

A trial of release 0.1.0 as a farm would use it found three things. Naming a new hot key under load stopped all three daemons, cost one slash, and took the farm
from 100% to 78% reliable. With 2,000,000 of free stake, no amount could be withdrawn while any bond was held. And the key that owned a rollup could never change.

## The decisions

They were made by reasoning, and no alternative was built.

| question | chosen | rejected, and why |
|---|---|---|
| How does a farm change its key? | Up to eight keys at once. Each machine remembers which key announced it | A grace period for the old key: a revocation must stop a thief at once |
| What does the old `authorize` do? | It leaves only the key that it names | Adding the key: a script of 0.1.0 that replaces a leaked key would leave that key at work |
| How much must stay at a withdrawal? | The slash for a forgery, on every open offer and lease | Only the bonds: a prover could then withdraw and forge for the price of an expiry |
| How does a rollup change hands? | An offer, and an acceptance | One step: a mistyped address would lose the rollup, and an unasked gift would change which rollup a command takes by default |
| Who gets an open batch's refund? | The account that paid | The present operator: the audit checks that a refund goes back to the payer, and should go on doing so |

One point is easy to miss. A former operator's batch may have applied just before the change, with its answer lost. If the repeat were refused with `not_your_rollup`,
the operator would take a batch that it has paid for as refused. So a rollup remembers its last eight operators, who may repeat a request and upload what it named.

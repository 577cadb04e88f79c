# What a number means without an epoch

**The problem.** An abandon frees a number, and the network tells its batches apart by their epochs. The guide never mentioned
`--epoch`, and its default was the present one. So [a repeat became a new request](bugs/repeat-after-an-abandon.md).

| option | why not |
|---|---|
| The default is 0, as in the service | Every script with `--sequence` stops at its rollup's first abandon, and at the upgrade if that is past. A `DELETE` of the replacement still answers with the old receipt |
| Compare with the latest batch under the number | Wrong after two abandons, when the repeat equals an earlier one |
| Keep a file of what was sent | A repeat may come from another machine |
| A new read, of all batches under a number | Coordinators of 0.4.0 lack it |
| **Ask for the number in each epoch that could have had it** | Chosen, and the only one that was built |

A submission means the batch that it equals by the network's own test, `BatchRecord::answer`. If there is none it is new. An abandon
means the only batch that has had the number. After a replacement, its repeat and a new abandon are the same words, so either answer
could be wrong, and it is refused as bad input. That holds too if the earlier batch went with another's abandon, since a killed run may have meant it.

The search is short. A number is not given out until the batch that is a whole backlog older is final, so only the epochs
since that batch count. A new number takes one read, and none in the first epoch.

**The service's `PUT` keeps its default of 0.** That was documented, and it refuses a stale request that comes after an abandon and was
never accepted. The command line cannot tell such a request from a new batch. `--epoch` or `--start` does.

**The SDK has no default.** `Signer` takes the epoch, and an `Operator` keeps its own until one of its calls has succeeded.

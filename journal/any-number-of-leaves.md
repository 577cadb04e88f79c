# Any number of leaves, and machines that say what they can do

**The problem.** A tree had 2^depth leaves, up to 256. A zkVM's batch has as many leaves as it has blocks or segments. With 129 of them,
127 of 256 leaves were empty, and the operator paid for those and for their merges.

**The constraints.** `Profile` and `Task` are hashed into every proof, and history stores an admission with its depth. None of them may
change for existing values. Provers and backends of release 0.1.0 stay in service.

## The tree

| option | jobs for 129 leaves | why or why not |
|---|--:|---|
| Pad to a power of two | 511 | This was the problem |
| A merge of one child for each odd node | 264 | Siblings keep equal levels, which some circuits need. Every other system would pay for 7 jobs that do nothing |
| Split each range in halves | 257 | A position would no longer say which leaves it covers without the count, and a task has no room for that |
| **An odd node moves up unchanged** | **257** | Chosen. Full trees are as before, and `Position::merge` checks two children without knowing the tree |

These were compared on paper. Only the last was built.

The count is a type of its own, `Tree`, which travels beside the profile. It could have been encoded in the unused values of the depth's
byte, with no new argument anywhere. That would have changed a frozen type, and shown users a depth such as 1,129.
History keeps the count in one new kind of record, and only for trees that are not full. Its other records already imply it.

A rollup's depth was its batches' default and their limit. As a limit it would have kept every existing rollup at 256 leaves, since a
registration cannot change. It guarded little: the same key can declare any work for a stand-in's leaf. It is now only the default.

A bond grew with the level, to five times a leaf's at level 8, which is all that the working stake covers. Levels 9 and 10 take that same bond.

Plonky2's merge circuit checks two proofs of the level below, and its keys are pinned. Uneven trees would make it another proof system. So a
backend opts in with its greeting, and the caller refuses an uneven batch for any other. An old program would have ignored the new field,
and described a full tree.

## Capabilities

A machine announces a set of names, and a batch needs a set. The scheduler reads only the first 32 entries of an index, so a filter on
those would never find two capable machines among a thousand. A pool for each set would split the rollups' shares and the machines' records.
So only the indexes of idle machines, and the calendar of busy ones, are kept for each set. With one set a search reads what it read before.

Panels draw only capable provers. Any other could not be asked, and would count as silent.

Shares and quotes still count the whole fleet's capacity. A quote is therefore too early while few machines have what its batch needs.

**A wrong step.** The first simulator drew a tree for each batch and did not submit it. Every check that had been run used a power of two, so
only `gigagas.toml` showed it: all 2,597 submissions were refused.

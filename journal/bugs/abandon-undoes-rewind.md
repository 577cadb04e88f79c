# Abandoning a batch that rewound undid the rewind in silence

**How it showed.** After two close reorganisations, an operator rewound to batch 0, abandoned that batch, and submitted another.
The new batch started from the end of the orphaned batch 1. It was proved and paid for, on the dead fork.

**Cause.** A rewind belongs to one batch, and goes with it. A submission could not say which start it expected.

| option | |
|---|---|
| Keep the rewind after the abandon | Just as silently wrong when the second reorganisation returns to the first fork. It also breaks the promise that states chain |
| A field `start` in `Submission` | Release 0.1.0 ignores unknown fields, so it would admit the batch on any start |
| **A new action, `submit_with_start`** | A real 0.1.0 node answers `malformed`. Other submissions keep their bytes |
| The market remembers the undone rewind, and the receipt has the start | Two stored types change, and a migration cannot know of earlier abandons |
| **The client reads the abandoned batches** | No stored type changes. It works against a 0.1.0 network too, and across processes |

**Fix.** The market refuses a wrong expected start. A number and an epoch determine the start, so that refusal is final. The SDK signs
no batch without a start or a rewind if a rewind has been abandoned since the last admission (`client/start.rs`).
Looking only at the first abandoned batch is not enough: a later one may have rewound, or one from the abandon before.

**Cost.** A signer makes one or two more reads for its first batch of each epoch after the first. In a debug build against one node, `batch abandon`
took 0.35 s for one batch and 0.65 s for 100. The refusal took 0.35 s and 0.50 s. A plain submission takes 0.35 s.

**Limit.** A client that calls the API itself was not protected until [the market took the guard over](raw-client-on-the-dead-fork.md). `AbandonReceipt` has no start: `Rollup.state` has it.

**Test.** `after_a_rewind_is_abandoned_the_next_batch_must_name_its_start`, `a_batch_is_admitted_only_on_the_start_that_it_expects`,
`an_expected_start_is_an_action_that_an_older_coordinator_cannot_take_for_a_submission`.

# An operator asks ahead of time, at both ends of a batch

**The problem.** Drills of release 0.1.0 at several distances gave 17 round trips from a seal to the first leaf, and 14 from the final event to a checked proof.
Most were the SDK's own. It asked a majority for the time, and then for a preview. After the final event it asked a majority again, fetched the proof, and read the batch.

The network itself needs 4.5 for a batch: to the gateway 0.5, verdicts 1, to the leader 0.5, the append 1, the commit and its confirmation 1, and the offer 0.5. So a budget of 5 has no room for any question.

## Before the batch

| option | round trips | |
|---|--:|---|
| Ask both questions side by side | about 7, by arithmetic | Kept for the command line, and for a batch that the next row does not cover |
| **Ask about a larger draft every 10 s, and after each batch** | 4.53 | Chosen. A majority answers two or four short reads for each operator in that time |
| Never ask | 4.5, by arithmetic | A full backlog would leave a signed batch in doubt for over a minute |

The answer can be 20 s old. Only the operator itself fills its backlog, and its own orders void the answer. If another process takes the funds, or disks fill, the batch ends as `Unsettled` and not as refused. That is slower to resolve, and still true.

**Witnesses miss the budget: 9.14.** They now leave on the gateway's first receipt, at the width that the last batch reached. But each still takes a second way through the log, because no coordinator stores bytes that are not paid for.
Holding them at the gateway until it has applied the batch would give 7.5 by arithmetic, and unread streams would share the batch's HTTP/2 window. To reach 5, a batch and its witnesses would have to be vetted as one request. Neither was built.

## After the batch

| option | |
|---|---|
| Put the proof into `WatchRollup` | Each member's stream needs a cursor and a barrier, so two reads come before any wait |
| **A stream for one batch, with no read barrier** | Chosen. An end is never undone, so a confirmed replica that lags can only be late |

| from a reader's final event | round trips |
|---|--:|
| to a majority's word | 0.00 |
| to a checked proof of the stand-in's, with long proofs | 0.49 |
| `wait_final` and the proof, if they are first asked for afterwards | 2.00 |

The half is the assembly. A stand-in's final proof has a part of every proof, and a coordinator holds three in five. It now asks for the parts and the root side by side, while finality is being confirmed.
The last row was expected to be 1. The other is the wait for the confirmation of the latest entry, although the batch's own entry was confirmed long before.

All these counts are from `tests/simulated/round_trips.rs`, with five coordinators, in simulated time. In a drill of `one-block.toml` on four busy cores, the median proof came 0.18 s after the median final event, which is 1.2 round trips with the checks.

## The SDK's rules in full

As of release 0.4.0. [The API](../docs/api.md#a-final-answer) has the three steps: look, send and confirm.

The SDK's `Operator` takes the first step before the seal. Every 10 s, and after each batch, it asks about a draft that is larger
than its next batch. A batch within that draft's size and tree is signed at once. If the funds or the disk space have gone in the last 20 s, that
batch is refused after it was signed. A rewind, a full backlog and the signer's own orders always make the `Operator` ask about the batch itself.

In the last two cases, repeat it under the same name. The command line's message gives the flags: `--nonce`
and `--order-id`, `--sequence` and `--epoch`, or none. A command that is given a number takes it that an earlier run may
have signed, and cannot know when that copy expires. To be rid of an order at once, use its nonce for another.

An SDK `Signer` repeats an order in doubt when it is given the same instruction again. For stake, that ends once it has signed a later order that moves it all back.
A setting (terms, an offer, a hot key) is also given anew if any process has given an order since. `Signer::change_terms` reads the nonce before
the terms, and decides again after a conflict, so it undoes no change that it has not seen.

The SDK allows a minute, and for a batch or a program a second more for each 16 kB. It takes the clock from a majority, to within 10 s.
If a batch does not get through though a majority answers, the SDK signs it again and sends it to one coordinator at a time, up to three times.
For announcements and hellos it counts on from the last such reading, and they have no expiry while it has none.
It drops a reading when one of them is called expired.

A batch's `seen_nonce` makes `unprovable` a refusal that lasts, since no copy can be judged under other terms.

Give the query the `start`, `rewind` and `max_fee` that the submission will have, and set `exact_start`, as the SDK does. Without that flag
the batch is taken to name the right start, so it is never told `start_needed`.

`batch submit --dry-run` and `Operator::quote` also take the submission's own look, which judges its signer and its name.
After a submission, `BatchStatus.estimate` says the same of the accepted batch.

# Certificates, and how a contract learns of new members

**The problem.** A rollup has a settlement window, and nothing that a network made could be sent to a chain. The stand-in's final proof has
177,828 bytes. The contracts of `21b9819` took a committee's signatures, but no coordinator made any.

## What is signed, and where

| option | verdict |
|---|---|
| The custody verdicts that are in the log already | Three check on anvil for 50,443 gas. But they name only the batch and its proof's BLAKE3 digest, and are signed *before* finality, when an abandon can still win |
| The head of a hash chain of the rollup's batches, as in `21b9819` | 75,500 gas for one batch, and 113,500 for 20. But it named only the registered program, so after `set-terms` an operator could settle any state. A restore that changed one settled batch broke the chain for good |
| A signature in the log for each batch | Five more entries for every batch, wanted or not, and new members could not sign old batches. Not built |
| **`FinalBatch`, signed on request in the last message of `WatchFinality`** | 66,000 gas for one. The prototype took 634,000 for 20. Nothing is stored, and no round trip is added |

The signature is made inside `Replica::answer`, so it leaves only once a majority has confirmed the state that it was read from. A first prototype
signed afterwards, and did not look for a suspension.

In 1,000 simulated races of an abandon against a proof, 350 batches became final, and each member signed them. Of the 650 abandoned, 462 were already proved, and none was signed.

**An orphan is signed.** Nothing indexes rewinds, and an abandon or a second rewind makes an orphan count again, so a refusal would be costly and could
not take back the signatures from before the rewind. The certificate says "final", which stays true. The settler chooses the fork.

**The answer names the members.** The SDK's own list can be a minute old, and asking again after the wait would cost a round trip.

**Signatures are counted by signer, and not by sender.** The obvious poll, in which each vote carries a valid signature, ends when a liar passes on an honest
member's: two votes, and one signer. So an answer waits until the pooled signatures are a majority, and the poll meanwhile asks the other members.

## New members, with no bridge

| option | verdict |
|---|---|
| Check the endorsements of the change on the chain | They sign a BLAKE3 digest of the proposal, which the EVM has no cheap way to open. Not built |
| The outgoing members sign a hand-over | It must be collected before they leave, which takes a new stage in each change of members. And a majority that has left could appoint others in any contract that lagged. Not built |
| Fix the members at deployment | The rollup would move to a new contract at each change |
| **The rollup's governor announces them, with a notice period** | No change to the coordinators. It trusts the governor, whom a rollup's users can watch |

## The bridge

It is that of `21b9819`, with published leaves, the network's id in checkpoint 0 and a cap that the guardian can raise. `requestExit` went, since nothing made
the market obey it. Of the old 67 tests, those of the hash chain, of staging, of verifiers and of settling by checkpoint went with those features.
No coordinator uses it yet.

Each of the contracts' 52 one-line checks was deleted in turn, and a test failed each time.

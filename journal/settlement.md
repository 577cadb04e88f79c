# The example rollup never undoes a settled state

A certificate signs the hash of a rollup's whole chain of final batches, so a contract that extends its own copy gets order and
uniqueness from one comparison. But the chain is not a line of states. After a deep reorganisation, final batch 7
[may start where batch 4 ended](abandoning.md), and the contract must still hash 5 and 6. Only the chosen option was built.

| option | why not |
|---|---|
| Require each batch to start in the contract's state, as the prototype did | One rewind stops the contract for good |
| Follow the rewind, and go back to any earlier state | A real rollup has paid withdrawals on a settled state. They could be made again |
| Skip any batch that does not start in the contract's state | With 5, 6 and 7 in one call, it settles 5 and 6, and skips the one that counts |
| **The caller lists the superseded batches, which are hashed and not settled** | |

The last batch of a settlement is always settled, and each settled batch starts where the one before it ended. So whatever the caller
lists, the new state is the certified one, and was reached from the old one by certified batches. A rewind past the settled state is
refused, and the rollup can recover by rewinding to that state.

Superseded batches are a list of their own, so that an ordinary batch is two words of calldata. With a third word for its state before,
EIP-7623's floor for 20 batches is 97,800 gas before any signature or checkpoint. Settling 20 by checkpoint now takes 98,200 in all.

## Who may settle

The prototype let anybody settle. But the certificates of batches 5 and 6 stay valid after the reorganisation, so a stranger could
settle them, and shut out batch 7. Only the rollup's own settler may call now. It also makes stolen coordinators' keys useless
against this contract by themselves. The price is that the rollup stops if that key is lost.

## What a verifier is asked

The prototype asked for one proof of the whole hash chain. Coppice makes one proof of each batch, and nothing aggregates them, so
`IVerifier` takes one batch's statement. Superseded batches need no proof.

With a verifier the certificate is a second lock. A freeze ends certificates, so the proofs alone then suffice.
Otherwise the bridge's guardian could stop a rollup that does not depend on it for safety.

# A review of the bridge

A language model that wrote none of the bridge read it, and then used it as a dishonest user would. It took under an hour. **It is no audit,** and the documents go on saying that nothing is audited.

**Read:** `contracts/src`, the market's `bridge/` and every place that moves money, the coordinator's `bridge/` and its signing, `crates/ethereum`, `crates/relay`, and the commands.
**Not read:** the EVM rollup's contract for wrapped proofs, and the OpenZeppelin code that the contracts import.
**Run:** commit `65917f6a`, as `dev --chain` and as five nodes that were founded by the guide, on anvil, with an `unbonding_delay` of 3 s.

## Found

No way was found to be paid twice, or more than the ledger gave, and no flaw in the contracts. All five findings lie in what surrounds them.

| | how it is known | now |
|---|---|---|
| [Two coordinators of five could take a deposit](bugs/deposit-on-a-minoritys-word.md) | 2 of 6 deposits went to their bridge | A deposit needs the network's id, or a majority of the URLs |
| A false sheet that adds up stops every honest node within about a second, and a stopped node gave the watcher no sheet. So the alarm was a race | A running watcher won it. One that started afterwards said only that the members do not vouch, as if they were down | A node's status has the hash of the sheet that it denies. By hash, so that one member's false Ethereum node raises no alarm |
| `genesis found` checked the contract at the latest block. After a reorg, its deployer could put other code at that address, and no node looks again | By reading | It refuses a deployment that is not finalized |
| `coordinator restore` called the leaver of an unfinished change "removed", and its newcomer too while a majority served. With a bridge a change stays joint for a quarter of an hour or more | The leaver's backup was refused. The newcomer's case is by reading | Both are restored |
| The runbook told a network that had lost most of its disks to freeze, which ends it | Four of five were lost, and a rollback to the fifth went on with the next sheet | It says to roll back first |

The watcher's first look also raced its search for members, and could have asked only the URLs that it was given. That was not seen in three tries. It now looks for them first.

## What held

The contract's balance was the ledger's money less the claims at each of the audits between these, and each audit passed.

| tried | outcome |
|---|---|
| A cash-out of 0, of more than the balance, of 2^64 − 1, to the bridge, the token, the dead or the zero address, or with a bad checksum | Refused, each with its cause |
| A hot key cashes out for its owner | Refused |
| A cash-out, a claim, a settlement and an escape, each repeated | Each paid or settled once |
| A deposit that is interrupted, and then repeated twice with `--nonce`. The same nonce with another amount | Credited once. Refused |
| A reorg that removes a deposit and its allowance | Both were sent again, and it was credited once |
| A paused prover unbonds and withdraws under an open lease | The bond and a forgery's slash stayed in reach, and the bond was slashed |
| A hand-over with a fee in escrow, and an abandon by the new operator | The escrow counted for its payer throughout |
| A certificate of an open batch, and of an abandoned one | Refused |
| A rewind past a settled batch, and back to it | The settler said why it waited, left the orphan out, and went on |
| An `order_fee` of five times the balance | The whole balance left free |
| One node restored from before two sheets | It caught up |
| A change of members with no relay | It waited, said why, and ended once one ran |
| A rollback to backups from that wait, after the rotation was posted and a cash-out was made | The change ended again, and the money of the lost cash-out was back in the balance. The relay had to be restarted, as every daemon has |
| A sheet with two signatures of five, or with one repeated | Refused by the contract |
| A stranger's freeze | Refused |
| A false sheet under three stolen keys, and a freeze with two deposits on their way | One was refunded and one refused. The escape paid everybody, and left only 700 units that a user had transferred to the bridge's own address |

**Not tried:** a forger or a late proof against a cash-out (the rule is the one that kept the staller's stake), expired disks and `resume` (a test has them), a token other than the test token, and any chain but anvil.

## Limits that it leaves

- A majority that first replaces the honest members leaves the watcher nobody who objects.
- A signed sheet is public. If a rollback gives one up before it is posted, anybody who kept it can post it first, and so end the network. Nobody is paid twice.
- `wallet transfer` took the bridge's own address, [until 0.5.0](bugs/transfer-to-the-bridge.md). That money is lost, as with any address that has no key.

# An attack by a stranger to the code

A reviewer who wrote none of Coppice had forty minutes with the open port, the signatures, the
stand-in, the backends and the money. Nothing found minted money, forged a proof or lost data. What
gave way was availability, wherever work was done that nobody paid for. [SECURITY.md](../SECURITY.md)
lists what is still open.

## What gave way, the worst first

1. **Following the ledger from its start** cost a stranger one call and the node a thousand lookups,
   with no bound on how many ran at once. It slowed honest work fifty-fold, and took the queue delay
   past the 0.3 s at which a node asks for fewer offers. Streams now take turns as other long reads
   do, and pay for each record. Each page is made on its own task, so a reader that stops reading
   cannot freeze one while it has a turn.
2. **Changing class refilled a connection's purse** and cleared its debts. An account has eight
   regulars, so nine connections displaced each other for ever, and paid for nothing. Debts now stay,
   and the purse starts empty. `changing_class_neither_clears_a_debt_nor_fills_a_purse`
3. **A batch that its operator cannot pay for** was checked, synced and logged by everybody, for
   nothing, as often as it was sent. One batch now has eight tries at a gateway, and then one a second.
   Asking for the least fee beforehand would not do: the attacker would hold that much and declare more work.
   `a_batch_that_is_refused_after_its_vetting_cannot_be_vetted_without_end`
4. **A work stream's unended message counted as no memory.** With one stake, 500 streams on each of
   three nodes took the process to 516 MB against limits of 64 MiB each, and nobody was cut off.
   `long_messages_left_unended_on_work_streams`
5. **`GetMarket` added up every pot** under the market's lock: 0.25 ms for 40,000 pots, and 25 ms for a
   million, which cost one minimum stake to open. The totals are now kept entry by entry, and
   `Market::assert_consistent` adds up the pots.
6. **A stolen hot key could announce serial 2^64 − 1,** after which the owner never could again.
   `a_stolen_hot_key_cannot_use_up_the_announcements`
7. **A rollup could ask for proofs too large to deliver,** and so have its provers slashed, on a network
   that had lowered `max_proof_bytes` alone. `a_rollup_whose_proofs_would_be_too_large_to_deliver`
8. **Free keys could fill a node's 100,000 work streams** against staked provers, who are now always
   let in. This one was only read, and has no test.

`cargo bench -p coppice-coordinator --bench flood -- Rewind`, or `Unpaid`. One run of 4 s each, with
nodes and attackers in one process, on a busy machine (load 90 to 190):

| attack | | jobs/s without it | with it | acknowledgement p50, ms | queue delay, s |
|---|---|--:|--:|--:|--:|
| `Rewind` | before | 923 | 19 | 436 | 0.406 |
| | after | 554 | 179 | 33 | 0.007 |
| `Unpaid` | before | 457 | 81 | 85 | 0.079 |
| | with only 3 fixed | 411 | 23 | 317 | 0.919 |
| | with 2 as well | 500 | 334 | 23 | 0.007 |

The first fix for `Unpaid` made it worse. Refusals came quickly, and the attackers made 45,660 calls a
second where the door should have allowed a third of that. That is how the second hole was found.

## Met on the way

Seed 38 of the simulation, on the tree of that moment, left a wiped node repairing for over 30 s. It
asked for a forgery's blob, which everybody had pruned, and would have waited 39 s for a dead peer's
answer before it asked for the archived copy: patience grows with the bytes on their way, and 13 final
proofs were. It now asks for both at once. Other reads of what nobody has can still wait as long.

## Shown, and left

One unit, passed along 100,000 fresh keys, opened 100,000 accounts. A least balance would not stop it,
since the money moves on. A fee on transfers to new addresses would, but it changes what every
balance adds up to, and should be decided together with a price for bytes. [Both came later](burnt-fees.md).

## What held

These were read for, and not run unless a test is named.

- **Replay** on another network, for another purpose or account, or after revocation; high-`s` twins;
  protobuf malleability, since the signed bytes are kept as they came; errands, each signed for itself.
- **Keystores** bound what scrypt and PBKDF2 may be asked for.
- **The stand-in.** The seed binds the whole task, each hit is its own search, padding follows from
  the id, and a final proof's statements are all the checker's own.
- **`Excused`.** Only a proof that came while its lease was held counts, and only those same bytes may
  be checked late. Sending a delivery early without its bytes gains nothing, since it names their digest.
- **Money.** Amounts meet a balance before any arithmetic. A forgery reaches unbonding stake, and
  nothing is withdrawn under a bond.
- **The peer port** reads no HTTP from anybody who has not shown a member's key.

## Wrong guesses

- A comment said that labels are not escaped, so a rollup named `a"} 1 \` should have broken every
  scrape. The library escapes them. `a_rollup_s_name_cannot_break_the_metrics` keeps it so.
- The flood of unended messages twice seemed to be cut off already. It was the attacker's own HTTP/2
  library giving up, over too many small frames.

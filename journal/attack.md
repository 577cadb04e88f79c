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
   let in. This one was only read, and the [second attack](#the-second-attack) found the fix incomplete.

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
proofs were. It now asks for both at once. Other reads of what nobody has waited as long, until [peers were probed](bugs/read-of-what-nobody-has.md).
`a_frozen_peer_does_not_keep_a_wiped_node_from_a_forgery_whose_blob_is_pruned` takes 5.1 s without that.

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

## The second attack

Another stranger to the code ran what the first had only read: signatures, the stand-in, the money and
the peer port. Again nothing minted money, forged a proof or paid twice. But two things listed above as
holding did not: the peer port, and a delivery sent early without its bytes.

### What gave way, the worst first

1. **A removed founder could get back into Raft, and bring others.** A node out of service asks around for
   rosters, and asked every founder for ever. It then let whomever they named speak in consensus, where
   nobody is expected to lie. Those whom it knows to be removed are now neither asked nor admitted.
   `a_founder_that_was_removed_gets_nobody_back_into_consensus`
2. **A removed member could exhaust a node's memory.** It may connect to ask where it stands, and its
   messages, of up to 264 MiB and 1,024 at once, were read before they were refused. It now gets 1 KiB, and
   pays for each question. `a_member_that_was_removed_is_refused_a_long_message_before_it_is_read`
3. **One proof could be checked thousands of times.** An unknown field makes a delivery a new request, and
   each was checked. Beside 500 such copies, at 40 ms a check, another proof waited 11.4 s of simulated time.
   A gateway now takes in four for a lease, and it waits 0.8 s.
   `one_proof_in_many_guises_does_not_keep_the_checkers_from_others`
4. **Forgeries were the cheapest storage.** A prover with one minimum stake held 768 leases of its own tiny
   jobs. The first forgery cost 846,600 and each other 200, and each could be 4 MiB that is kept for good. A
   batch burns 40,000 for as much. A stand-in proof may now be only 16 KiB too long. `an_oversized_proof`
5. **A delivery with the wrong bytes set its time of arrival.** Its prover brought the proof 8 s after expiry,
   kept its bond and was paid. `a_proof_that_was_only_named_before_expiry_is_late`
6. **Free keys still kept out a new prover,** which opens its stream before it announces itself. Stake now
   suffices. `free_keys_cannot_keep_out_a_prover_with_stake_that_has_yet_to_announce_itself`

The second, against two nodes in the attacker's own process. One run each, of a debug build on a busy
machine (load 120):

| | before | after |
|---|--:|--:|
| growth in memory, from ten messages of 200 MiB left unended | 2,003 MiB | 15 MiB |
| short questions answered in 4 s, with 4,000 asked at once | 109,873 | 3,060 |
| a client's read meanwhile, p50 (5 ms without them) | 267 ms | 6 ms |

### Three that were known

**A revoked hot key's streams** now end with the order that revokes it.
`revoking_a_hot_key_ends_its_streams_and_no_others`

**A replayed `Hello`** displaced its prover's stream. An expiry would lock out a prover with a wrong clock.
Naming the coordinator needs an address that the client does not always know. Keeping the oldest streams
would let a replayer hold every place. So a hello has a serial, which is never refused and only decides which
of an account's streams gives way: at worst a wrong clock leaves things as they were.
`replays_of_earlier_hellos_displace_only_each_other`, `a_prover_whose_clock_was_set_back_is_let_in`

**Look-alike names.** Allowing only ASCII would refuse `größe` and still let `kestreI` pass for `kestrel`.
So any script is allowed, and a name is taken if its skeleton under UTS 39 is. The price is that `modem` and
`modern` cannot both exist. `a_name_that_looks_like_a_registered_one_is_taken`

### What was run, and held

- **Signatures.** Nine malformed, mirrored or misdirected ones on a live cluster; a second `account` field;
  an order signed again in another encoding. One proof in twelve encodings at three nodes at once was paid
  once. These are in `crates/coordinator/tests/api/trickery.rs`.
- **The stand-in.** Full effort under another prover's name, on a false end state, before the children or with
  them swapped, was slashed. So was an empty proof, and its evidence could be read.
- **`coppice batch verify`** turned down all of 326 doctored proofs and inputs: seals swapped, doubled, zeroed,
  renamed or grafted from the next batch, flipped bits, subtrees, less work, and transactions added or regrouped.
- **Stake.** Withdrawing all of it between a lapse and a late claim gets no lease.
  `a_late_claim_needs_the_stake_that_was_withdrawn_meanwhile`
- **The fees.** An account too poor for one fee gave 18 of the 100 orders that it tried, and then no more.
  Transfers to oneself pay, and amounts near 2^64 are refused. Only lapses are still free: a prover alone with
  its own batch left 236 records in ten minutes.

### Shown, and left

A prover that fills its account's room for uploads with different requests at each node can have each hold
its valid proof, and no majority vouch for it. With that room made small, it was paid after 150 s for a
lease of 24 s, and another lease's slash had waited as long. The cure is to ask whether a majority holds
*this lease's* proof, where readings then carried one time for all leases. [That was done later](bugs/slashes-put-off.md).

### Wrong guesses

- Limiting a lease's deliveries at every node, and not only at its gateway, made that very attack cheap.
  `guises_that_fill_the_gateways_do_not_keep_a_proof_from_a_majority`
- Ceasing to wait for a delivery that has kept another out stopped it for one lease, and would not for two.
- The test of many guises had its bound raised from 25 checks to 50 before it was committed, when its fix was
  narrowed. The fix as it stands meets 25, in 32 runs of 32, so that bound is back.

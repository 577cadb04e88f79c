# The market forgets settled work, and history answers for it

**The problem.** Two requirements pull apart. Every request is safe to send twice and gets its
first answer. And memory, snapshots and restart time depend on open work, never on history. At 51
jobs a second the market ends 4.4 million leases a day, so it cannot remember their answers.

**The options.**

| option | memory | a repeat after a long outage |
|---|---|---|
| Remember every answer | grows for ever | right |
| Remember the last N for each account | N times the accounts | a wrong "too old" error |
| Forget, and look the answer up on disk | open work only | right |

**The choice** is the third. It works because every id says by itself whether it has been used:
nonces, sequence numbers and a job's attempts all count up from 0. So the market can tell "settled"
(`Refusal::Forgotten`) from "never existed" with no memory of either. The gateway then reads one
record from history and calls its `answer`, which lives in `settled.rs` beside the rules. The log
never depends on what history holds, so a replica with a gap in its history still applies alike.

Exactly-once follows from the same shape. Paying or slashing a lease removes it, in the same
command, so there is no flag to forget to set.

**Smaller choices.**

- *A rollup's name is its id.* A numeric id would save 28 bytes a key and cost a second concept in
  every API call, log line and statement.
- *The manifest (17 kB for 256 leaves) goes into the log*, though the transactions do not. A
  coordinator that missed a batch's bytes can then still vet its proofs.
- *A bond is a lock, not a ledger entry.* Moving it to a pot of its own and back would make three
  entries for each job instead of one, and tell an auditor nothing more.
- *It takes a majority to call a proof late.* The design voids a slash if a majority received the
  proof in time. A gateway goes ahead with the first majority of verdicts, so one slow or lying
  signer among them could have hidden that. Asking for a majority of "late" instead is never harsher.
- *The fee escrows half as much again as the rewards.* It pays a premium to the provers that race
  (`economics.md` says how that changed), and what is not earned is refunded.

**What went wrong.** The first transcript test of a forgery found the job offered straight back to
its forger: the slash freed its slot, and it was as idle as anyone. A job now remembers who failed
it, and goes back to them only if nobody else is free.

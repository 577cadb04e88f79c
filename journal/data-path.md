# Holders, direct uploads and level-triggered repair

## The problem

Every coordinator took in, stored and mostly checked every byte. At 250 kB a network did 440 to 730 jobs a second on 32 cores,
and wrote 6 to 7.5 bytes for each byte won. More machines added nothing. A gateway gathered verdicts outside the log, and four
mechanisms existed only to absorb the copies that clients sent when that was slow.

## Decisions

| question | chosen | the other option, and why not |
|---|---|---|
| Who acts when a proof has too few votes? | Its *holder* asks the others to take a copy | The others fetch when they see a receipt. Then a liar's receipt causes work, and a leader that hides a receipt stops the fetch |
| How does a coordinator prune a worker and find its losses? | Every 2 s it sends the digests that it needs. The worker drops the rest, and says which it has | `Drop` and `List` messages. A lost or reordered one needs a protocol of its own, and so does a restart of either end |
| Do workers talk to each other? | No. Repair and one-copy uploads go through the coordinators | That needs a second class of trusted connection at a hostile port, for traffic that is rare |
| Where is the list of workers? | Outside the log. Each coordinator asks the others twice a second | In the log. It is only advice, and a worker that flaps would write to every disk |
| Where are a root and a forgery? | Copied to the coordinator's own disk before it votes | On its worker. They cannot be made again, and the archive would have to track remote disks. A root is 1 job in 511 |
| How is the stand-in's final proof made once inner proofs are gone? | A long proof's first 348 bytes are in its votes. A short proof goes to every coordinator, as before | In every vote. At 12,000 jobs a second that is 12 MB/s more in the log |
| When does a prover send a fourth copy? | When a holder fails, or takes 0.5 s longer than another to receive the bytes | After a fixed time with no answer. Under a backlog of checks that adds two thirds to the load |
| When does a holder ask for more votes? | 0.5 s, plus twice the time of its own check, after its own vote is in the log. Or 2 s after the bytes came, if too few have given a receipt | A wait from the backlogs in the readings, which needs one more replicated number |

None of the other options was built. They were rejected by argument.

## Wrong guesses

- **That a gateway should always be one of the holders.** It saves a copy. But one busy gateway then checks every proof, and
  `five_keep_up_with_more_proofs_than_any_one_could_check` took 995 ms against 320. Members now take turns, except for short
  proofs with cheap checks.
- **That a holder which cannot store a proof should forget it.** Its client then got an error although the other holders
  were voting. A holding now outlives its bytes, so a coordinator with a full disk is still a gateway.
- **That a holder may wait for its own receipt to be logged before it asks others.** The model of a censoring leader showed that
  this lets the leader have an honest prover slashed.

## What it costs

A frozen holder delays a proof by 0.5 s until it is noticed. With five copies it delayed nothing. A blob has no spare copy, so a
coordinator whose worker is lost counts as failed until it has fetched its share again.

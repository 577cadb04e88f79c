# Two alerts stay silent, and the explorer miscounts

**These are open.** An independent model, testing the explorer, metrics and alerts against the ledger, found them. No fix has been tried.

| how it shows | cause, by reading | case |
|---|---|---|
| A daemon is slashed while it is down, and `CoppiceProverLosing` never fires | The alert goes by the growth of the daemon's own counter | `losing_alert` |
| No prover can take the only job, and `CoppiceNoProvers` never fires | Its gauge counts the provers of every proof system together | `other_fleet_hides` |
| A page past a rollup's last batch says that 18 of its 3 batches were paid for, and the orphan of a rewind by 55 batches is shown as an ordinary one | Not traced | `explorer_far_rewind` |

# Two alerts stay silent, and the explorer miscounts

**These are open.** An independent model, testing the explorer, metrics and alerts against the ledger, found them. No fix has been tried.

| how it shows | cause, by reading | case |
|---|---|---|
| A daemon is slashed while it is down, and `CoppiceProverLosing` never fires | The alert goes by the growth of the daemon's own counter | `losing_alert` |

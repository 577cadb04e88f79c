# `status --wait` fails after a restore that lost a move

**Who found it.** An independent model, testing the runbook.

**How it shows.** Every node was whole, but the mover's old place was listed as unreachable, and the command timed out.

**Cause.** The restored log publishes the old place again, and the command waits for every URL that it knows.

**Open.** We did not count members by key: the command would then also pass a member that answers at the operator's URL, and not where clients are sent.
The runbook says to make the move again.

**Test.** None.

**Since 0.4.0** the command names `coordinator replace`, and the one procedure for a restore ends with making lost changes again.

# Inputs that nobody took filled a coordinator's memory

**Found by** an independent model, testing bad and extreme input.

**How it showed.** A prover opened work streams, called `WatchInputs` or `Warm` for each, and hung up on that call. Each batch of 1,024 leaves then left 107 MiB on each coordinator, for as long as the streams stayed open: 2.7 GiB in a minute.

**Cause.** A line's queue of pushes had a bound in jobs, and no owner who paid for it. Each job had its own copy of the notice, which for a span has 63 tasks. `Warm` made the queue too, and never read it.
A line's unread letters had the same fault: up to 16,448 of them, at nobody's charge.

| option | verdict |
|---|---|
| Drop stale pushes on a timer | Not built. It is a new chore that looks at every line, and leaves the letters |
| Drop the queue with its last reader | Not built. A worker reads one push for each call, so its queue has no reader in between |
| **Count all that waits against the stream's connection** | Chosen. The port already closes whoever holds most, once its class holds too much |

**Fix.** `replica/line.rs` is the only way to put anything on a line, and takes a hold for it. The jobs of a row share one notice. `Warm` only checks that the line is open.

**Cost.** Two uncontended locks for each letter. It was not timed.

**Tests.** `simulated/unread_work.rs`.

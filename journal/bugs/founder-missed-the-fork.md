# The case `lost_change` failed when one founder had not joined the fork

**How it showed.** In six of twelve runs a founder served after the newcomer had reached it.

**Cause.** The case let the newcomer in after one payment, and took it that all three restored founders were serving by then.
But a founder that is shown to be on a backup listens for longer at its boot gate. That founder never joined the fork. It caught up from the newcomer,
and the two served the true history, as promise 79 allows.

**Fix.** The case waits until all three founders serve, and then demands what it did before. `lost_change early` keeps the old timing, and demands that no founder serves the fork.

**Cost.** None.

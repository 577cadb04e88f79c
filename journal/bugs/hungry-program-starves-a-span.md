# One rollup's program runs out of memory, and a daemon is slashed for another's span

**Found by** an independent model, testing backends and programs with spans.

**How it showed.** A daemon of four slots had one long leaf and a short span, and was offered a leaf whose program allocates without end. The span's merge of 0.2 s got no turn until the long leaf had ended, with three slots idle, and the span's bond was slashed. That also happened with the shipped time to make good.

**Cause.** An execution that is answered `failed` counts against the device. `prover/device/health.rs` asks for a restart, which waits until the backend is idle, and no turn is given meanwhile. Each job of a span needs a new turn.

**Fix.** An execution has no bond, and holds up no proof. If it fails beside other jobs, it asks for no restart and lowers no slots. While it waits to be tried alone, proofs pass it, and they may start beside that try.

**The same kind.** A short job that failed once beside a long one also waited for that to end. It is now [pressed](self-test-outlasts-the-lease.md) at its last start, and runs beside it.
If another machine has proved it, and it has failed on this process, the process is replaced at once. That fails the long job's try, which has the time for another. No operator's bad job can do that.

**Rejected.** To give every job turns while a restart waits. A worn process would fail each of them first.

**What remains.** A process that fails a short job every time, and goes on with a long one, is not replaced while the short one is still held, since nothing shows that it is sound.

**Tests.** `device/tests/bonds_first.rs`. The script was `hungry_program_starves_a_span`.

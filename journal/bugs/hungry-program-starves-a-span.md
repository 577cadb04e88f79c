# One rollup's program runs out of memory, and a daemon is slashed for another's span

**Found by** an independent model, testing backends and programs with spans. **It is open.**

**How it showed.** A daemon of four slots had one long leaf and a short span, and was offered a leaf whose program allocates without end. The span's merge of 0.2 s got no turn until the long leaf had ended, with three slots idle, and the span's bond was slashed. That also happened with the shipped time to make good.

**Cause,** from reading. An execution that is answered `failed` counts against the device. `prover/device/health.rs` asks for a restart, which waits until the backend is idle, and no turn is given meanwhile. Each job of a span needs a new turn.

**A fix to try.** An unclaimed execution must never hold up a bonded job. Give turns while a remedy waits, and put claimed jobs first.

**Test.** The case `hungry_program_starves_a_span`, of the group `open`.

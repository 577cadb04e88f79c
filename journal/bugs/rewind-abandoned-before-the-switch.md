# A rewind that was abandoned before the upgrade was not guarded after it

**Found by** an independent model, testing upgrades.

**How it showed.** A rollup's last act under 0.2 was to abandon a batch that rewound. After the switch, a client of 0.1.0 named no start, and its batch was proved on the fork that the operator had left.
Later clients look that up in history. So they cannot submit that rollup's first batch while the abandon is in a history store that is out.

**Cause.** The state of 0.2 does not say what an abandon has undone, so the migration set `undone` to unknown. The market took that for no doubt.

| option | verdict |
|---|---|
| Refuse whenever it is unknown | Not built. It would stop old batchers that never rewound |
| Have the migration read history | Not built. It must be a pure function of the state, and a store may be out at the switch |
| Log a majority's finding after the switch | Not built. It takes a new command, and does not help if the store has been out since before the switch |
| **Read the rollup's last events when such a batch comes** | Chosen. A rewind's state is checked in the same two places |

**Fix.** The migration settles each rollup that is in its first epoch, or has a batch of its present epoch in the market (`market/rollup/inherited.rs`). For any other, the gateway reads back to the last admission, and so does each coordinator before its verdict (`replica/start.rs`).
A quote does the same. The SDK now reads the batch before first, so a rollup that has had a batch since its abandon needs no old history.

**Cost.** One read of history or a few, until such a rollup's first batch after the switch.

**Left.** If the rollup has been idle for so long that its last event is in a store that is out, a batch that names no start gets `unavailable`. That now holds for a client of 0.1.0 too. Nothing in reach says which fork is meant, so the other answer would be a guess. A batch that names its start is admitted.

**Test.** `cargo xtask upgrade inherited`.

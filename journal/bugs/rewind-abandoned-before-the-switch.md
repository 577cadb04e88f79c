# A rewind that was abandoned before the upgrade is not guarded after it (open)

**Found by** an independent model, testing upgrades.

**How it showed.** A rollup's last act under 0.2 was to abandon a batch that rewound. After the switch, a client of 0.1.0 named no start, and its batch was proved on the fork that the operator had left.
Later clients look that up in history. So they cannot submit that rollup's first batch while the abandon is in a history store that is out.

**Cause.** The state of 0.2 does not say what an abandon has undone, so the migration sets `undone` to unknown. The market takes that for no doubt.

**Options,** of which none has been tried. To refuse whenever it is unknown would stop old batchers that never rewound. A gateway could look into history, as it does for a rewind's state.

**Test.** None.

# A node stopped for good when its directory's note was cut short

**How it showed.** With `data/owner` cut inside its first two lines, the node exited at every start, and spoke of "an unnumbered layout".

**Cause.** A damaged note was written again only if its whole text or its checksum had survived.

**Fix.** So is one that is the start of the node's own note. A cut at the end of the first line, or inside the layout's number,
still stops the node: that is exactly what an older layout wrote, whose directory must be left untouched.

**Cost.** None.

**Test.** `a_damaged_note_is_written_again_by_its_owner_and_by_nobody_else`

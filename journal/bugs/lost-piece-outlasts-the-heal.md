# Repair waited 30 s for a lost piece, after its path had healed

**How it showed.** In the simulation's seed 170000018, a node's path dropped long packets. It still lacked four final proofs 30 s after the heal, and logged nothing meanwhile.

**The cause, as read and not traced.** A download that does not come whole goes on in pieces. The least piece had 2 kB, which such a path drops too, and was awaited for 30 s.

**The fix.** The least piece has 1 kB, and is awaited for 15 s. So repair needs the same 4 kB a second as before, and its pieces fit one packet. The seed is among those of every check.

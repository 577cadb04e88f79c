# A wiped node with a history store fell back to 0.1.1, which exited

**Found by** an independent model, testing upgrades beside the history store.

**How it showed.** On a network that 0.1.0 founded, a node with `[history_store]` lost its disk. It was sent entries under the first rules, executed 0.1.1, and that
exited at the unknown key. By reading, a backend that an amendment had added did the same, in the file, a flag or a variable.

**Fix.** Release 0.2.1 writes a config without those into the data directory, and gives 0.1.1 that. Release 0.1.1 passes its own arguments on, so the true ones wait in
a variable, and 0.2.1 starts again with them. The code is only in that release: 0.3.0 has no setting that 0.2.1 lacks.

A release 0.1.2 that ignores unknown settings would have been three lines. But it renames a program that operators have installed, and that their scripts wait for.

**Test.** The case `from-first` of `cargo xtask upgrade --every-release` gives two nodes a store and such a backend, and then restores one of them from the time of 0.1.

# A fleet that is full of two proof systems' work keeps the least price

**Found by** an independent model, testing the core. **It is open.**

**How it showed.** Eight slots ran both stand-ins, as a stock daemon does. All were busy for 30 postings, with 2,900 jobs waiting, and the price stayed at 1,000. The same load in one system gave 1,225, and rising.

**Cause,** from reading. `market/price.rs` counts each shared slot in full as the capacity of each system, and only that system's work as its load.

**A fix to try.** Count the work of all systems that share the machines.

**Test.** The case `two_systems_hide_the_load`, of the group `open`.

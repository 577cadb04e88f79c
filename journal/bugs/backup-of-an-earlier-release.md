# A backup from before the upgrade still forked the network

**Who found it.** It was left open by [the fix for one restored founder](restored-founder-forks.md), which an independent model had found, testing the boot gate.

**How it showed.** A sole founder's files from 0.1.0 or 0.2.0 were restored under the program of 0.3.0. After 3 s of silence it executed the earlier release, which served.

**Cause.** The new program listened for a later era on the earlier release's behalf, but did not wait for its own assurance.

**Fix.** It executes no earlier release while its boot gate awaits [an assurance](../../docs/recovery.md#assurances). A watermark is one, so an upgrade in place needs no person.

**Wrong guess.** We had left it so that a copied directory of a small 0.2.0 network would start by itself. That copy is just what a restored founder is, and a stop is better than a fork.

**Cost.** A network of one or two needs `coppice coordinator resume` at its first start under the new program, if it has no watermark: after a reboot or a move, or in a container that keeps none.

**What no fix reaches.** A restore that brings back the old program too, and starts it, runs none of our code. Nor has a backup from before 0.3.0 a seal that could show it [as a copy](absent-member-and-restores.md).
And if 0.2.0 has grown to seven around three founders, those three restored together look like a network that never grew.

**Test.** The last step of the case `lone` of `cargo xtask upgrade`.
The case `restored_old_program` shows what no fix reaches, and is expected to be broken.

# A network that was restored from before its latest sheet served, if its Ethereum nodes lagged

**Found by** an independent model, testing the bridge's money.

**How it showed.** An account cashed out, and was paid. All machines then rebooted on disks from before that sheet, with an Ethereum node that was a minute behind. They acknowledged a transfer of the money that had been paid out.

**The cause.** Any block under ten minutes old vouched for a disk, though it could be from before the sheet.

**The fix.** Only a block from after the node's start vouches. That has every sheet which was posted before the restore. A node that has been contradicted likewise needs a block from after that.
The start is dated by the monotonic clock, so a wall clock that is set after the boot does no harm.

**What it cost.** After a reboot a node waits for Ethereum's next block, up to 12 s. It waits longer by as much as its clock is ahead.

**What is left.** The comparison trusts the node's clock. One that is behind by more than its Ethereum node, or a trial chain that runs ahead of the clock, still lets an earlier block pass.

Test: `five_whose_ethereum_nodes_lag_by_a_moment_acknowledge_nothing`.

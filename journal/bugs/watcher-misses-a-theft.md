# The watcher raised no alarm if the thieves switched their nodes off, or Ethereum did not finalize

**Found by** two independent models, testing the bridge's money and Ethereum's providers.

**How it showed.** Two of three members stopped their nodes, and posted a sheet that added up and gave them everything. The third had another sheet under that number, and the watcher said only that nobody vouched.
And behind a node that keeps 128 states, with the finalized block 160 behind, the watcher failed at every look while a sheet that minted money matured.

**The causes.** A member denied a sheet only after a read barrier, which needs the thieves' votes. The watcher read the finalized state for a cache, and failed without it.

**The fix.** A member's status lists the sheets that it has committed, and the watcher [holds them against the chain](../majority-at-once.md#when-a-member-denies-a-sheet). A sheet that no running member has raises `CoppiceUnseenSheet`.
The watcher reads only the latest block, and a member's word raises the alarm even if the node has no logs.

**What it cost.** Two fields of a node's status, and an alert. A watcher of 0.4.0 hears the new denial, but has neither the new alert nor the rest.

Tests: `a_member_denies_a_sheet_in_place_of_its_own_though_its_signers_are_off`, `thieves_who_switch_their_nodes_off_raise_the_alarm_all_the_same`, `an_alarm_needs_no_finalized_block_and_a_member_s_denial_no_logs`.

# The bridge's pure part waits on a branch

The market's side of the bridge is written and tested, but no coordinator reads a chain yet, and the audit does not know deposits. Half of a bridge must not ship, so it is not in this tree.

Its commits are `5d7d60d8..9e5766a6`, on the branch `bridge`. They are also ancestors of main, by a merge that took none of their changes. So do not merge them again: cherry-pick that range.
`git show 9e5766a6:journal/bridge.md` has the decisions, and what is left to wire up.

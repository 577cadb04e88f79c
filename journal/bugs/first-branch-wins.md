# Removed keys captured restored nodes by calling first

**How we knew.** Found by reading, and then played. Three founders became seven, the four newcomers were replaced by two others, and the founders were restored.
The four were never in the restored anchor, but they are a majority of the era after it. They had two ways in:

- They showed the true first change and a second that they had made up. The founders then refused the true chain, since it did not continue the trusted one.
- They made up nothing, and ran the era of seven as a network of their own. They confirmed that era, and their leader let the founders through their gates before a true member had called.

**A wrong guess.** We meant to take only the first link of a stranger's chain. The second way uses only that link. And a node that has missed two changes
must ask the members of the first for the second, so the same keys would show the same chain as an answer.

**The missing principle.** Whatever lies beyond the saved anchor is provisional (`coordinator/membership/branches.rs`).

| option | verdict |
|---|---|
| Take only changes that a majority of the saved anchor endorsed | Not built. A member that was away while the others were replaced one by one would never rejoin |
| Prefer the longer chain | Not built. Removed keys can make a chain as long as they like |
| Stop at any two chains that differ | Not built. Removed keys could then stop a node that has every reason to know better |
| **Judge each chain against the saved anchor, and rank rivals by their endorsements** | Chosen. Removed keys cannot sign for the node, or for a majority of its anchor. Every member that is up endorses a change, so the true branch nearly always has such a word |
| **Listen for 3 s after the known members were asked, even if a leader is at hand** | Chosen too. A rank is no use once a forged log has been applied. The same wait keeps a made-up removal from ending the process |

Only the eras that the rival lacks count for a branch. A proposal names no era before it, so removed keys can copy a true later change into their own branch.

A model that did not write the fix found a hole in it. A skipped serial reads as a rollback, which voids the rival's earlier eras. So a made-up branch with
a high serial took away the true branch's rank. A skip now counts only in a branch that has a rank of its own.

**Cost.** A member that starts after it has missed a change rejoins about 3 s later. A newcomer does not wait.

**What has no fix.** If no true member calls in that time, the node gets the same bytes as it would if the era of seven were the present one, and it must then follow that era.
If the node and most of its anchor were away for every later change, the two branches are mirror images. The node waits while both are shown, and its operator can give it the present anchor.

**Tests.** `restored_founders_give_up_a_made_up_second_change_for_the_one_that_they_signed`, `a_removed_majority_of_a_later_era_cannot_lead_restored_founders_by_calling_first`,
`a_founder_that_cannot_rank_two_branches_follows_neither`

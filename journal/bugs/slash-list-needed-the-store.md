# An honest prover's status needed the history store

**How we knew.** An independent model, testing upgrades, took an upgraded network's history store away. `prover status` of a new prover failed, as it had not on 0.2.0.

**Cause.** Earlier releases left some slashes out of their index. Any list of slashes first searched every forger's old entries for those.

**Fix.** A list for one account searches only that account, and nothing if it has never forged. Such a list takes no lock, so it does not wait behind another's search.
The list of everybody's slashes searches every forger's history, once in the life of a process. A test then showed that even its newest page failed while the store was out.
So if that search fails, a full page is searched from its oldest slash alone. A page that is not full reaches back to the start, and needs the store in any release.

**Cost.** An address in memory for each forger.

**Test.** `crates/coordinator/tests/simulated/slash_lists.rs`. Its first form passed without the fix: only a network with an era that names the new rules searches at all.

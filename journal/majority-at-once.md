# What the members say of Ethereum counts only if a majority says it at once

**The problem.** In release 0.4.0 a member's last sighting counted until its next. [Two members that were misled at different times](bugs/misled-in-turn.md) then made a majority, and the network ended.
The promise is that fewer than half fail *at once*. The simulation knew this, and so kept the same liars for a whole run.

Only the chosen option was built. The others were argued.

| option | what it leaves |
|---|---|
| A member logs an empty sighting when a read fails, and at each start | A member that is killed, paused or cut off while it is misled logs nothing |
| A sighting lapses after a time, and is repeated until then | The next member may be misled within that time. A short time stops all deposits behind a slow Ethereum node, and any time is longer than one poll |
| The market opens a round of confirmation once a majority seems to agree | A round needs a timeout, or a false member that falls silent holds it open. One that closes at the first majority starves slow members |
| The market keeps each member's recent sightings, and looks for a common moment | Up to 16 × 256 inflows a member, in a page that is hashed at each change |
| **The market keeps since when a member has said each thing, and the member says until when** | Chosen. It needs no clock, and no message that takes a word back |

**How it works.** A *moment* is the count of sightings in the log. A claim counts from the moment at which it was first logged, which is after its first read. It counts until the moment that the member saw before its
latest read of the same. So both ends err inwards, whatever delays the log adds. The market acts once a majority's periods share a moment. [The time of day](../crates/market/src/clock/wall.rs) steps by the same rule.

- **Each part has its own beginning:** every inflow, and the sheet with the freeze. With one for the whole sighting, a steady flow of deposits would begin it anew at every block.
- **The block's time is never repeated,** so the least of a run counts. Two members that named the far future in turn would otherwise date a sheet that the contract refuses for good.
- **A member repeats only while the market would act on its word.** Otherwise nothing is logged, and a poll is one request, as before.
- **A start, a failed read, a sighting that misses the log, and a gap begin a new run.** A gap is over 3 s between two reads, and over twice the last one. So a node that is always slow still counts.
- **A repeat is read afresh.** The reader remembers a state by its block's hash, and a false node can show a false state under a true hash. It would have repeated that lie for as long as Ethereum finalized nothing.
- **No member may speak for a moment that is still to come.** A key that was stolen for a minute could otherwise agree with any later lie.
- **The upgrade keeps the sightings of 0.4.0, for no moment.** Their serials and times go on.

**What it costs.** A deposit, a freeze and each step of a sheet take one more poll, about a second. A backlog of deposits is credited at 256 for two polls, and not for one. While the market waits for a majority, a member logs a sighting a second, and makes about a dozen requests for each.

**What is left.** A member reads once a second. One that is misled, mended and misled again with the same lie between two reads, under 3 s apart, looks misled throughout.

## When a member denies a sheet

A false sheet that adds up shows only in that an honest member does not have it. In 0.4.0 a member denied a sheet after a read barrier, [which the thieves could withhold](bugs/watcher-misses-a-theft.md). And once it had denied one, [it denied any other that it lacked](bugs/watcher-denies-a-true-sheet.md).

| the honest member has | the watcher says | since |
|---|---|---|
| another sheet under the number of any that is posted | false | both are committed. The member's status lists its sheets, and the watcher holds them against the chain. So it needs neither a majority nor the member's Ethereum node |
| none, just after a barrier | false | a sheet is signed only after its commit. The barrier is made again for every finding |
| none, and no member that answers has it | unseen | a majority has signed it, so a minority's faults leave a signer that vouches |
| none, and others vouch | not vouched | see below |

**The last row cannot be improved.** Thieves can post before the honest member has cut a sheet, shut it out of the log, and vouch. The watcher then hears exactly what it hears when an honest majority has lost touch with one member.
No rule can tell the guardian to freeze in the one case and not in the other. So `CoppiceSheetNotVouched` pages in both, and asks for the member's word within the dispute period.

- **A denial names the number too.** A false Ethereum node that showed a true sheet's hash under another number made its member deny that hash.
- **A member that knows that it has missed a change of members does not stand by its pending sheet.** The change may be a rollback, which gave that sheet up. One that has missed a rollback and does not know it still denies, as it must: thieves could say the same.
- **The watcher reads no finalized block.** It needed one only to know where to go back to after a reorg. It now keeps its last two sheets, and starts from the deployment if a reorg takes both.
- **The watcher compares those whom it asks with the contract's committee.** That catches URLs which lead to too few. It does not stop thieves, who can name themselves the committee, as they can replace the honest members.

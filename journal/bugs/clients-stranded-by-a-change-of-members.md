# A change of members stranded clients, and honest daemons were slashed

**Found by** an independent model, checking a record of clients' requests.

**How it showed.** With 20 ms between nodes, replacing a sole coordinator stranded every client. So did a founder's crash just after growing to three, and a sole member's move.
`batch submit --wait` and `stake withdraw --wait` lost the network even with no delay.

**Cause.** Nothing made a client learn the new places before the old ones could be gone. An open stream said nothing of a change, and the client looked every 30 to 60 s.
It ignored a change under way, and a sole leaver is never sent the entry that completes one. Commands followed the members only if they asked to.

**Fix.**
- A stream ends when a change is agreed or completed. That makes a client of any release look. A following client with no stream looks every two seconds.
- A change with new places stays in learning for three seconds.
- A client keeps the agreed change. If the known members are silent or handing over, it asks the new places for proof of the new era. No other call goes to them before that.
- A removed node shows the chain that its successors proved to it.
- Every command's client follows the members after its first second, unless the command opts out.

**Cost.** Up to three seconds for each such change. Every stream reconnects up to twice in any change. One local read every two seconds from each following client with no stream.

**Left.** A client that is cut off from the agreement until all the old places are gone needs a new URL.
A client of an earlier release ignores a change under way, so it needs an old member for up to two seconds of the new era.

**Rejected.** Putting newcomers into the client's round at once. They would count towards its majorities of refusals, though they may never come.

**Test.** `crates/cli/tests/binary/changes.rs`. No test isolates what a removed node shows.

# A key that went back to its first machine voted on its old disk, and payments were lost

**How it showed.** A node was stopped, and its key ran on a spare machine, or with another `watermark_dir`. It was then started
on its first machine, or from a backup taken at that stop. It logged `the disk is as the last process left it`, and made a
majority with nodes that had lagged. Acknowledged payments were gone.

**Cause.** A watermark shows that a disk is as *this machine* left it. Nothing on that machine can show that the key has run elsewhere.

**Fix.** The others remember: the crash vector of Michael et al., 2017, in `gate/incarnation.rs` and `gate/witness.rs`. A start
with no watermark takes a higher *incarnation*, and a majority of the other voters sync it first. A start with one asks
witnesses that make a majority with it, and goes through the whole gate if one knows of a later incarnation.

| case | what covers it |
|---|---|
| a witness is wiped or restored | it is none until it has merged the others' tables. The watermark also covers its table |
| it is wiped in the middle of an announcement | each must answer twice, without restarting in between |
| a witness has gone back itself | it does not count if any answer shows a later run of it |
| the voters change | the leader and each follower exchange tables around every membership entry, and before a snapshot |
| the first process was only paused or cut off | requests carry both ends' incarnations. It is refused, and stops |
| a peer lies | [a member signs its own incarnation](false-incarnation.md) |
| two keys leave together | [neither counts the other](two-keys-go-back.md) |

A start with a watermark does not run the whole gate while it waits for witnesses. It need not: whoever is no witness yet
passes its own gate with this node's answers, and then is one.

*A wrong step:* at first only the tables of voters that this node itself knew were believed. A seeded run then kept a wiped node
behind its gate, since it needed the word of a voter that it knew only from the others' rosters. Those now count.

**What is left.** A paused process that returns is refused only by those who have heard of the later run.

**Cost.** A start with no watermark takes two more round trips and a sync, and must itself reach a majority of the others,
where the leader alone would do. A restart takes one round of probes, which is a second if a member is silent. A membership
entry takes two more round trips. There is a new request, a few more bytes on the others, and a table in the log's files.

**Test.** `a_key_that_goes_back_to_its_first_machine_catches_up_before_it_votes` and the rest of `tests/cluster/moves.rs`. The model
finds the loss in `without_incarnations_a_key_that_goes_back_loses_a_committed_entry`.

# A client's URLs and its note say which network it believes

**The problem.** On real processes of 0.3.0, a new wallet paid on restored founders, though it had every present member's URL and address: it took members that refused the connection for down.
And after every coordinator was restored from one moment, a wallet that knew the network paid on, and one batch number was final twice. Its notes had eras, and nothing of history.
No node can tell a restore of all from a power cut to all. The user's URLs and the client's memory are outside the restored machines.

## The fence

| option | result |
|---|---|
| Check it in the survey of members, as the first trial did | Covers polls only. A plain read, a stream and a daemon make no survey |
| Send the addresses in a header, for the coordinator to check | Costs no round trip, but a backup runs its old program, which ignores the header |
| **Check it in the channel, for each era that an answer names** | Covers every call. A cold client that makes no survey asks for the chain once: one more round trip |

A change that is only agreed does not count. A backup from that moment knows the newcomers' addresses, and still serves without them.
The cost is that a list of newcomers alone is refused until their era begins.

The refusal waits out the call's patience, since the present members may only be restarting. At first its reason was hidden by the last failure, which was always "connection refused" from a present member. So the transport keeps its latest objection for the message.

## The note

| option | result |
|---|---|
| A position alone | The fork soon passes it |
| A read of the digest at a position, asked once at the start | A running client never asks again, and a majority must agree on one position, which on a busy network takes two more round trips after each write |
| One coordinator's head, from a header | Free. But one liar could make a client refuse the sound network for good |
| **The heads of all who voted, of which the network must have one** | Free. One of them is honest, and covers the answer. A liar can only weaken the note, by naming an early head |

The coordinator does the comparing, so each call is judged, also after a silent reconnection. It keeps 16,384 heads in memory, and reads one page for any other.

- *A coordinator that cannot tell serves.* Otherwise an outage of the history store would lock out every client with an old note. It says so, and the client keeps that note beside its newest until somebody has looked it up.
- *A stream's header is too early.* `WatchFinality` sends it when it opens, so the note would have missed the one fact that matters most. The last message carries a head.
- *A delivery demands no history.* A coordinator that is cut off lags, and has to take the proof to vouch for its time.
- *One file for the note was a wrong guess.* A daemon that saw nothing after the backup goes on with the fork, and would overwrite the wallet's evidence. Each set is a file, and a process removes only those that it has had checked.
- *No sync.* The set is the file's name, so an update is one creation and one removal, which a journalling file system keeps in order. A sync would be in the way of every write.

A daemon's note is as old as its last question to a majority. So a daemon may not notice a restore that loses only its own latest rewards.

## The rules in full

As of release 0.4.0. [The API](../docs/api.md#whom-a-client-believes) has the outline.

Those who were once a majority, such as a sole founder or the holders of removed keys, can say that they are still the
members, or sign for successors of their own. So the SDK asks all of your URLs, and all members that they name, for their
chain of eras. A later chain wins over any number of earlier ones. If two chains part, an answer needs half the members of
each, and otherwise there is none: leave out the URLs of former members. The command line and the daemon note each era, the founders' too, in
`anchors/` under `$COPPICE_HOME` or `~/.coppice`, and never go back on it; `Builder::anchors` does that in the SDK. Given the network's id, they also dial
the members in their latest note. Without it, only [the daemon](../docs/guides/prover.md) does, to save its leases.
A URL that names no address, and that was never a member's published one, votes as whichever member it says it is.

**Your URLs are a fence.** The SDK takes no answer, not even to a read or on a daemon's stream, from a coordinator in whose chain half or more of
the addresses in your URLs were never members. So machines that were restored from before those joined cannot deceive it, whatever program they run.
The call ends as `unreachable`, with exit status 5, and names those addresses. Former members count as members, so an old list goes on working, and a newcomer
counts once its era has begun. Give every present member, with its address, and renew the list after a change.

A coordinator that is restored with release 0.1 names no era, so the SDK ignores such answers once it has confirmed an upgrade.

This costs no call. The command line, the daemon and `Builder::anchors` note each set in `anchors/`, as the name of an empty file, so any number of processes can share that folder.
A note covers the last answer that a majority gave on that machine. It is not synced, so a power cut there can leave an earlier one. Release 0.3.0 names no head.

`coppice status` exits with 1 and the code `split` if for three seconds two coordinators lead, or one serves without a change of members that another has.

A name may have several addresses. Clients, coordinators and workers try the next one after 250 ms, and keep the first that answers.

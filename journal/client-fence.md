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

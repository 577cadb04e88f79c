# Formats that never change again

**The problem.** Release 0.1.0 used the market's live types for things that must outlast them. Five ordinary changes would each have harmed a running network.

| change | harm | now |
|---|---|---|
| A new rule | The id hashed `Rules` and `Params`, so it changed, and voided every signature | `GenesisV1` has its own keys and defaults |
| A higher `VERSION` | The founders' era took the program's constant, so every anchor and note was refused | That era always names version 5 |
| A new format of the log's records | Evidence was decoded as a record, so an audit condemned old slashes | `Accusation` has its own decoder |
| A new field in a lease's record | History encoded the live types, so old pages no longer decoded | `stored.rs`, whose conversions stop compiling |
| A new field in a request | Unknown fields are stored, so an old envelope could gain a meaning, or fail to decode | `SignedRequest::open_stored` drops fields that 0.1.0 did not know |

## How a new network starts at version 6

Released clients parse the genesis strictly, hash it for the id, and rebuild the founders' era with version 5.

| option | 0.1.0's clients on a new network |
|---|---|
| A second format, with its own id and a founders' era of version 6 | are all refused |
| Hide the version in a value that they hash, such as the name or a balance | work, but show users something that the founders never wrote |
| **`version = 2` in the file, with the id, served text and founders' era of format 1** | work |

The cost is that the id does not cover the format. `coordinator init --join` takes it from one coordinator's answer. A node with the wrong format would apply the log
under other rules than its peers, and the comparison of digests is what keeps it from answering. Also, a proposal alone no longer says which rules are in force: `GenesisFile::rules_version` does.

**A wrong guess.** At first every new proposal named the program's own version. Then a new command line would have upgraded an old network by adding a member. A proposal keeps the version of the last one.

## Old envelopes

To refuse unknown fields would protect only new envelopes, and would break protobuf's promise to later clients. A second set of generated types needs a second set of conversions.
A list of field numbers takes a dozen lines. The fields that it lacks are dropped, and the one decoder reads the rest.

## The two checks

A round trip of old bytes does not notice two fields of one type that have swapped places. A list of shapes does not notice a new default, a new hash, or a new encoding in a dependency. So there are [both](../testing/golden/README.md).
The samples were recorded from that release's simulation, so no sample is written by the code under test. The simulation never sent a few rare messages, such as `Fence` and `Relay`. Only the list covers those.

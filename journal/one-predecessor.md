# A release knows one predecessor, and clients state their release

## The problem

Each release had added a program, two builds to every check, cases, and shims for its clients, for good. At 0.3.0 the check built four earlier programs, and nine of the 17 upgrade cases began at 0.1.
A coordinator told the first SDK from later ones by its raw HTTP/2 frames, since no client said what it was. And 0.1.0 and 0.2.0 each needed a patch release before they could hand over.

## What stays, and what goes

Stored data opens for good. Old *programs* are served for one release.

| option | gain | cost | |
|---|---|---|---|
| Keep every shim | no old client breaks | grows with each release | no |
| Convert old directories offline | no old programs to install | a new protocol for choosing the furthest state, and a crashed directory still needs its own release | no |
| Hand anything older to 0.3.0, which knows the rest | this release has one name, one list of layouts and one migration | an old network switches several times, as before | **chosen** |

The hand-over from the unpatched 0.3.0 worked at the first try, under load and with every feature in use. So there is no 0.3.1.

## Stating a release

| option | | |
|---|---|---|
| A header of our own | every place that makes a request must add it, and a stock Python client needs an interceptor | no |
| `user-agent` | one line where a channel is made, in Rust and in Python | **chosen** |
| A field in a worker's greeting | a coordinator of 0.3.0 refuses a greeting with one more byte. A node with an old disk runs 0.3.0 for a while, and needs its workers then | no |
| The attachment of a link's heartbeat | 0.3.0 sends an empty one, and ignores any other. Both ends check, so both log the reason. A refused worker is listed until its first heartbeat | **chosen** |

The window is one release either way. A newer client must be served, since the next release's `coordinator upgrade` talks to this one's nodes.

## Settings

0.3.0 exits at a key of `node.toml` that it does not know.

- *A test that forbids new keys* costs nothing now, and blocks the first feature that needs one.
- *A filtered file only when a new key is set,* as in 0.2.1, is a branch that no test with a real program would take until there is such a key.
- *A filtered file always* was chosen, so every case of the upgrade test takes it. The file is named by its digest, because `coordinator upgrade` hands its own settings down beside a running node.

Flags are passed on as they are, so a test refuses a new flag of `coppice node`.

## A wrong guess

I expected no work from having no patch release. But `coordinator upgrade` had told a restarted node from one that would exit at the switch by its version: 0.2.1 against 0.2.0. Both now say 0.3.0,
so a majority could have consented with nodes that all stop. A second build of 0.3.0 with another label would have told them apart, but not if an operator kept the old binary under the new name.
So the node locks its data directory before it executes 0.3.0, which inherits the lock, and the command looks for that.

## The cases that went

| case | why |
|---|---|
| `killed`, `split`, `crashed`, `doubts` and `lone` from the first release | They fault the switch from 0.1.1 to 0.2.1. Both programs are frozen, and the same cases run at this release's switch |
| `stopped`, `damaged` | 0.2.1 and 0.3.0 mend those networks before this release takes over |
| `strangers` | It tested what clients of 0.1 were shown |
| the migration tests of the earlier releases | They ran frozen tests on frozen code |

`from-first`, `from-second` and `inherited` run with `--every-release`. The first two now also compare the ledger and the evidence with what the founding release served.

I first thought that only frozen programs read an older log. But this release's boot gate dates a disk by its last reading, and could not decode those of 0.1, whose workload is shorter.
So a network of 0.1 whose nodes were all restarted waited for its operators. The gate now reads only the fields that every release's reading begins with, and those two cases kill all their nodes.

## Waiting for slashes

An upgraded network gets five minutes to make good, and a genesis file of 0.3.0 cannot name another time. Each case with a staller would have drained five minutes longer.
The staller could have left before the switch, but `doubts` needs its slash to show that a migration lets nobody off. An amendment must outwait `unbonding_delay`, which keeps another amendment pending in the same case.
So the networks have a `speedup` of 10, which also shortens a new rule's default, and the load is written ten times as slow. The seven cases then took about six minutes side by side, on five busy cores.

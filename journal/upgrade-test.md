# Upgrades are tested with each release's real program

**The problem.** Release 0.1.0 has users, and every later change can break their way forward: a stored type, a peer's message, the order in which a
node boots. The cluster simulation links one release, so it cannot show that.

## Where the old programs come from

| option | cost | verdict |
|---|---|---|
| Commit killed data directories of 0.1.0 | no build | Not tried. It cannot mix releases in one network, or run the old clients |
| Commit the old programs or an archive of their source | 67 MB for one program | Not tried. Git has the source already |
| `git archive`, and a target folder for each release | all dependencies again, twice | Not tried |
| **`git archive`, with cargo's `build-dir` shared** | only the release's own 13 crates: 189 s for 0.1.0 and 123 s for 0.1.1 on four busy cores, and 0.4 s afterwards | chosen |

Three details make the sharing work. Cargo runs from the workspace's root, since it would otherwise join the flags of both `.cargo/config.toml` files.
`--examples` gives the dependencies the features that the tests built. And the final programs go to a target folder of their own, so an old `coppice`
never replaces the one that other checks are running.

## Who plays the clients

A drill already has operators, provers, a probe, an auditor and 13 promises. Its clients became `drill::Load`, which runs on any cluster, and
seals until a case ends. So no step of a case has a time. The load's provers and operators are the latest release's. Beside them, one prover and one
operator keep 0.1.0's program, wallets and notes throughout.

## Two switch before two have heard

A commit needs three copies, and the third node hears of the commit in the leader's next message. Delaying that message would be a race, which a
starved machine loses. So the third copy is on a node that still runs 0.1.0, which exits after the switch and becomes the member that is down. The
other two are cut off beforehand. One race remains: the leader may hand over before its follower hears of the commit. The case then passes all its checks
first, and is played again on a new network. Four such plays are a failure. A case that fails is never played again.

## Leases across the switch

Under load, each switch must have a lease that was claimed before it and won after it. A case without one was once played again, which could have hidden a switch that loses leases.
The trouble was the measure: *after* meant after a client had seen the new rules, by when a starved network had paid most of those leases. It now means after the first node has logged its take-over.

The case `doubts` stages the leases that no load brings. An honest proof reaches three nodes of five, each while it is cut off. One loses its disk, and one is down across the switch.
A first version had three nodes, and revoked the proof's key. That lease was rightly slashed, since a node that had logged the revocation could deny the proof. This replaces two tests of the migration from 0.1, whose steps are now in release 0.2.1.

## The commit in the version

`NodeStatus` travels between peers as postcard, so a new field would make 0.1.x and 0.2.0 unreadable to each other. The commit is therefore the
build part of the existing version string. Only the command line's crate has a build script that asks git, and it tells the rest at run time.
A new commit rebuilds that crate alone, in 6 s.

## Measured

With all four cases at once on four cores, unoptimised, the run takes 6 minutes. Each case had 47 to 81 batches, and 14 to 19 leases that were
claimed under the old rules and won under the new.

`cargo xtask upgrade --benchmark` times the longest pause in writes across the switch, with 600 provers. The target is 5 s. With optimised nodes, an unoptimised
harness and everything on four cores, one run gave 6.17 s beside a compiler, and one gave 4.73 s without. In the second, 1.7 s passed from the hand-over to the new
program's start, 1.4 s until a leader was elected, and 1.5 s until the nodes served.

## Wrong guesses

- The lab ties each child to its parent through a variable. `coordinator upgrade` runs the old program as a grandchild, which saw another parent and exited
  in silence. Commands that end by themselves now go without that variable.
- A drill's probe writes 50 times a second. With it, each unoptimised node took over half a core. The cases write 5 times a second, and the benchmark keeps 50.

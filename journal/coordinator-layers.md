# A coordinator is layers of small parts, and no longer one `Node`

**The problem.** Each feature had added a field to `Node` and a block of methods on it. Files stayed
short, so no rule of size complained. But any of them could reach any field, and `self.barrier()` or
`self.leave()` might be defined anywhere. Following one proof went back and forth between `gateway`,
`vetting`, `log`, `replica` and `node`, which all imported each other. And the auditor was built with a
whole coordinator inside it, for one function that reads a slash's evidence.

**The options.** Only the last was built.

1. *Leave it.* It worked, and one type is the least code.
2. *A context that every part is given.* That ends the cycles, but every part could still reach everything.
3. **A type for each part, holding only what it needs.** `node/parts.rs` hands that out. What the replica
   changes under the market's lock (holdings, the switchboard, the trail of digests, recent events) moves
   into `replica/`, so that it need not call upwards. The log's format moves to `protocol`.

| in `crates/coordinator/src` | before, `ab73db6` | after, `a76cae1` |
|---|---|---|
| top-level modules | 23 | 14 |
| those in a cycle of imports | 14 | 0 |
| pairs of which one imports the other | 86 | 52 |
| files with an `impl Node` | 25 | 2, both in `node/` |
| fields of `Node` | 24 | 10, of which one is a core of 11 |
| lines of `Node::start` | 74 | 28, and 37 to open the core |
| the longest file | 336 lines | 257 |
| postcard codecs | 2 | 1 |
| places that ask a peer a question, wait and decode | 5 | 2 |
| crates that `coppice-audit` is built from | 272 | 207 |

Imports are the `use crate::` lines, with re-exports followed. The last row is the distinct crates in
`cargo tree -p coppice-audit -e normal`.

**What it cost.** The split (`6814c67`) added about 540 lines: struct definitions, imports, and the page
that wires them. Callers now say `node.writes.deliver(..)` and `node.reads.batch(..)`. A `Deref` would have
spared them, and hidden again where a method lives.

**How we know that nothing changed.** The seeded simulation ends with a digest of what every seed came to.
`cargo xtask simulate --seeds 200` gave `0x771ea4c7…` both on `4829445` and with the split on top of it,
over 13,149 simulated seconds and 2,715 faults. For that, tasks are started in the order that they were before.
The fingerprint of the disk's layout did not move either. Speed was not timed, since the machine was far too busy.

Two things do differ. Storage's decoder now refuses trailing bytes, as the log's always did. And a request
sent to the wrong call gets one message where there were two, with the same code.

**A wrong guess.** The cycles seemed to be all `Node`'s doing. Four had nothing to do with it: the machine and
storage (over the disk), the web and the clients' port (over the gRPC service), a call and the work stream (over
one constant), and history and the archive (over one type). Each went when one definition moved down.

**Left as it is.** `Storage` is still one type with methods in many files. Its parts repair each other, and it is
one layer with one owner. The server still sees the whole `Node`.

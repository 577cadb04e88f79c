# A zkVM's budget counts all that a prover does, and its final proof needs no plan

The OpenVM backend of commit `21b9819` was written for another protocol, and had faults that kept it out of the
product. All figures here are single runs on four shared cores of an AMD EPYC.

## A program that fails late

[The review](zkvm-review.md) left this open: a leaf passes its execution, fails while it is proved, and costs an honest prover its bond.
We wrote such programs. They are in `backends/openvm/tests/hostile-guest`.

| the program | what we saw | now |
|---|---|---|
| Stores a hint at an odd address | It executed in 40 ms, and the prover then panicked | Rejected before the claim, by a third execution with the prover's own recording interpreter |
| Reads 4 KiB of hints in every second instruction | It executed. OpenVM ends a segment only every 1,000 instructions, so one had 414 million cells, where an EVM leaf's have up to 135 | Rejected before the claim, by OpenVM's own estimate of that segment's memory |
| Writes one word in each 2 KiB | 248 million cycles once the tables that prove memory are counted | Counted |
| Is large | Each segment has a row for each instruction, and none was counted (read) | Counted, and limited to 8 MiB of code |
| Makes the host allocate just under the job's limit | Proving executes it again, beside 14 GiB of traces (read) | An execution may add only 3 GiB |

That cannot be complete. An execution may still break a constraint, and only for some provers, since a guest sees its prover's address.

| option | why not |
|---|---|
| Check every constraint before the claim | It needs every trace, so an operator could have much of a proof done for nothing. Not built |
| Hide the address from the guest, and bind it in a wrapper | One more recursion, about 500 s on a leaf of 245 s. And the friend could still use other hints. Not built |
| **Call a leaf that fails while it is proved `rejected`, and let the market take that back for free until it is due** | The prover still loses the time that it has spent |

An execution's time limit is now CPU time, and a runner that its host has killed gives `failed`. So a busy host does not blame a program.

## Prices

| | cycles | CPU time | billed |
|---|--:|--:|--:|
| The counter, twice | 0.61 million | 247 and 244 s | 242 s |
| 60 EVM transactions, in five segments | 10.9 million | 949 s | 961 s |
| A merge | | 503 s | 500 s |

The line goes through the first two rows. The half million cycles for each segment are an estimate, and were not measured apart.
No leaf that is all Keccak or all memory has been timed, so its price may be off.

## Where the leaves are cut

The claim's commitment is a Merkle tree over the leaves, so a verifier needs the cuts.

| option | why not |
|---|---|
| The verifier keeps the plan | A second file beside the transactions, which a third party lacks |
| A hash chain over all transactions, which ignores the cuts | A leaf's prover has only its own bytes and one digest, so it lacks the chain's value before them |
| The root's proof carries the cuts, unchecked | Its prover could write others, and be paid for a proof that nobody can verify |
| **Each proof carries its cuts, and the statement commits to them** | It costs 4 bytes for each leaf, and no change to any guest |

## Uneven trees

The merge program takes a right child from any lower level, if that starts at the next leaf. A test compares this rule with every tree of
up to 32 leaves. The host had assumed that both children have one program. The root of three leaves merges a merge and a leaf, so each child now has its own key.

## The compiler

`build` used to unpack whichever rustc Debian had, 900 MB, or else to alter the user's rustup. The check of `merge.elf` passed with a warning under any other compiler.
And the merge program lived in the guest library, where a new comment changed the identity that networks pin.

It is now a frozen package with its own lock file and compiler, Rust 1.95.0, and CI builds it again. `build` changes no toolchain.
Where rustup cannot fetch `rust-src`, it takes conda-forge's 5 MB if it is told to. `merge.elf` was built that way.
We had no access to rustup's own copy of the source, so we have not seen that it gives the same bytes.

Wrong guess: *rustc takes the folder above a link to it as its sysroot.* 1.95.0 did not, so the cache has a two-line script that passes `--sysroot`.

## Dropped

SP1: its conformance run never finished, and a job needed 32 GiB. The first attempt's run on 40 machines used the abandoned protocol, and its scripts were not kept.

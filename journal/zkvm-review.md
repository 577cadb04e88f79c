# An independent reading of the zkVM guests and checkers

The figures in this entry are from the first attempt, commit `21b9819`, on a busy machine. It also had an SP1 backend. [The port](zkvm-port.md) dropped that, and takes up findings 2, 3 and 10.

A model that wrote none of the code read it as a dishonest prover, and as a dishonest operator. The
promises were [the table of bindings](../docs/backends.md#1-decide-what-a-job-proves) and
[the soundness argument](../backends/zkvm/README.md#soundness). It is one short reading, and no audit.

**No way was found to have a false claim accepted.** The findings are about the hosts of checkers and
provers, and about provers' bonds. No fix changes a key.

## Findings

| | severity | finding | evidence | fate |
|---|---|---|---|---|
| 1 | high | 84 bytes make OpenVM's decoder allocate 96 GiB, in every coordinator's checker. Three of its loops make up to 2^32 rows from no input. The sender is not slashed, since the checkers abstain | The decoder aborted under a limit of 3 GB | Fixed: [the dimensions are checked first](../backends/openvm/src/encoding.rs). `rows_that_take_no_bytes_are_refused_before_they_are_made` |
| 2 | high | OpenVM's cycles left out the proof of memory. So an operator could pay for a small leaf that honest provers cannot finish, prove it itself, and have them slashed | 131,072 scattered writes: 378,000 cycles and 82 segments. 100 EVM transactions: 7.9 million and 7 | Fixed: each segment after the first counts as at least a million cycles. `scattered_writes_count_as_cycles` |
| 3 | medium | "A rollup cannot get an honest prover slashed" is false without finding 2 as well. Any failure after a quarter of the time to due will do: a slow load, memory while proving, or an execution that the circuits refuse | Read, in the market's rule for a job given back | **Open.** The README and SECURITY.md now say so |
| 4 | medium | A checker that cannot start threads called every valid proof a forgery. Both verifiers start rayon's pool on first use, which panics, and a panic is a rejection | The panic was seen with SP1's verifier. Both start threads | Fixed: the pool starts before the greeting, so that checker abstains. `a_checker_that_cannot_start_threads_gives_no_verdict` |
| 5 | medium | SP1 prints a guest's output to standard error, which was the prover's log, without limit | Read, in SP1's `minimal/write.rs` | Fixed: 64 KiB for each child process. `a_program_cannot_fill_its_provers_log` |
| 6 | medium | An SP1 merge of leaves loaded the rollup's program with no timeout, and without comparing its key. With the operator's own leaves nobody had done either | Read | Fixed: `a_merge_rejects_a_program_that_is_not_the_registered_keys` |
| 7 | low | An SP1 guest's public values, of up to 4 GiB, were copied to the backend's own process, which has no limit on memory | Read | Fixed: `long_public_values_stay_in_the_worker` |
| 8 | low | An SP1 proof had more than one encoding: two vectors passed as tensors of any shape. The recursion reads them flat, so a merge should not have been affected | 4 reshaped copies of a real proof passed | Fixed, and tried by hand on that proof |
| 9 | low | SP1 checks the exit code only while no crate enables its feature `experimental`. None does | Read | The checker now compares it too |
| 10 | low | A child process that crashes or times out while it executes gives `rejected`, even if its host was at fault. Nobody is slashed, but the operator may be told a wrong cause | Read | Left |
| 11 | low | One EVM transaction that passes a leaf's limit on cycles, or the guest's heap, which is never freed, stops the example rollup until its sequencer reorganises | Read | Left. Its README names the limit |

The tests of findings 4, 5 and 7 use a stand-in for the vendor, in [the adapter's tests](../backends/zkvm/adapter/tests/adapter/main.rs).

For finding 1, a limit on the process's memory would still have crashed the checker, and a reader that
counts bytes sees nothing, since those loops read none. For finding 2, the vendor's estimate of all
cells would have raised an EVM leaf's cycles by 64 to 134% and needed new prices. The floor changes none
of the seven EVM leaves that were measured.

## What was read, and held

- **The guest library, the merge program and the adapter,** whole. Each field of a task is in the claim,
  the hashes have separate domains, and a merge computes all but its prover from its children.
- **Both vendors' host code,** against their sources: program commitment, termination, exit code, public
  values, the deferrals' paths and SP1's root of keys. OpenVM's deferral circuit checks termination, the exit code
  and the depth of recursion as its native verifier does. SP1's deferred program requires completeness and exit code 0.
- **Changed proofs.** In a real merge proof of each vendor, each kind of field was changed, and each kind of
  list lengthened, shortened and reshaped: 363 changes for OpenVM and 1,191 for SP1. Of a long list only the
  last item was entered. Only finding 8 passed.
- **The EVM transition and its trie,** whole. Every preimage is looked up by a trusted hash, a missing one is
  never read as an absent leaf, and revm reports each error of its database. The prover chooses no field of a header.
- **Recovery of signers,** with the vendors' libraries: both outcomes of each square root are checked, values
  are reduced before their bytes are read, and additions handle equal, opposite and infinite points.
- **The guests' allocators,** for a length that the prover chooses.

## What was not read, or not tried

- The vendors' circuits, but for the parts named above, and their interpreters, but for bounds checks and output.
- revm's and alloy's own rules, the batcher, the guest toolchain and the wrap for Ethereum.
- No guest was run with false hints, and nothing was proved. SP1's prover was not built: its checker was compiled alone.
- Whether an empty leaf's 200,000 cycles suffice in SP1 for a large program. The EVM batcher makes no empty leaf.

## A second reading, after the port

A model read the ported code for release 0.2.0. This too is no audit.

| | finding | fate |
|---|---|---|
| 12 | `batch verify --program` kept a key that `--settings` gave, and so called another program's proof valid | [Fixed](bugs/verify-trusted-the-key.md) |
| 13 | `build` left overflow checks off. `balance - amount` panicked in the author's native test, and wrapped in the zkVM | Fixed: they are on unless the manifest sets them. `overflow_panics_unless_the_guest_chooses_otherwise`. The merge program and the counter had them on. The EVM guest now says that they are off, so no key changes |
| 14 | A crash while a leaf is proved, such as a failed allocation, is a rejection, which blames a sound leaf | **Still a rejection.** Its reason now says that the leaf may be sound. `a_crash_while_proving_names_the_host_as_a_possible_cause` |
| 15 | A proof names no network | Documented. What it states is true on any network, and it names its prover |

For finding 13, `--config` alone would have overridden the guest's own choice, and so would a flag for rustc. So `build` reads the manifest.

For finding 14 the proposal was `Unable`. We read the daemon and the market, and ran no experiment. With one job in hand the daemon objects at once to either answer, for no stake.
With several, `Unable` makes it test its backend and prove the leaf again. An objection is free only until the lease is due. So a program that crashes the zkVM twice could
take the lease past that time, and the prover would lose its bond once the operator's own prover had proved the leaf. A false rejection costs only offers of that rollup.

**Traced, and found sound:** another merge key, a leaf passed as a merge, swapped children, uneven trees, the plan's trailer, the binding to task and prover,
termination, the decoder's bounds, and the EVM's preimages and tries.

**Not read:** OpenVM's verifier and circuits, and revm.

## A third reading

A model that wrote none of it read the guest library, the merge program, the adapter's checker and pool, OpenVM's host code, and the EVM guest with its transition and trie.
It found no way to have a false claim accepted. This too is no audit, and it left out the same parts as the second.

- **Cuts cannot split a transaction.** A final proof brings its own cuts, but each leaf must decode as a whole list, and the first starts at byte 0.
- **A right child from a lower level** is accepted anywhere in a tree. A tree of another shape has another commitment to its transactions, which the checker computes itself.
- **A killed runner loses its keys.** So a memory-hungry program costs more than one execution. [That was measured](zkvm-cheaters.md#false-batches), and is a known issue.

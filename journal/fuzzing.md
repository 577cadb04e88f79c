# Fuzzing on stable Rust, through public seams

**The problem.** Every decoder and `Market::apply` must survive any input. `cargo xtask check` may
need only stable Rust and gcc, and most decoders are private to a running node.

**The engine.** cargo-fuzz and bolero both want a tool installed, and rebuild every dependency with
their flags. Neither was tried. rustc's coverage counters are stable, so `testing/fuzz/instrument` adds them to
our own crates alone, and `libfuzzer-sys` is an optional dependency. postcard and prost are generic, so
much of their code is compiled into our crates and counted too. The TOML parser gives no guidance.

**The way in.** A feature that exports private decoders would be unified into builds of the whole
workspace. Instead three real coordinators play one story, and the targets damage what it recorded.
The price is speed, and that `testing/fuzz/` knows where a peer message keeps its topic.

## What was run

`cargo xtask fuzz`'s program, about an hour of fuzzer time at the lowest priority, on a machine with
a load average mostly over 240. That is a first pass: coverage was still growing in the slow targets.

| target | inputs | target | inputs | target | inputs | target | inputs |
|---|---|---|---|---|---|---|---|
| `transactions` | 229,130 | `genesis` | 69,333 | `request` | 39,059 | `market` | 8,453 |
| `scenario` | 186,158 | `record` | 64,067 | `snapshot` | 33,260 | `storage` | 6,454 |
| `final_proof` | 93,855 | `proof` | 56,936 | `protobuf` | 25,702 | `log_files` | 548 |
| `raft` | 87,996 | `config` | 47,561 | `keystore` | 15,453 | `peers` | 139 |

An input to `market` is a whole run, of up to 1,000 bytes of choices. The scheduler's arithmetic held
against works, times, prices and rules up to `u64::MAX`.

## Bugs found

None came from the guided runs. The fixed inputs found two, and reading for the targets found one.

- **The boot gate could spin.** It skipped its pause whenever the set of peers that answered had
  changed, so a peer that answered every other probe kept it probing flat out. It now skips the pause
  only for a new answer. Test: `a_peer_that_comes_and_goes_does_not_make_the_gate_spin`.
- **Leases without bonds.** A `minimum_stake` under 10 passed validation, and rounded every bond down
  to nothing. Test: `a_genesis_in_which_no_lease_would_have_a_bond_is_refused`.
- **A keystore could abort the process** by asking scrypt for 4 TB. The fuzzer missed it because its
  seed had `r` of 1, for which scrypt itself refuses a large `n`. The seed now has 8.
  Test: `a_damaged_keystore_is_an_error_and_not_a_panic`.

**A wrong guess.** `peers` tripped assertions inside openraft, and we read its replication code for a
bug. The fault was ours: messages had gained a version byte, so the target was garbling Raft, and
`raft` was passing with no seeds at all. Both now fail loudly if that happens again.

## The targets

As of release 0.4.0. [Planted bugs](planted-bugs.md) all go into one copy of the tree, in which `COPPICE_MUTANT` switches one on. `cargo test -p coppice-fuzz` runs each briefly, on the same inputs each time.

No target may panic. Beyond that:

| target | input | what must hold |
|---|---|---|
| `market` | a genesis, a mixed fleet, and a run of commands and amendments | A refusal changes nothing, nor does a repeat. A snapshot has the same future. Indexes agree with leases, and the ledger with its entries. Every reward and slash is deserved. A quote foretells each submission's answer. A batch is final or abandoned, never both. No job waits for nothing beside a machine that may take it. Every batch can still be finished |
| `bridged_market` | the same with a bridge, and true or false sightings | the same. If all are true, a model of the contract takes every sheet, and pays everybody |
| `protobuf` | every API message, and errors | what is accepted means the same when sent on |
| `request` | a signed payload, or a whole request | only what was signed opens |
| `json` | the fields of a URL, or any answer | it can be spelt as JSON |
| `record` | a record of the log | no change adds a signer |
| `sighting` | a member's record of the bridge | only what was signed opens |
| `snapshot` | a saved market | it reads back as it was saved |
| `anchor` | the trust anchor that a stranger shows | no change gives a vote or takes one |
| `raft` | a message or answer between replicas | one peer cannot open the boot gate |
| `peers` | how to garble one node's vetting and repair | the others finish a batch |
| `storage` | how to damage blob segments and history rows | no wrong blob is served, even after repair from that disk |
| `log_files` | how to damage the log and the snapshot file | no damaged snapshot is taken up |
| `transactions` | a batch | it has one encoding, and the leaves cover it |
| `proof`, `final_proof` | all that a checker is given | only what was really proved passes |
| `backend` | a call to a backend, or its reply | what is accepted means the same when sent on |
| `genesis`, `scenario`, `config`, `keystore` | the file | what is accepted can be used |

The Plonky2 backend is a workspace of its own, so its decoder has a property test there instead:
`backends/plonky2/src/tests/decoder.rs`.

Two things are out of reach on purpose. Raft is never lied to past its gate, and a snapshot that
passes its checksum is believed. Coppice trusts both.

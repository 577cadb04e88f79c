# `batch verify --program` accepted the proof of another program

**The problem.** A rollup's settings hold a program's digest and a key, and no coordinator checks that they agree. An operator could register an audited
program with another program's key, and prove the other program with a modified prover. `batch proof` prints a command with `--settings`.
An auditor who added `--program audited.elf` was told "Valid", because `verify` shared `register`'s code, in which a given key saves the time to derive one.

**How we knew.** [A model's review](../zkvm-review.md#a-second-reading-after-the-port) found it by reading.
`a_proof_under_another_program_s_key_is_not_valid_for_the_registered_program` makes such a proof with the mock zkVM, and the old command accepted it.
The earlier test removed `--settings` before it added `--program`.

| option | verdict |
|---|---|
| Coordinators derive the key at registration | No. They would load a stranger's program, about 20 s of CPU for the EVM guest, and an auditor would have to trust them |
| `--program` conflicts with `--settings` | No. The auditor would have to edit the printed command, and would not learn that the registration is false |
| `verify` always derives the key, and refuses settings that differ | Chosen. It starts the backend as a prover, which for OpenVM builds the proving keys |

Without `--program` the output now gives the key, and says that no program was checked.

The SDK had the same trap: `VerifiedProof::settings.program()` named the audited file. `Operator::pin_program` now replaces the network's settings with the caller's own.

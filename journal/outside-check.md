# A check from outside

**Problem.** The lab's checker was written beside the code, and speaks through the same SDK. A
misunderstanding that they share would pass. So a second, separately written checker was made from
the README, `docs/` and `proto/` alone: Python with `grpcio`, `eth-account` and `blake3`, against
the release binary. It is not in this repository, so that it is not adjusted along with the code.
Its list of promises became [the guarantees](../docs/guarantees.md).

## What was recorded

Five coordinators over TLS on loopback, and eight prover daemons, of which one is killed. Every
call of the checker's own clients is recorded, with its times, its node and its answer.

- Three rollups: full trees, small ones, and one with a 2 s window and a backlog of 2. Batches and
  transfers are sent twice at once, raced by other content under the same number, given up after a
  few milliseconds, and sent again minutes later. Some are signed by the wrong key.
- Provers that stall, forge, pass off a child's proof, or never claim, and then try to unbond.
- Readers that pick a node for each call, and streams resumed elsewhere every few seconds.
- At the end, the whole ledger, every event and every final proof, from each node. Each proof is
  verified offline, and must fail once one bit of its transactions is flipped.

The faults: two nodes killed, cut off or wiped; the leader paused, stopped or rolled back; a
rolled-back node left with the two that missed what it forgot; a majority paused; all five killed
for 22 s; all killed with one wiped and one rolled back; a dead leader replaced while another node
restarts. The first run took no snapshot, so later ones have small snapshots, clocks an hour fast and
an hour slow, and a minute of random faults on two nodes at a time.

| build | faults | calls | batches (late) | rewards | transfers | slashes | violations |
|---|--:|--:|--:|--:|--:|--:|--:|
| a little before `07d0f3c` | 13 | 20,175 | 277 (7) | 5,451 | 1,188 | 27 | 0 |
| `07d0f3c` | 46 | 22,087 | 351 (7) | 7,665 | 1,412 | 25 | 0 |
| `f854b92` | 25 | 19,711 | 281 (24) | 8,071 | 1,139 | 46 | 0 |
| `f854b92` again | 40 | 21,575 | 351 (7) | 7,649 | 1,442 | 32 | 0 |
| `aa36e7a`, after the last fixes | 47 | 23,138 | 373 (7) | 8,923 | 1,545 | 29 | 0 |
| in all | 171 | 106,686 | 1,633 (52) | 37,759 | 6,726 | 159 | 0 |

The load average was 170 to 490 on 32 cores (about 20 in the last run), so no timing is judged but
deadlines. Only the 2 s window was ever missed, and only cheats were slashed. Over the 22 s outage
the lease clock moved 1.1 to 1.9 s.

**It can fail.** Each run ends by doctoring its record in 20 ways, such as a lost transfer, a job
paid twice and a stale read, and each must break the right promise. A real binary built with
`mutants/stale-read.toml` gave 425 violations. It also showed a hole in the checker, since closed: a
false `nonce_gap` stopped the run instead of being judged.

**Not covered:** power cuts, lying coordinators, floods, fairness, scale, the limit on live leases,
costly checks, and a valid proof delivered at or past the edge of its lease. The checker cannot make a proof.

## What it found

No wrong answer. Three things would have misled a newcomer:

- A node that joins, or has lost its disk, logged "never founded, or lost" while it waited. Founding
  it is the one thing not to do. The message is changed.
- The API page did not say that proofs, `terms` and `verdicts` are defined only by the Rust code.
- The economics page promised a lease of twice the usual time, which a choked market shortens.

## Tests that were changed after they failed

| change | finding |
|---|---|
| The membership power-cut sweep resends a failed delivery | **Weaker:** any retryable error passed. Allowing it only from a rebooting gateway showed a second cause: the change goes joint in mid-delivery, and needs a node that the test keeps proofs from. That refusal is right. (A wrong guess first blamed the rebooting leader.) Now only those two are excused |
| The one-round gate's failure is replayed, not searched for | **Weaker:** nothing checked that the steps were legal, or that the real gate stops them. Both are checked now, and it fails if the gate ignores a reboot between rounds |
| A node that stops at unknown rules need not answer | As strict. That answer was never promised, and the reason for stopping is still checked, twice |
| The rogue hints at offers too | Stricter: more hints, and the same bound |
| The daemon's tests use cleartext | As strict, as they must alter bytes on the way. `tests/cluster` runs the daemon over TLS |
| The floods moved away from `tests/cluster`, where honest provers had been slashed | **This hid a real fault:** slow coordinators shrank short leases to about a second. `37613e9` fixed it, with a test. Run side by side again, all 32 and 13 tests passed (once; load average 245). A prover starved for over 10 s would still be slashed, fairly, and fail them |

A second reader, who wrote none of the code or the tests, then went through these:

| change | finding |
|---|---|
| The sweep's two excuses (`4f78424`) | Stricter than what it replaced. An excused error must still be retryable, the proof is sent again, and the count of synced copies is untouched |
| The gate's replay (`29e4a69`) | Stricter. The old assertion stands, every step must be legal, and the last one can be refused only by the real gate's own `conclude` |
| The simulation finds a victim when none can be spared (`0b65bf1`) | As strict. Only a case that panicked in the harness differs, the random draws are the same, and the fault still strikes |
| The simulated operator names the members at each disk swap | **Kinder than the manual was.** It names all of them, after a rollback too. The manual asked for one, for an empty disk, and only if no founder was left. The manual now asks for what is simulated. No promise is checked less, but no seed now has a wiped node find later members from its genesis file alone |
| The first power-cut run passed only with `--clock-error 10ms` | **Sound, and blind for those milliseconds.** Stamps 0.3 to 1.5 ms apart say nothing on clocks 8 ms apart. The flag moves only provers' requests earlier, so a claim granted within 10 ms of a win (18 with the skew) would be missed, and so would an expiry that much too early. Money, order and durability are judged as before. The market cannot grant such a claim: the command that accepts a proof also ends the job's offers and takes it from the queue. Runs on one clock still allow nothing |

The same reader found no lost data or wrong answer in the last changes to the code (`44bf6e5`,
`4a4c517`, `4933ff8`, `aa36e7a`), by reading. Standing by is the least tested of them: its rota and its
trigger have unit tests, but it needs checks of 2 ms, and in the seeded simulation they take no time.

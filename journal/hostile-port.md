# Stake, not address, tells a prover from a flood

**Problem.** Keys are free, and 20,000 honest provers may share one address with an attacker. With
no attacker at all, the provers of `scale.toml` joining at once used up two nodes' 20,000 files, and
they died when they could not write a blob. In another run Raft, sharing its threads with the
clients, held election after election.

**Options.**

- *Fixed limits for each address.* Either they stop the 20,000, or they stop nobody.
- *Limits for each account.* Free keys get round them, and a replay spends the victim's share.
- *Refusing what is over a limit.* A refusal costs nearly as much as an answer, and pings and resets
  never become calls that could be refused.
- *Two classes of connection, each made to wait when it overspends.* **Chosen.** The meter is under
  TLS, so it sees everything. Only a request that the market is still waiting for promotes a
  connection, so old ones are no use to a thief. Each offer pays for its own calls, so no constant
  caps honest throughput. [docs/api.md](../docs/api.md#limits) has the numbers, which are estimates.

Clients also got threads of their own, and 2,048 files are kept from them.

## Holes found by reading the code as an attacker

Each is an attack in `crates/coordinator/tests/floods`.

- A gateway set aside memory for a batch's declared size. Eight promises of 64 MiB, kept alive by a
  byte now and then, would have shut out every delivery. Room is now given to bytes that have come.
- `Deliver` buffered up to 4 MiB before it looked at the signature. A stranger's is now judged by its
  first field.
- HTTP/2 keeps an answer for a reader that never reads, even after the call has ended.
- Every follower of the ledger searched it every 2 ms. They now share 5,000 searches a second.

## Measured

`cargo bench -p coppice-coordinator --bench flood`: three nodes, 16 provers, and 300 attacking
connections on each node, all in one process. One run of 4 s each. **The machine was saturated by
other work (load 210 to 360)**, so the attackers' own CPU came out of the nodes' share.

| attack | blows/s | jobs/s | acknowledgement p50, ms | p99, ms |
|---|---|---|---|---|
| none | | 205 | 37 | 167 |
| squatting in a handshake | | 159 | 47 | 137 |
| handshakes | 542 | 42 | 179 | 776 |
| junk on the peer port | 851 | 9 | 317 | 904 |
| pings, in thousands | 6,191 | 52 | 107 | 779 |
| resets, in hundreds | 745 | 86 | 73 | 759 |
| a byte at a time | 14,386 | 155 | 43 | 196 |
| readers that never read | 361 | 48 | 135 | 572 |
| huge messages | 1,844 | 79 | 85 | 333 |
| free keys | 5,657 | 27 | 194 | 1,000 |
| faucet | 5,145 | 60 | 132 | 410 |
| replay | 3,749 | 89 | 69 | 1,500 |
| announcements from one stake | 10,578 | 24 | 245 | 1,200 |
| promised batches | 895 | 125 | 65 | 148 |

Deliveries never stopped, and a newcomer was always funded in about a second or less. But I expected
latency to stay flat, and it did not. With the meter switched off, the median was 207 ms against 60
under pings, and 180 against 446 under free keys: noise. The shared rates are fixed, and a node with
a core or two to itself runs out of CPU before a flood reaches them.

`--bench rush`, at the same load and on less than one core: 6,700 provers from one address staked at
one node in 48 s, and reconnected in 16 s, and none failed. `coppice drill scenarios/scale.toml
--duration 15s --provers-per-process 100` got five cores. No node died and 10,972 jobs were won, but
no batch was final when I stopped it after 3 m 21 s.

The floods first ran in one program with the other cluster tests. On a saturated machine (load 460
to 1,060) four and then seven of those failed, in the second run all because an honest prover was
slashed. Without the floods beside them all passed, so the floods now run apart. I did not find out
whether those proofs had left their starved provers in time. (Moving them hid
[a real fault](outside-check.md#tests-that-were-changed-after-they-failed), since fixed.)

## Left open

- The shared rates should follow the CPU that is to spare. Handshakes on the peer port ran on Raft's
  threads, which is probably why that flood hurt most. They [no longer do](bugs/peer-handshakes.md).
- With a faucet, stake is free, so an attacker can have as many regulars as it likes, and accounts
  grow without bound.
- An attacker that shares an address with honest newcomers competes with them for handshakes, though
  [they now wait in line](bugs/handshake-line.md).
- A `Hello` does not expire. A coordinator that has seen one can use it to displace that prover's
  streams elsewhere, which costs the prover a reconnection each time. It has since got [a serial](attack.md#the-second-attack),
  [a coordinator's name and an expiry](bugs/refused-then-applied.md).

## The limits in full

As of release 0.4.0. [The API](../docs/api.md#limits) has the table.

A connection is a *stranger* until it opens `Work` for a staked prover, or sends a claim, a give-back, a delivery
or a batch that the market is waiting for. Then it is a *regular*, of which an account has 8 on each
coordinator. A farm has 8 for each machine that it has a minimum stake for, or 2 for each that has a bond
locked, whichever is more. Strangers never use up what regulars need, even from the same address.

Everything costs, over gRPC or [plain HTTP](../docs/api/http.md): a call counts as 16 KiB, an order or
announcement as 64 KiB more, and bytes count both ways. A list or a tree costs half a call more for
each record, and a tree as much again for each job. So does a stream or page of history, except that
entries of the whole ledger cost an eighth as much. A connection that overspends is slowed, not refused.

Regulars leave strangers a quarter of the connections, up to the strangers' limit. Provers may have seven eighths of
the rest, and so may operators. A connection that finds no place as a regular stays a stranger, and the node logs a warning.

- Half of that memory is the room for pages, inputs, final proofs and slashes. An answer takes its share before it
  is read, and keeps it until it has been sent. When there is no room a read waits, and whoever asks for least
  goes first. While anybody waits, a connection is closed if it falls 2 s behind the rate at which it would
  take all its answers in 64 s. An answer in JSON counts four times.
- A message is at most 8 KiB, unless it is a proof, a chunk of a batch or a heartbeat. In `Deliver`,
  `request` must come before `proof`, as protobuf libraries write it: a stranger's proof is read only
  once its request has been found good.
- A batch is read only if the balance covers its handling fee and its escrow, or with a backend the least
  that its escrow could be. An account may have 256 MiB of uncommitted uploads at the default rules.
  The proofs of its claimed leases do not count.
- A coordinator has 512 MiB for the batches that it has in hand, and as much again for proofs. Copies of a request count
  once, and an account gets no more than it leaves free. Beyond that an upload is `busy`, though a proof [gets its receipts](receipts.md#when-there-is-no-room).
- A coordinator vets one batch 8 times, and then once a second. Further tries are `busy`.
- An upload fails when it falls 10 s behind 16 kB/s. A connection has 2,048 calls at once.
- A connection is closed if it makes no call in its first 10 s, or later none for two minutes.
- An address may start 10,000 handshakes at once, and then 2,000 a second. Further ones wait their turn, or are closed if the seats are full.

## Charges and smaller bounds

As of release 0.4.0.

[Bounds](../docs/bounds.md) has each call's memory and work. A connection in debt is not read, and an answer counts against it until it has been sent.

| port | call | also charged for |
|---|---|---|
| public | `ShowPromotion` | 16 calls |
| public | `GetBridge`, `GetHolding`, `GetPendingSheet` | a sheet: 1.5 calls more |
| public | `GetLedger`, `FollowLedger`, `WatchRollup` | each item |
| public | `ListEntries`, `ListSlashes`, `ListBatches`, `ListAttempts` | each item |
| public | `ListBatchesAtRisk` | each rollup |
| public | `WatchTree` | each job and each record |
| public | `Send` | four calls, if applied |
| public | `Work` | each stream call, as a call |
| worker | `Attend` | seven calls |
| worker | `Deliver` | seven calls if it fails. If it succeeds, only a sixteenth of its bytes |
| worker | `UploadBlob` | the same, or fourteen calls if its bytes are wrong |
| worker | `GetInputs` | the same |
| worker | `WatchInputs` | the same |

Any call may demand [heads of history](../docs/api.md#eras). Each of those 28 at most costs a lookup, unless the node has lately seen it. A read may first wait for [a tick](../docs/api.md#amounts), which costs one copy of the market for all who wait.

The threads that serve clients queue nothing but the tasks of connections and calls.
Each call counts as 12 KiB of its class's memory, and four times a second those who hold most are closed until the rest fit.

A claim raises its connection's allowance by the job's bytes. If the job is given back, the account's next work stream is charged for them, and the account gets no such allowance for a second for each 2 MB.

A key that makes 64 of 65,536 genuine signatures gets a table of 53 kB, which makes its later signatures cheaper to check. A node keeps at most 1,024 tables.

An `Introduction` on the peer port: any node checks the first change after its own anchor. Only one that is not ready, and has asked its members in vain, takes the rest. One is checked at a time. From a stranger: one for each connection, of 1 MiB (about 300 changes of five members) within 10 s, charged as 16 calls and its bytes. All share 32 MiB.

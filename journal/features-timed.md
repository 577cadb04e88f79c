# Timing each new feature as a user meets it

The question was whether any feature of 0.2.0 is slow on one of its three roads: the command line, the SDK and JSON.

**Method.** A release build of `79ee08fe` with the first fix below. Three coordinators, one prover of 512 slots and the client shared four cores, over loopback.
The data was on tmpfs, so a sync cost nothing. Jobs declared 1 ms of the stand-in's work, and witnesses were random bytes. Each figure is one run, in seconds.
An earlier run of the command line, on a busier machine, took up to 1.7 times as long. JSON has only reads.

| | command line | SDK | JSON, by curl |
|---|--:|--:|--:|
| 4 witnesses of 1 kB, until stored | 0.21 | 0.05 | |
| 1,024 of 20 kB | 0.98 | 0.65 | 0.05 for the batch |
| 100 of 2 MB | 1.03 | 0.80 | |
| 3 of 60 MB | 1.57 | 0.87 | |
| A program of 6 bytes | 0.21 | 0.03 | 0.02 |
| A program of 60 MB | 0.88 to 1.01 | 0.44 | 1.67, in hexadecimal |
| 1 leaf, until its proof is checked | 0.34 | 0.05 | |
| 7 leaves | 0.34 | failed | |
| 1,024 leaves | 2.07 | | 0.39 for the tree, 0.02 for the proof |
| A change of terms | 0.17 | 0.02 | |
| A consent to an amendment | 0.15 to 0.17 | 0.01 | 0.01 for the rules |
| A hot key | 0.13 | 0.02 | |
| `rollup check`: no batch, 2,000 open, 2,000 just final | 0.02, 0.14, 1.84 | | 0.03 a page |
| `audit`: new network, 63,411 entries, resumed | 0.04, 1.74, 0.05 | | 0.05 for 1,000 entries |
| `ledger totals`: new account, 57,000 rewards, resumed | 0.04, **6.33**, 0.04 | | 0.07 for 1,000 entries |

A command that signs takes about 0.13 s more than the SDK, to open its keystore and connect.

**The worst gap was `ledger totals`.** The port serves one account's entries at 8,000 a second, and every run read them all. A farm that wins 20 jobs a second
would wait 25 minutes for its week. The sums are now saved, with the last entry that they cover. The next run checks that the ledger still has that entry, and reads on from there.
An account with over an eighth of the entries also reads the whole ledger, which costs an eighth for each entry.
Running totals in history would make the first run quick too, but would change a stored format. So a large farm's first run is still slow.

**The SDK called a sound proof bad.** `submit_with` took a tree, and `verified_proof` then checked against the rollup's default one. A test even asserted that.
To take the tree from the network would trust the network, so an `Operator` now remembers the trees that it submitted.

Following the guides also showed these:

- A plan, a keystore, a password file, a private key and a coordinator's card were each refused with a byte order mark. A password is now tried without the mark and then with it, since 0.1.0 took the mark as part of the password.
- A prover's page in the explorer was blank until its chart had read up to 20 pages in turn: 7.7 s on starved cores. The chart now follows.
- The prover's guide changed the hot key with a flag, and left the revoked key in `prover.toml`.
- A busy daemon that stops cleanly lets its unclaimed offers lapse. After three such stops, with jobs of 50 ms, its reliability was 76%. That was [fixed later](bugs/clean-stop-lapses-offers.md).

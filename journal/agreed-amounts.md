# Every amount is a majority's, also a busy account's

**The problem.** With one lying proxy of three, five of nine runs of `wallet balance` showed a false balance. A signature would not stop a liar, so a majority has to agree.
But a working prover's account changes between any two answers.

| option | result |
|---|---|
| Ask again until the answers match | Never ends for a busy account |
| The median of each figure | Needs all members, and shows an account that never was |
| `as_of` a length of the ledger, undoing the account's later entries | The first plan. It takes two more round trips, and cannot give what is bonded, which no entry moves. A prover's report, a quote and the supply would each need their own |
| Keep the last seconds' copies of the market | Every entry would copy the pages that it changes, though nobody asks |
| **Answer as of the next tick of the lease clock** | One mechanism for every read. It costs a wait of one period, and one copy of the market, only after answers have differed |

The wait comes before the read takes its turn. Otherwise a stranger could hold a turn for seconds at the price of one call.

The choice is the client's, and not each command's: `Client::account` and its like ask a majority unless the client is `trusting_one`. So a new command is safe by default, and `batch watch` lost its own check of events.
Daemons, the lab and the tests of single coordinators trust one, as before.

`ledger list` was slow because it read backwards, in pages of 50. The whole ledger's serials are dense, so it now reads forwards, in pages of 1,000. So it does for an account that has one entry in eight.

## What it costs

Three coordinators, a daemon and the command line on three cores of a crowded machine, over loopback. The coordinators and the new command line are debug builds, and the old command line is optimised.
The programs ran in turn, three to nine times each. Cells are seconds: the median, and the worst.

| | 0.3.0 | a majority | `--trust-one` |
|---|--:|--:|--:|
| `wallet balance`, quiet | 0.017, 0.042 | 0.024, 0.054 | 0.018, 0.032 |
| the same, with about 400 rewards a second | 0.038, 0.053 | 0.047, 0.156 | 0.049, 0.086 |
| `prover status` of that account | 0.058, 0.070 | 0.088, 0.150 | 0.052, 0.085 |
| `ledger list --limit 10000` | 0.75, 0.95 | 0.36, 0.53 | 0.28, 0.35 |
| the same with `--from 0` | 0.27, 0.31 | 0.42, 0.56 | 0.30, 0.30 |
| the same of one account | 0.45, 1.24 | 1.20, 1.21 | 0.75, 1.25 |
| that account's latest 10,000, while those were still read backwards | 2.40, 2.55 | 2.63, 2.97 | 2.49, 2.59 |

Far from the coordinators it costs more, which was not measured: a new process has to learn the network and its members first, and waits 2 s for a member that is silent.

## Orphans

No index of rewinds exists, and one in history would lack the pages that earlier releases wrote, in the store too. So the client follows the chain back from the latest batch, 50 batches to a round trip, as the explorer does.
If that fails, the command says that it does not know.

# One lying coordinator could mislead the command line in four ways

**Found by** an independent model, testing the core.

**How it showed.** A proxy before one of three coordinators changed its answers.

- A refusal showed a false balance, a false fee, and a wait of nine days for 10 s.
- `batch watch ROLLUP` had printed nothing 150 s after a batch was final, where the liar passed on only the stream's pulses.
- A made-up amendment had a sound batch of 6 MB refused as `too_large`.
- `ledger export` and `prover status --since` gave one machine's earnings to another. The account's total was right.

**Cause.** `client/transport/poll.rs` compares refusals by their code alone. `watch_agreed` asks a majority only once its one stream has had news, and so does `follow_agreed`. `batch_size_limit` in `cli/options/batch.rs` trusts one coordinator, and so does `cli/commands/ledger/statement.rs` for lease records.

**Fix.**

| lie | now |
|---|---|
| a refusal | `transport/wording.rs` shows a figure only if a majority gives at least it and a majority at most, and any other word only if a majority gives it. If the first voters differ, the others are asked, for as long as a slow vote takes. What is still unknown is `?` |
| a silent stream | `news.rs` asks a majority for the stream's length every 10 s, whether or not news has come, since a liar could also send one event now and then. A stream that lags by a whole interval is left |
| a limit | One coordinator's limit is taken only if it refuses nothing |
| earnings | A majority must agree on the records of the leases that the entries name |

To compare whole refusals would not do: a busy account's balance is never the same twice, so an honest refusal would end as no answer.

**Cost.** A refusal whose figures differ takes one more round trip. Each stream asks a majority every 10 s, and a liar can still delay news by that long. A statement reads each lease from a majority.

**Tests.** Those in `transport/wording.rs`, `a_refusal_has_no_figure_that_only_one_member_gave`, and `crates/cli/tests/binary/answers/gateway.rs`.

# One lying coordinator can still mislead the command line in four ways

**Found by** an independent model, testing the core. **It is open.**

**How it showed.** A proxy before one of three coordinators changed its answers.

- A refusal showed a false balance, a false fee, and a wait of nine days for 10 s.
- `batch watch ROLLUP` had printed nothing 150 s after a batch was final, where the liar passed on only the stream's pulses.
- A made-up amendment had a sound batch of 6 MB refused as `too_large`.
- `ledger export` and `prover status --since` gave one machine's earnings to another. The account's total was right.

**Cause,** from reading. `client/transport/poll.rs` compares refusals by their code alone. `watch_agreed` asks a majority only once its one stream has had news, and so does `follow_agreed`. `batch_size_limit` in `cli/options/batch.rs` trusts one coordinator, and so does `cli/commands/ledger/statement.rs` for lease records.

**A fix to try.** Take the median wait, and compare a refusal's amounts. Ask a majority for the next cursor after some seconds of silence, and before any refusal. Read lease records from a majority.

**Test.** The cases `liar_words_the_refusal` and `liar_as_the_gateway watch` and `liar_as_the_gateway limit` and `liar_as_the_gateway earnings`, of the group `open`.

# A quote passed a batch that was then refused with `start_needed`

**Found by** an independent model, reading the code.

**How it showed.** After an abandon had undone a rewind, `GetQuote` named no refusal. Nor could it be asked about a start, a rewind or a cap.

**Cause.** The quote had its own list of checks, and [a new refusal](raw-client-on-the-dead-fork.md) was added only to the submission's.

**Fix.** The list is gone. A quote supposes the operator's submission, and `Market::judge_submission` judges both. A rewind is also held against history, as a submission's is.

**Wrong guess.** That every query without a start could be told `start_needed`. A client of 0.2.0 has no field for its start, so its `--dry-run --start` would fail,
and a program that submits only after a clean quote would wait for ever. So a query says with `exact_start` that it has left nothing out. The SDK sets that.

**Cost.** Four optional fields of `QuoteQuery`. A submission's cheap checks run twice.

**Tests.** The market's fuzzer asks for a quote before each submission, and compares the code, the fees and the deadline. It excuses five named refusals, of the signature and the verdicts, so a new one is compared too.
`a_plain_quote_judges_the_start_the_rewind_and_the_cap` covers the wire and history.

//! A quote foretells the answer to every submission: its fees, or its refusal.

use coppice_market::*;

/// Holds the `answer` to a submission against the quote that it would have got just `before`.
pub(super) fn check(
    Vetted { signed, finding, .. }: &Vetted<Submission, BatchFinding>,
    answer: &Result<Receipt, Refusal>,
    before: &Market,
) {
    let Submission { batch, data, sealed_at, rewind, start, tree, max_fee, .. } = signed.request;
    let code = answer.as_ref().err().map(Refusal::code);
    let is_next = before.rollup(batch.rollup).is_some_and(|it| it.next_batch() == batch);
    if !is_next || finding.manifest.transaction_count == 0 || code.is_some_and(is_beyond_a_query) {
        return;
    }
    let query = QuoteQuery {
        rollup: batch.rollup,
        data_bytes: data.size,
        witness_bytes: finding.plans.witness_bytes(),
        sealed_at: Some(sealed_at),
        leaves: finding.manifest.leaves.iter().map(|leaf| leaf.work).collect(),
        leaf_work: None,
        merge_work: Some(finding.manifest.merge_work),
        exact_start: true,
        tree,
        start,
        rewind,
        max_fee,
    };
    let Ok(quote) = before.quote(&query) else {
        return assert!(answer.is_err(), "a batch was admitted that has no quote");
    };
    let quoted = quote.refusal.as_ref().map(|it| it.code.as_str());
    assert_eq!(quoted, code.map(<&str>::from), "the quote and the submission differ");
    if let Ok(Receipt::Admitted(it)) = answer {
        let Quote { fee, handling_fee, deadline, .. } = quote;
        assert!(fee.saturating_add(handling_fee) <= quote.highest_fee);
        assert_eq!((fee, handling_fee, deadline), (it.fee, it.handling_fee, it.deadline));
    }
}

/// Few runs undo a rewind. So a copy of the market `after` each is made to, and gets the batch again without it.
pub(super) fn check_undoing(vetted: &Vetted<Submission, BatchFinding>, after: &Market) {
    let Submission { batch, rewind, .. } = vetted.signed.request;
    if rewind.is_none() {
        return;
    }
    let Signed { account, signer, digest, expires_at, seen_nonce, envelope, .. } =
        vetted.signed.clone();
    let request =
        Abandon { rollup: batch.rollup, from: batch.sequence, epoch: batch.epoch, data: None };
    let abandon = Signed { account, signer, digest, expires_at, seen_nonce, envelope, request };
    let (mut market, mut again) = (after.clone(), vetted.clone());
    if let Ok(Receipt::Abandoned(receipt)) =
        market.apply(Command::Abandon(abandon), &mut Vec::new())
    {
        again.signed.request =
            Submission { batch: receipt.next, rewind: None, start: None, ..again.signed.request };
        let answer = market.clone().apply(Command::Submit(again.clone()), &mut Vec::new());
        check(&again, &answer, &market);
    }
}

/// A query has no signature and no verdicts. Any other refusal must be quoted.
fn is_beyond_a_query(code: RefusalCode) -> bool {
    use RefusalCode::{Expired, NotAuthorized, NotYourRollup, TooFewVerdicts, VerdictMismatch};
    matches!(code, NotAuthorized | NotYourRollup | Expired | TooFewVerdicts | VerdictMismatch)
}

//! Audits that resume, from every entry at which an earlier one could have ended.

use coppice_audit::{Audit, SavedAudit, Start, audit_with};
use coppice_market::Timestamp;

use crate::transcript::Transcript;

async fn run(source: &Transcript, start: Start) -> (Audit, Option<SavedAudit>) {
    audit_with(source, &source.genesis.systems(), start).await.unwrap()
}

async fn saved_at(source: &Transcript, length: usize) -> Option<SavedAudit> {
    let saved = run(&source.until(length), Start::Genesis).await.1?;
    Some(SavedAudit::decode(&saved.encode()).unwrap())
}

/// Wherever it resumes in the part that is true, an audit finds in `doctored` what a full one finds.
pub(crate) async fn assert_same_findings(truth: &Transcript, doctored: &Transcript) {
    let full = run(doctored, Start::Genesis).await.0;
    let true_entries =
        truth.entries.iter().zip(&doctored.entries).take_while(|(a, b)| a == b).count();
    let mut resumptions = 0;
    for length in 0..=true_entries {
        // An audit that has seen the flaw saves nothing.
        let Some(saved) = saved_at(doctored, length).await else { continue };
        let (resumed, next) = run(doctored, Start::After(saved)).await;
        assert_eq!(next.is_some(), full.objections.is_empty());
        if full.objections.iter().any(|it| it.contains("gap")) {
            assert!(resumed.objections[0].contains("gap"), "{resumed:?}");
        } else {
            assert_eq!(resumed, Audit { resumed_at: length as u64, ..full.clone() });
        }
        resumptions += 1;
    }
    assert!(resumptions > 0);
}

pub(crate) async fn assert_rewrites_are_noticed(truth: &Transcript) {
    let length = truth.entries.len();
    let saved = saved_at(truth, length - 1).await.unwrap();
    let (mut redated, mut reelected) = (truth.clone(), truth.clone());
    redated.entries[length - 2].corrected_time = Some(Timestamp(1));
    reelected.membership.eras[0].agreement.proposal.members[0].peer.push('0');
    for rewritten in [redated, reelected, truth.until(length - 2)] {
        assert!(run(&rewritten, Start::Genesis).await.1.is_some(), "it adds up");
        for start in [Start::After, Start::Repeating] {
            let (found, next) = run(&rewritten, start(saved.clone())).await;
            assert!(found.is_rewritten && next.is_none(), "{found:?}");
        }
    }
    assert!(run(truth, Start::Repeating(saved.clone())).await.1.is_some());

    let mut forgetful = truth.clone();
    forgetful.slashes.clear();
    let whole = saved_at(truth, length).await.unwrap();
    assert!(run(&forgetful, Start::After(whole.clone())).await.1.is_some());
    assert!(run(&forgetful, Start::After(whole.dispute())).await.1.is_none());

    let (mut other, mut file) = (truth.clone(), saved.encode());
    other.genesis.rules.max_slots += 1;
    assert!(run(&other, Start::After(saved)).await.0.objections[0].contains("another network"));
    file[100] ^= 1;
    assert!(SavedAudit::decode(&file).is_none());
}

//! Recomputes the rewards of a batch that had spans, from the jobs that each paid for.
//!
//! History does not keep a leaf's work, which its operator may declare. But the recursive stand-in's final
//! proof carries it. A backend's does not, so its rewards are bounded only by the batch's fee.

use coppice_client::Error;
use coppice_market::{Amount, BatchRecord};
use coppice_proof::{Position, StandIn, StandInSettings};

use crate::books::{Books, Reward};
use crate::{RuleHistory, Source};

/// The rewards of a final batch that are not what their jobs earn, with the premium of a race or without.
pub(crate) async fn flaws(
    source: &impl Source,
    books: &Books,
    history: &RuleHistory,
    record: BatchRecord,
) -> Result<Vec<String>, Error> {
    let (batch, tree) = (record.admission.batch, record.admission.tree);
    let profile = source.profile(batch).await?;
    let (Ok(settings), Some((_, admitted))) = (StandInSettings::of(&profile), books.fee(batch))
    else {
        return Ok(Vec::new());
    };
    let proof = source.final_proof(batch).await?;
    let Some(leaves) = StandIn::new(history.genesis.stand_in).leaf_work(&settings, tree, &proof)
    else {
        return Ok(vec![format!("{batch} paid for a span, and its final proof shows none")]);
    };
    let rules = history.at(admitted);
    let earns = |job: Position| {
        let work = if job.is_leaf() { leaves[usize::from(job.index)] } else { settings.merge_work };
        let billed = rules.billed(profile.system, work);
        [rules.reward(billed), rules.reward(billed).saturating_add(rules.premium(billed))]
    };
    let rewards = books.addenda.unjudged[&batch].iter().filter(|it| tree.contains(it.top));
    let flaws = rewards.filter_map(|&Reward { serial, top, amount }| {
        let jobs = books.batches[&batch].paid_with(top, tree);
        let sum = |kind: usize| {
            jobs.iter().map(|&job| earns(job)[kind]).fold(Amount::ZERO, Amount::saturating_add)
        };
        let (plain, raced, count) = (sum(0), sum(1), jobs.len());
        (amount != plain && amount != raced).then(|| {
            format!(
                "entry {serial} (reward) pays {amount} for {count} jobs, which earn {plain}, or {raced} in a race"
            )
        })
    });
    Ok(flaws.collect())
}

//! Recomputes the rewards of a batch that had spans, from the jobs that each paid for.
//!
//! History does not keep a leaf's work, which its operator may declare. But the recursive stand-in's final
//! proof carries it. A backend's does not, so its rewards are bounded only by the batch's fee.
//! Nor does history keep a batch's price, but that follows from its work and its fee.

use coppice_client::Error;
use coppice_market::{Amount, BatchRecord, Rules};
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
    let work = |job: Position| match job.is_leaf() {
        true => leaves[usize::from(job.index)],
        false => settings.merge_work,
    };
    let fee = record.admission.fee;
    let fee_under = |rules: &Rules| rules.fees(&profile, tree, None, work, 0).fee;
    let Some(rules) = priced_to(fee, history.at(admitted), fee_under) else {
        return Ok(vec![format!("{batch} paid a fee of {fee}, which no allowed price gives")]);
    };
    let earns = |job: Position| {
        let billed = rules.billed(profile.system, work(job));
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

/// The `rules` at the least price that they allow at which a batch has this `fee`. No reward falls as
/// the price rises, so all prices that give one fee give the same rewards.
fn priced_to(fee: Amount, rules: &Rules, fee_under: impl Fn(&Rules) -> Amount) -> Option<Rules> {
    let (mut least, mut most) = (rules.price.0, rules.highest_price().0);
    while least < most {
        let middle = least.midpoint(most);
        match fee_under(&rules.at_price(Amount(middle))) < fee {
            true => least = middle + 1,
            false => most = middle,
        }
    }
    Some(rules.at_price(Amount(least))).filter(|it| fee_under(it) == fee)
}

//! A rollup's batches that are on their way together.
//!
//! The market accepts them in order, and one takes about seven round trips besides the time for its bytes. So a
//! batch need not wait for the answer to the one ahead: it leaves *early*, right behind that one's last byte, and is
//! vetted beside it.
//!
//! An early batch is signed with the state in which the one ahead ends. So if that one fails, and another takes its
//! number, the signature is of no use. To leave early is only a shortcut. Whatever goes wrong with it, the batch
//! waits for the end of the one ahead, and then goes the usual way, on which it is a repeat like any other.

use std::collections::BTreeMap;
use std::sync::Arc;

use coppice_market::{MOST_EARLY_BATCHES, Submission};
use coppice_proof::{BatchId, Profile, Sequence, State, Transactions};
use futures::future::try_join4;
use tokio::sync::watch;

use crate::lookahead::check_at_highest_price;
use crate::sending::{Passage, Seen};
use crate::{Error, Signer};

/// The batches that an operator and its clones are submitting.
#[derive(Clone, Debug, Default)]
pub(crate) struct Pipeline(watch::Sender<BTreeMap<BatchId, watch::Sender<Passage>>>);

/// One call's place in the pipeline, until it is dropped.
pub(crate) struct Place {
    pipeline: Pipeline,
    pub(crate) batch: BatchId,
    pub(crate) own: watch::Sender<Passage>,
    ahead: Option<watch::Sender<Passage>>,
}

impl Pipeline {
    pub(crate) fn join(&self, batch: BatchId) -> Place {
        let own = watch::Sender::default();
        let before = batch.sequence.0.checked_sub(1).map(Sequence);
        let ahead = before
            .and_then(|sequence| self.0.borrow().get(&BatchId { sequence, ..batch }).cloned());
        self.0.send_modify(|places| _ = places.insert(batch, own.clone()));
        Place { pipeline: self.clone(), batch, own, ahead }
    }
}

impl Place {
    /// Runs `attempt` if a batch is ahead of this one, and stops it if that fails. Unless the attempt succeeds,
    /// it then waits until that batch is over.
    pub(crate) async fn early<T>(&self, attempt: impl Future<Output = Option<T>>) -> Option<T> {
        let mut ahead = self.ahead.as_ref().filter(|it| !it.borrow().is_over)?.subscribe();
        let done = tokio::select! {
            biased;
            done = attempt => done,
            _ = ahead.wait_for(|it| it.is_over && !it.is_accepted) => None,
        };
        if done.is_none() {
            _ = ahead.wait_for(|it| it.is_over).await;
        }
        done
    }

    /// Waits until the batch may leave early, and gives the start and the clock to sign it with. Nothing if
    /// it should wait for its turn. It and the batch ahead have this `profile`.
    pub(crate) async fn until_cleared(
        &self,
        signer: &Signer,
        profile: &Profile,
        (submission, data): (Submission, &Transactions),
    ) -> Option<(State, Seen)> {
        submission.rewind.is_none().then_some(())?;
        let is_near = |places: &BTreeMap<BatchId, _>| {
            places.range(..self.batch).count() as u64 <= MOST_EARLY_BATCHES
        };
        _ = self.pipeline.0.subscribe().wait_for(is_near).await;
        let mut ahead = self.ahead.as_ref()?.subscribe();
        let start = async {
            let start = match submission.start {
                Some(start) => start,
                None => {
                    let outline = ahead.wait_for(|it| it.outline.is_some() || it.is_over);
                    let outline = outline.await.ok()?.outline.clone()?;
                    end_of(signer, profile, outline).await?
                }
            };
            self.outline(Submission { start: Some(start), ..submission }, data);
            Some(start)
        };
        let (start, seen) = futures::join!(start, look_early(signer, &submission));
        let cleared = start.zip(seen.ok().flatten())?;
        _ = ahead.wait_for(|it| it.has_left || it.is_over).await;
        Some(cleared)
    }

    /// Lets the batch behind work out where this one ends.
    pub(crate) fn outline(&self, submission: Submission, data: &Transactions) {
        self.own.send_modify(|it| it.outline = Some(Arc::new((submission, data.clone()))));
    }

    pub(crate) fn note_accepted(self) {
        self.own.send_modify(|it| it.is_accepted = true);
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.own.send_modify(|it| it.is_over = true);
        self.pipeline.0.send_modify(|places| {
            // A repeat may have taken the place.
            if places.get(&self.batch).is_some_and(|it| it.same_channel(&self.own)) {
                places.remove(&self.batch);
            }
        });
    }
}

/// The state after a batch, if its plan names that, or a proof system that is built in finds it.
async fn end_of(
    signer: &Signer,
    profile: &Profile,
    outline: Arc<(Submission, Transactions)>,
) -> Option<State> {
    let (client, Submission { batch, start, rewind, tree, .. }) = (signer.client(), outline.0);
    if let Some(end) = outline.1.plan().and_then(|plan| plan.leaves.last()?.after) {
        return Some(end);
    }
    let start = match rewind.map(|it| it.state).or(start) {
        Some(start) => start,
        None => {
            let rollup = client.trusting_one().rollup(batch.rollup).await.ok()?;
            if rollup.next_batch() == (BatchId { sequence: batch.sequence.next(), ..batch }) {
                return Some(rollup.state);
            }
            (rollup.next_batch() == batch).then_some(rollup.state)?
        }
    };
    let tree = tree.unwrap_or(profile.depth.tree());
    let systems = client.catalog(&[profile.system]).await.ok()?.systems();
    let system = systems.get(profile.system).ok().filter(|it| !it.is_remote())?.clone();
    let profile = profile.for_tree(tree);
    let describe = move || system.describe(&profile, tree, start, &outline.1);
    Some(tokio::task::spawn_blocking(describe).await.ok()?.ok()?.end())
}

/// Takes the place of a look, which would find a gap. Nothing if the batch is a repeat, or if the backlog or the
/// balance may have no room for it behind the others. So those refusals still leave no signature.
async fn look_early(signer: &Signer, submission: &Submission) -> Result<Option<Seen>, Error> {
    let (client, batch) = (signer.client(), submission.batch);
    let one = client.trusting_one();
    let (lease_time, nonce, rollup, ()) = try_join4(
        client.agreed_lease_time(),
        client.agreed_nonce(signer.account()),
        one.rollup(batch.rollup),
        check_at_highest_price(signer, submission, 1 + MOST_EARLY_BATCHES),
    )
    .await?;
    let limit = rollup.registration.terms_of_batch(&rollup.versions, batch.sequence).backlog_limit;
    let has_room = batch.epoch == rollup.epoch
        && (rollup.next_sequence.0..rollup.next_final.0 + u64::from(limit))
            .contains(&batch.sequence.0);
    Ok(has_room.then_some(Seen { lease_time, nonce }))
}

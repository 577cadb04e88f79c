//! One request's check on this node, which is done once however often the request comes.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use coppice_market::{BatchFinding, BatchTask, LeafPlans, Market, ProofFinding};
use coppice_proof::{CheckError, SpanTask, Systems, Transactions};
use coppice_protocol::log::{Finding, Terms};
use coppice_worker::{Checker, Customer};
use futures::FutureExt;
use tokio::sync::{OwnedMutexGuard, oneshot};

use super::Examiner;
use super::duty_rota::Role;
use crate::replica::{CheckState, Opinion};
use crate::storage::Body;

impl Examiner {
    /// The check is seen through even if its caller gives up, so that a resend finds it done. But
    /// if the log has accepted the request by the time that its turn comes, it is left out.
    pub(super) async fn check_once(
        &self,
        terms: Terms,
        body: &Body,
        check_state: Arc<CheckState>,
        role: Role,
    ) -> Option<Opinion> {
        let turn = check_state.turn.clone().lock_owned().await;
        if let Terms::Batch(task) = &terms {
            check_state.set_batch_task(task);
        }
        if let Some(opinion) = check_state.opinion() {
            return Some(opinion);
        }
        check_state.give_way().await?;
        let backend = self.checkers.backend_for(&terms).inspect(|_| check_state.refer_to_backend());
        let checker = backend.as_ref().unwrap_or(&self.checkers.built_in);
        let backlog = || body.check_backlog();
        let stands_by = role.stands_by || (role.is_off_duty && backlog() >= Checker::LONG_BACKLOG);
        let task = match terms {
            Terms::Proof(_)
                if stands_by && checker.stand_by(&check_state.accepted, backlog).await =>
            {
                return None;
            }
            Terms::Proof(task) => {
                return self.check_proof(task, body, check_state, turn, role).await;
            }
            Terms::Batch(task) => task,
            Terms::NoBytes | Terms::Upload => return None,
        };
        let (systems, meter) = (self.checkers.systems(), checker.clone());
        let data = body.bytes()?.clone();
        let is_tight = self.is_tight(|market| market.would_be_tight(task.rollup, task.tree)).await;
        let customer = Customer { rollup: Some(task.rollup), is_tight };
        let check = move || match describe(&systems, task, data) {
            Ok(finding) => Some(Opinion::Found(finding)),
            Err(CheckError::Rejected(reason)) => Some(Opinion::Unprovable(reason)),
            Err(error @ CheckError::Unavailable(_)) => {
                tracing::warn!(%error, "abstaining");
                meter.note_abstention();
                None
            }
        };
        let in_turn = move || {
            let _turn = turn;
            (!check_state.accepted.is_cancelled()).then(|| check_state.form_opinion(check))?
        };
        Box::pin(checker.run(customer, in_turn)).await
    }

    async fn is_tight(&self, ask: impl FnOnce(&Market) -> bool) -> bool {
        self.replica.has_short_window.load(Ordering::Relaxed) && self.replica.look(ask).await
    }

    async fn check_proof(
        &self,
        task: Box<SpanTask>,
        body: &Body,
        check_state: Arc<CheckState>,
        turn: OwnedMutexGuard<()>,
        role: Role,
    ) -> Option<Opinion> {
        let is_tight = self.is_tight(|market| market.is_tight(task.top.statement.job.batch)).await;
        let (workers, body) = (self.storage.workers.clone(), body.clone());
        let mut check = Box::pin(async move {
            let (_turn, digest) = (turn, task.top.digest());
            let checked = workers.check(&body, task, role.share, is_tight);
            let valid = check_state.accepted.run_until_cancelled(checked).await?.ok();
            let finding = valid.map(|valid| Finding::Proof(ProofFinding { task: digest, valid }));
            check_state.form_opinion(|| finding.map(Opinion::Found))
        });
        // A trivial check needs no task of its own.
        if let Some(opinion) = (&mut check).now_or_never() {
            return opinion;
        }
        let (sender, opinion) = oneshot::channel();
        self.tasks.spawn(check.map(|opinion| _ = sender.send(opinion)));
        opinion.await.ok()?
    }
}

fn describe(systems: &Systems, task: BatchTask, data: Bytes) -> Result<Finding, CheckError> {
    let BatchTask { rollup, profile, tree, start } = task;
    let transactions = Transactions::decode(data).map_err(CheckError::rejected)?;
    let system = systems.get(profile.system)?;
    let manifest = system.describe_for(rollup, &profile, tree, start, &transactions)?;
    let plans = LeafPlans::of(transactions.plan());
    Ok(Finding::Batch(Box::new(BatchFinding { profile, manifest, plans })))
}

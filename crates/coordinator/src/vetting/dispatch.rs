//! Forms groups, and sends each to the coordinators that are to examine it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use coppice_market::Market;
use coppice_proof::Address;
use coppice_protocol::log::Request;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep_until, timeout};
use tokio_util::sync::{CancellationToken, DropGuard};

use super::courier::{Courier, Couriers};
use super::duty_rota::{self, Part, Rota};
use super::gather::Waiting;
use super::group::{Duties, Group};
use super::grouping::Grouping;
use super::widening::{Widening, time_to_last_call};
use super::{Gatherer, Report, has_majority_copies};
use crate::replica::Opinion;
use crate::storage::is_long;

/// How soon proofs are sent again to a peer that did not take them. It may be back before their leases expire.
const RESEND_AFTER: Duration = Duration::from_millis(500);

/// One group on its way to one coordinator.
#[derive(Clone)]
struct Dispatch {
    group: Arc<Group>,
    /// The parcel, if every peer gets the same one.
    packed: Option<Bytes>,
    reports: mpsc::Sender<(Address, Report)>,
    /// Fires when the members that are not on duty are to be sent the group too.
    widened: CancellationToken,
    /// Fires when every `first_try` has been dropped.
    all_have_tried: CancellationToken,
    first_try: Option<Arc<DropGuard>>,
}

impl Gatherer {
    /// Empties a `queue` until it is closed, by the rules of this `grouping`.
    pub(super) async fn form_groups(
        self: Arc<Self>,
        mut queue: mpsc::Receiver<Waiting>,
        grouping: Grouping,
    ) {
        let Grouping { most_cases, most_bytes, spacing, slack, is_tight, .. } = grouping;
        let (mut couriers, mut rota) = (Couriers::new(self.clone(), grouping), Rota::default());
        let mut left_over = None;
        while let Some(first) =
            if left_over.is_some() { left_over.take() } else { queue.recv().await }
        {
            let mut size = first.case.body.blob().size;
            let mut waiting = vec![first];
            while waiting.len() < most_cases
                && size < most_bytes
                && let Ok(next) = queue.try_recv()
            {
                if !goes_with(&next, &waiting[0]) || self.may_hold_up(&next, &waiting[0]) {
                    left_over = Some(next);
                    break;
                }
                size += next.case.body.blob().size;
                waiting.push(next);
            }
            let (group, parts) = self.form(&waiting, &mut rota);
            let widening =
                Widening::new(size, slack, rota.usual_time(), self.time_to_widen(&waiting).await);
            let couriers = couriers.to(&self.replica.colleagues());
            let reports = self.send_out(group, couriers, parts, widening.token.clone());
            let ((quorate, has_quorum), has_room) =
                (oneshot::channel(), waiting.len() < most_cases);
            self.tasks.spawn(self.clone().gather(waiting, reports, widening, quorate));
            // A wait could not make the next group larger than a full one.
            if size < most_bytes && left_over.is_none() {
                let (began, batching) = (Instant::now(), self.strain.batching_delay());
                let _ = timeout(spacing, has_quorum).await;
                if has_room && batching > spacing && !is_tight {
                    sleep_until(began + batching).await;
                }
            }
        }
    }

    /// A group's verdicts wait for its slowest check, and rollups take turns at the checkers. So while checks wait,
    /// each group is of one rollup.
    fn may_hold_up(&self, one: &Waiting, other: &Waiting) -> bool {
        let checked_for = |it: &Waiting| match &it.case.request {
            Request::Submit(signed) => Some(signed.request.batch.rollup),
            request => request.for_lease().map(|it| it.lease.job.batch.rollup),
        };
        checked_for(one) != checked_for(other) && self.workers.make_checks_wait()
    }

    /// A group of the `waiting` cases, and every member's part in it.
    fn form(&self, waiting: &[Waiting], rota: &mut Rota) -> (Group, BTreeMap<Address, Part>) {
        let is_placed = has_majority_copies(&waiting[0].case.request);
        let mut preferred = waiting[0].holders.clone();
        // A gateway on duty saves a transfer. But a busy gateway cannot do every costly check itself. A witness needs none.
        let is_checked = !matches!(waiting[0].case.request, Request::Upload(_));
        if is_placed && preferred.is_empty() && !(is_checked && self.workers.are_pressed()) {
            preferred.push(self.replica.own);
        }
        let parts = rota.assign(&self.replica.membership.lock().quorum(), &preferred);
        let in_turn = if is_placed { rota.present() } else { 0 };
        let duties = Duties { on_duty: duty_rota::on_duty(&parts), in_turn };
        let cases = {
            let holdings = self.replica.holdings.lock();
            let has_spread =
                |it: &Waiting| !it.holders.is_empty() || holdings.has_spread(&it.case.request, 0);
            waiting.iter().map(|it| (it.case.clone(), has_spread(it))).collect()
        };
        (Group::new(cases, duties, &self.workers), parts)
    }

    /// The longest that a group may go to a bare majority only.
    async fn time_to_widen(&self, waiting: &[Waiting]) -> Duration {
        if !has_majority_copies(&waiting[0].case.request)
            || waiting.iter().any(|it| it.is_tight || it.spare > 0)
        {
            return Duration::ZERO;
        }
        let soonest = |market: &Market| {
            let times = waiting.iter().map(|it| time_to_last_call(&it.case.request, market));
            times.min().filter(|_| market.membership().stage().is_none()).unwrap_or_default()
        };
        self.replica.look(soonest).await
    }

    /// Gives a group to the members on duty, and once it is `widened` to every other coordinator.
    fn send_out(
        self: &Arc<Self>,
        group: Group,
        couriers: Vec<Courier>,
        mut parts: BTreeMap<Address, Part>,
        widened: CancellationToken,
    ) -> mpsc::Receiver<(Address, Report)> {
        let (sender, reports) = mpsc::channel(couriers.len() + 1);
        let is_short = !group.cases.iter().any(|case| is_long(case.body.blob()));
        let all_have_tried = CancellationToken::new();
        let dispatch = Dispatch {
            packed: is_short.then(|| self.pack(&group, &[])),
            group: Arc::new(group),
            reports: sender,
            widened,
            first_try: Some(Arc::new(all_have_tried.clone().drop_guard())),
            all_have_tried,
        };
        for courier in couriers {
            let part = parts.remove(&courier.peer);
            if !dispatch.widened.is_cancelled()
                && let Some(probe) = part.as_ref().and_then(Part::probe)
            {
                self.tasks.spawn(self.clone().probe(courier.clone(), probe));
            }
            self.tasks.spawn(self.clone().send_to_peer(dispatch.clone(), courier, part));
        }
        let (gatherer, part) = (self.clone(), parts.remove(&self.replica.own));
        part.iter().filter_map(Part::probe).for_each(|probe| probe.end(true));
        self.tasks.spawn(async move {
            if dispatch.is_to_send(part.as_ref()).await {
                let Group { cases, duties, .. } = &*dispatch.group;
                let report = gatherer.examiner.examine(cases, duties).await;
                if let Some(report) = &report {
                    gatherer.examiner.express.send(gatherer.replica.own, cases, report).await;
                }
                dispatch.pass_on(gatherer.replica.own, report, part);
            }
        });
        reports
    }

    /// A client that waits for this gateway is slow to try another. So while a silent peer keeps
    /// the group waiting, its proofs go again to those that failed to take them.
    async fn send_to_peer(
        self: Arc<Self>,
        mut it: Dispatch,
        courier: Courier,
        mut part: Option<Part>,
    ) {
        let mut is_to_send = it.is_to_send(part.as_ref()).await;
        while is_to_send {
            let report = courier.deliver(&it.group, it.packed.clone(), it.reports.closed()).await;
            let has_failed = report.is_none();
            it.pass_on(courier.peer, report, part.take());
            it.first_try = None;
            let is_worth_it = self.until_worth_resending(courier.peer, &it);
            is_to_send = has_failed
                && courier.is_for_proofs()
                && it.all_have_tried.run_until_cancelled(is_worth_it).await == Some(true);
        }
    }

    /// Waits until a peer keeps up with the log, since copies would only add to its backlog.
    /// Says whether anybody still listens to the reports.
    async fn until_worth_resending(&self, peer: Address, dispatch: &Dispatch) -> bool {
        while timeout(RESEND_AFTER, dispatch.reports.closed()).await.is_err() {
            if !self.replica.lags(peer) {
                return true;
            }
        }
        false
    }

    /// Sends an empty group to an absent member, so that its return shows without a duty at stake.
    async fn probe(self: Arc<Self>, courier: Courier, probe: Part) {
        let group = Group::default();
        let report = courier.deliver(&group, Some(self.pack(&group, &[])), async {}).await;
        probe.end(report.is_some());
    }
}

impl Dispatch {
    /// Waits until the coordinator with this `part` is needed. Says no if the group is settled first.
    async fn is_to_send(&self, part: Option<&Part>) -> bool {
        part.is_some_and(Part::is_duty)
            || tokio::select! {
                biased;
                () = self.widened.cancelled() => true,
                () = self.reports.closed() => false,
            }
    }

    /// Passes a report on to whoever still listens, and ends its author's part.
    fn pass_on(&self, author: Address, report: Option<Report>, part: Option<Part>) {
        let abstains = |it: &Report| it.opinions.iter().all(|it| *it == Opinion::Abstain);
        let has_helped =
            report.as_ref().is_some_and(|it| !(self.group.is_placed() && abstains(it)));
        part.into_iter().for_each(|part| part.end(has_helped));
        match report {
            Some(report) => _ = self.reports.try_send((author, report)),
            None => self.widened.cancel(),
        }
    }
}

/// Whether two cases go to the same coordinators, and in the same lane.
fn goes_with(one: &Waiting, other: &Waiting) -> bool {
    has_majority_copies(&one.case.request) == has_majority_copies(&other.case.request)
        && one.holders == other.holders
        && one.case.lane() == other.case.lane()
}

//! Verdicts on a tight batch, its witnesses or its root also go straight to the leader.
//!
//! The leader logs them once a majority has sent the same findings, which is half a round trip before their
//! gateway's record reaches it. That record is then a repeat. So this is only a shortcut: nobody waits for it,
//! and the market judges its record like any other.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use coppice_market::Market;
use coppice_proof::{Address, Digest};
use coppice_protocol::log::{Attestation, Finding, MAX_GROUP, NodeSigned, Record, Request};
use coppice_protocol::{SignedRequest, codec};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::{Case, Report};
use crate::log::Log;
use crate::machine::{Lane, Tasks};
use crate::peers::{Peers, Topic};
use crate::replica::{Opinion, Replica, starts_tight_leaves};

/// How many groups the leader counts verdicts for. The oldest makes room.
const MOST_GROUPS: usize = 32;
/// By then the gateway has gone the usual way.
const PATIENCE: Duration = Duration::from_secs(1);

/// What one member has found in a group.
#[derive(Serialize, Deserialize)]
struct Verdicts {
    findings: Vec<(SignedRequest, Finding)>,
    attestation: NodeSigned<Attestation>,
}

/// The attestations that have come for the same findings, by their senders.
type Attestations = BTreeMap<Address, NodeSigned<Attestation>>;

pub(crate) struct Express {
    pub(crate) peers: Arc<Peers>,
    pub(crate) log: Arc<Log>,
    pub(crate) replica: Arc<Replica>,
    pub(crate) tasks: Tasks,
    /// By the digest of their findings, newest first.
    pub(crate) groups: Mutex<VecDeque<(Digest, Attestations)>>,
}

impl Express {
    /// Sends the leader this node's `report` on the `cases` of a `gateway`, if every round trip counts.
    pub(super) async fn send(
        &self,
        gateway: Address,
        cases: &[Arc<Case>],
        report: &Report,
    ) -> Option<()> {
        self.replica.has_short_window.load(Ordering::Relaxed).then_some(())?;
        let leader = self.log.status().borrow().leader?;
        let leader = self.peers.address(leader).filter(|leader| *leader != gateway)?;
        let found =
            cases.iter().zip(&report.opinions).filter_map(|(case, opinion)| match opinion {
                Opinion::Found(finding) => Some((case, finding)),
                _ => None,
            });
        let found = Vec::from_iter(found);
        let presses =
            |market: &Market| found.iter().any(|(case, it)| is_pressing(case, it, market));
        self.replica.look(presses).await.then_some(())?;
        let findings =
            found.into_iter().map(|(case, it)| (case.sealed.clone(), it.clone())).collect();
        let verdicts = Verdicts { findings, attestation: report.attestation.clone() };
        if leader == self.replica.own {
            self.count(leader, verdicts);
        } else {
            let (peers, message) =
                (self.peers.clone(), self.peers.message(Topic::Verdicts, &verdicts));
            let call =
                async move { _ = timeout(PATIENCE, peers.call(leader, Lane::Log, message)).await };
            self.tasks.spawn(call);
        }
        Some(())
    }

    /// Whether the leader may log a copy of this batch after its gateway's record. A witness or a
    /// proof is left out: its sender wants it applied whatever the answer was.
    pub(super) fn may_copy(&self, request: &Request) -> bool {
        matches!(request, Request::Submit(_))
            && self.replica.has_short_window.load(Ordering::Relaxed)
    }

    /// Takes in a member's verdicts.
    pub(crate) fn hear(&self, sender: Address, message: &[u8]) -> Option<Bytes> {
        let verdicts: Verdicts = codec::decode(message)?;
        (verdicts.findings.len() <= MAX_GROUP && verdicts.attestation.fits_a_record())
            .then_some(())?;
        self.count(sender, verdicts);
        Some(Bytes::new())
    }

    /// Logs the findings when these verdicts complete a majority.
    fn count(&self, sender: Address, Verdicts { findings, attestation }: Verdicts) {
        let (name, quorum) =
            (Digest::of(&codec::encode(&findings)), self.replica.membership.lock().quorum());
        let mut groups = self.groups.lock();
        let place = groups.iter().position(|(other, _)| *other == name).unwrap_or_else(|| {
            groups.truncate(MOST_GROUPS - 1);
            groups.push_front((name, Attestations::new()));
            0
        });
        let is_quorate = |it: &Attestations| quorum.is_met(|member| it.contains_key(&member));
        let attestations = &mut groups[place].1;
        if is_quorate(attestations) {
            return;
        }
        attestations.insert(sender, attestation);
        if is_quorate(attestations) {
            let record =
                Record::Vetted { findings, attestations: attestations.values().cloned().collect() };
            let log = self.log.clone();
            self.tasks.spawn(async move { _ = log.commit(&record).await });
        }
    }
}

/// Whether a tight batch's first or last step waits for this finding. The proofs between have notices.
fn is_pressing(case: &Case, finding: &Finding, market: &Market) -> bool {
    match (&case.request, finding) {
        (Request::Deliver(signed), Finding::Proof(found)) => {
            found.valid.is_some() && market.is_tight_root(signed.request.lease.job)
        }
        (request, _) => starts_tight_leaves(request, finding, market),
    }
}

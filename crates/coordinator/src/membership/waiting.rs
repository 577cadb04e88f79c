//! What a node that is behind its boot gate tells its operator.

use std::sync::atomic::Ordering;

use coppice_consensus::Gate;

use super::later_era::explain_lack;
use crate::log::Log;
use crate::machine::AnchorStore;
use crate::peers::Peers;
use crate::replica::Replica;

/// Whom or what the node waits for, why, and the ways out. Nothing, if it waits for nothing.
///
/// A node behind its gate may lack the bridge's latest sheet only for that reason, so both are told.
pub(crate) fn explain_wait(
    replica: &Replica,
    log: &Log,
    peers: &Peers,
    anchor: &dyn AnchorStore,
) -> Option<String> {
    let bar = replica.bar().map(|it| it.to_string());
    let reasons = explain_gate(replica, log, peers, anchor).into_iter().chain(bar);
    reasons.reduce(|gate, bar| format!("{gate}. Also, {bar}"))
}

/// Nothing, if it waits for no change and its gate is open.
fn explain_gate(
    replica: &Replica,
    log: &Log,
    peers: &Peers,
    anchor: &dyn AnchorStore,
) -> Option<String> {
    let gate = log.status().borrow().gate.clone();
    // Any empty disk lacks its own anchor's changes, which explains nothing while the gate has a reason.
    let is_reason = gate == Gate::Open || !peers.may_lead.load(Ordering::Relaxed);
    if let Some(serial) = replica.lacked_change().filter(|_| is_reason) {
        return Some(explain_lack(serial));
    }
    if let Some(generation) =
        anchor.generation().filter(|_| anchor.awaits_entry() && gate != Gate::Open)
    {
        let holder = generation.backup().holder;
        return Some(format!(
            "{gate}. The rollback needs a majority that includes {holder}. If this machine has \
             rebooted since, stop the node and run `coppice coordinator rollback` again"
        ));
    }
    let awaited = match gate {
        Gate::Open => return None,
        Gate::WaitingFor(awaited) if !awaited.is_empty() => awaited,
        closed => return Some(closed.to_string()),
    };
    let name = |id| peers.known_address(id).map_or(id.to_string(), |it| it.to_string());
    let awaited = Vec::from_iter(awaited.into_iter().map(name)).join(", ");
    let advice = match log.consensus.is_disk_current() {
        true => "Start enough of them to make a majority",
        false => {
            "After a reboot its own disk may be old, and an absent member may have the only newer \
             copy. Start that member: its key on an empty disk will do. If its key is gone too, and \
             no other disk is old or empty, start the others with --trust-disk and replace it"
        }
    };
    Some(format!("waiting for a leader, or for {awaited}. {advice}"))
}

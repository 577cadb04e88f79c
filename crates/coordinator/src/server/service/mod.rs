//! The public gRPC service: a node's gateway, with each call charged to its connection.

mod methods;
mod read_costs;
mod seen_history;
mod work;

use std::sync::Arc;

use coppice_market::Receipt;
use coppice_proof::Address;
use coppice_protocol::{ApiError, SignedRequest, era_header, release};
use hyper::{HeaderMap, Response};

use crate::Node;
use coppice_admission::http::Outbox;
use coppice_admission::{CALL, Class, Role, Visitor};

/// What an order or an announcement costs on top of its call, for the work of every coordinator.
const LOG_COST: u64 = 4 * CALL;

/// The service, as one call on one connection has it.
#[derive(Clone)]
pub(super) struct Service {
    pub(super) node: Arc<Node>,
    pub(super) visitor: Arc<Visitor>,
    pub(super) outbox: Arc<Outbox>,
}

impl Service {
    pub(super) fn new(node: Arc<Node>, outbox: Arc<Outbox>) -> Arc<Service> {
        Arc::new(Service { node, visitor: outbox.visitor.clone(), outbox })
    }

    /// Refuses a call whose `headers` state a release that this node does not serve, or demand an era
    /// that it lacks.
    pub(super) fn check_headers(&self, headers: &HeaderMap) -> Result<(), ApiError> {
        release::check_caller(headers)?;
        let demand = headers.get(era_header::NAME);
        self.node.check_era(demand.map(|it| it.to_str().unwrap_or_default()))
    }

    /// Adds this node's era to a `response` that has been made.
    pub(super) fn name_era<Body>(&self, mut response: Response<Body>) -> Response<Body> {
        let era = self.node.present_era().to_string();
        let value = era.try_into().expect("digests are fit for a header");
        response.headers_mut().insert(era_header::NAME, value);
        response
    }

    /// Makes a stranger a regular, if the market is waiting for its `request`.
    fn recognize(&self, request: &SignedRequest) {
        if self.visitor.class() == Class::Stranger
            && let Some((account, role)) = self.node.writes.account_behind(request)
        {
            self.promote(account, role, request.signer);
        }
    }

    /// Makes the connection a regular of `account`, on the word of `signer`.
    pub(super) fn promote(&self, account: Address, role: Role, signer: Address) {
        self.visitor.note_voucher(account, signer);
        self.visitor.promote(account, role, || self.node.writes.farm_size(account));
    }

    /// Does what `Send` does.
    async fn apply(&self, request: SignedRequest) -> Result<Receipt, ApiError> {
        self.recognize(&request);
        let receipt = self.node.writes.send(request).await?;
        if receipt == Receipt::Applied {
            self.visitor.charge(LOG_COST).await;
        }
        Ok(receipt)
    }
}

#[cfg(test)]
mod tests {
    use coppice_protocol::json;

    /// The names of the variants of the enum that begins with `head`.
    fn variants<'a>(source: &'a str, head: &str) -> Vec<&'a str> {
        let lines = source.split_once(head).unwrap().1.lines().take_while(|line| *line != "}");
        let names =
            lines.filter_map(|line| line.strip_prefix("    ")?.split(['(', ',', ' ']).next());
        names.filter(|name| name.starts_with(char::is_uppercase)).collect()
    }

    #[test]
    fn the_documents_give_the_bound_of_every_call_topic_and_command() {
        let page = include_str!("../../../../../docs/bounds.md");
        let service = json::service();
        let methods = Vec::from_iter(service.methods());
        let topics = variants(include_str!("../../peers/mod.rs"), "enum Topic {");
        let commands =
            variants(include_str!("../../../../market/src/command/mod.rs"), "enum Command {");
        // Those that are routed by their names: gRPC's standard services, and the probes.
        let quoted = |source: &'static str, start| {
            let lines = source.lines().filter(move |line| line.trim_start().starts_with(start));
            lines.flat_map(|line| line.split('"').skip(1).step_by(2))
        };
        let standard = quoted(include_str!("../clients/call.rs"), "Some(\"");
        let probes = quoted(include_str!("../../../../telemetry/src/lib.rs"), ".route(");
        for (heading, names) in [
            ("The public port", standard.collect()),
            ("The public port", probes.filter(|it| it.starts_with('/')).collect()),
            ("The public port", methods.iter().map(|method| method.name()).collect()),
            ("The peer port", topics),
            ("The market", commands),
        ] {
            let section = page.split("\n## ").find(|section| section.starts_with(heading)).unwrap();
            let first_cells =
                section.lines().filter_map(|row| row.strip_prefix('|')?.split('|').next());
            let listed = String::from_iter(first_cells);
            assert!(!names.is_empty());
            for name in names {
                assert!(listed.contains(&format!("`{name}`")), "docs/bounds.md lacks {name}");
            }
        }
    }
}

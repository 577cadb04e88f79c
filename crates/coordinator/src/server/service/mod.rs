//! The public gRPC service: a node's gateway, with each call charged to its connection.

mod methods;
mod read_costs;
mod work;

use std::sync::Arc;

use coppice_market::Receipt;
use coppice_proof::Address;
use coppice_protocol::{ApiError, SignedRequest};

pub(super) use self::read_costs::Outbox;
use super::door::{CALL, Class, Visitor};
use crate::Node;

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
    pub(super) fn new(node: Arc<Node>, visitor: Arc<Visitor>) -> Service {
        Service { node, visitor, outbox: Outbox::for_grpc() }
    }

    /// Makes a stranger a regular, if the market is waiting for its `request`.
    fn recognize(&self, request: &SignedRequest) {
        if self.visitor.class() == Class::Stranger
            && let Some(account) = self.node.writes.worker_behind(request)
        {
            self.promote(account);
        }
    }

    /// Makes the connection a regular of `account`.
    pub(super) fn promote(&self, account: Address) {
        self.visitor.promote(account, || self.node.writes.farm_size(account));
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

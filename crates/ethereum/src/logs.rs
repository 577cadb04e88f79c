//! Reading a contract's events.
//!
//! Logs go by height, and a node may lack any of them without a word: its index lags, or it has pruned
//! them. So whoever reads them checks them against a state, and takes no absence for an answer.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use alloy_primitives::B256;
use alloy_provider::Provider;
use alloy_rpc_types_eth::{Filter, Log};
use alloy_sol_types::SolEvent;
use coppice_proof::Address;

use crate::abi;
use crate::error::Error;
use crate::node::Node;

/// The most blocks whose logs are asked for at once.
const WIDEST: u64 = 5_000;

/// How many blocks' logs a node is thought to give at once. It halves at a failure, and grows back slowly.
#[derive(Clone, Debug)]
pub(crate) struct Width(Arc<AtomicU64>);

/// A contract's events of one kind, from the newest back. It asks only as far as it is read, so it needs
/// no older logs than its reader does.
#[derive(Debug)]
pub struct Events<'a, E> {
    node: &'a Node,
    width: &'a Width,
    filter: Filter,
    unread: Range<u64>,
    in_hand: Vec<(E, Log)>,
}

impl Default for Width {
    fn default() -> Self {
        Self(Arc::new(AtomicU64::new(WIDEST)))
    }
}

impl<'a, E: SolEvent> Events<'a, E> {
    /// Those whose first indexed field is among the `topics`, or all if there are none.
    pub(crate) fn new(
        (node, width): (&'a Node, &'a Width),
        contract: Address,
        topics: Vec<B256>,
        blocks: RangeInclusive<u64>,
    ) -> Self {
        let filter = Filter::new().address(abi::address(contract));
        let filter = filter.event_signature(E::SIGNATURE_HASH).topic1(topics);
        let unread = *blocks.start()..blocks.end() + 1;
        Self { node, width, filter, unread, in_hand: Vec::new() }
    }

    /// The event before the last that it gave.
    pub async fn earlier(&mut self) -> Result<Option<(E, Log)>, Error> {
        while self.in_hand.is_empty() && !self.unread.is_empty() {
            self.ask().await?;
        }
        Ok(self.in_hand.pop())
    }

    async fn ask(&mut self) -> Result<(), Error> {
        let (Range { start, end }, Width(width)) = (self.unread.clone(), self.width);
        let asked = width.load(Ordering::Relaxed).min(end - start);
        let filter = self.filter.clone().select(end - asked..=end - 1);
        match self.node.get_logs(&filter).await.map_err(Error::from) {
            Ok(logs) => {
                let events = logs.into_iter().map(|log| Ok((E::decode_log_data(log.data())?, log)));
                let events: alloy_sol_types::Result<_> = events.collect();
                self.in_hand = events.map_err(|it| Error::Node(it.to_string()))?;
                self.unread.end -= asked;
                width.fetch_max((asked + asked / 8 + 1).min(WIDEST), Ordering::Relaxed);
                Ok(())
            }
            // Providers share no code for a range that is too wide, and some only time out.
            Err(error) => {
                width.store(asked.div_ceil(2), Ordering::Relaxed);
                match error {
                    Error::Node(_) if asked > 1 => Ok(()),
                    Error::Node(why) => Err(lacking(format!("block {} ({why})", end - 1))),
                    error => Err(error),
                }
            }
        }
    }
}

/// The error for logs that must exist.
pub fn lacking(what: impl std::fmt::Display) -> Error {
    Error::Node(format!(
        "its logs lack {what}. If that lasts, use a node that keeps all logs since the deployment"
    ))
}

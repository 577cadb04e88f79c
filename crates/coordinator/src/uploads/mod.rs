//! How the bytes that a request names get a majority's votes, without ever entering the log.
//!
//! A coordinator that has the bytes of a wanted request is a *holder*. It has a worker sync and
//! check them, and puts its vote in its own stream ([`vote`]; [`batch`] for a batch). The market
//! decides at a majority of matching votes. Bytes come to a holder in one of two ways:
//!
//! - A client sends them to a worker at each of a majority, which it picks from the [`directory`].
//! - Another holder asks it to take a [`copy`]. The gateway of a client that sends only one copy
//!   asks a majority at once ([`relay`]). Any holder that sees no decision asks all the rest.
//!
//! Only a coordinator's own bytes make it act, never another's receipt. One that is behind,
//! overloaded or unable to check casts no vote. It never says "bad".

mod batch;
mod copy;
mod directory;
mod outbox;
mod relay;
mod vote;

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;

use coppice_market::{Blob, Market};
use coppice_protocol::log::Request;
use coppice_protocol::{ApiError, Opener, SignedRequest};
use coppice_worker::Pool;

pub(crate) use self::directory::Discovery;
pub(crate) use self::outbox::Outboxes;
pub(crate) use self::vote::Source;
use crate::log::{Identity, Log};
use crate::machine::Tasks;
use crate::replica::Replica;
use crate::storage::Storage;

/// A cheaper check than this is not worth moving to another machine.
const CHEAP_CHECK_MICROS: u64 = 1_000;

/// A properly signed request that names bytes.
pub(crate) struct Upload {
    pub(crate) sealed: SignedRequest,
    pub(crate) request: Request,
    pub(crate) blob: Blob,
}

impl Upload {
    pub(crate) fn open(sealed: SignedRequest, opener: &Opener) -> Result<Arc<Upload>, ApiError> {
        let request = Request::open(&sealed, opener)?;
        let blob = request.blob().ok_or_else(ApiError::misdirected)?;
        Ok(Arc::new(Upload { sealed, request, blob }))
    }

    /// Whether it is short and quick to check, and so is best checked wherever it is.
    fn is_light(&self, market: &Market) -> bool {
        let declaration = self.request.job().and_then(|job| market.declaration(job.batch.rollup));
        self.blob.is_short() && declaration.is_some_and(|it| it.check_micros < CHEAP_CHECK_MICROS)
    }

    fn is_batch(&self) -> bool {
        matches!(self.request, Request::Submit(_))
    }
}

/// This coordinator's part as a holder.
pub(crate) struct Uploads {
    pub(crate) identity: Arc<Identity>,
    pub(crate) opener: Arc<Opener>,
    pub(crate) log: Arc<Log>,
    pub(crate) replica: Arc<Replica>,
    pub(crate) storage: Arc<Storage>,
    pub(crate) discovery: Arc<Discovery>,
    /// Counts relayed uploads, so that the members take turns as their holders.
    pub(crate) turn: AtomicUsize,
    pub(crate) outboxes: Outboxes,
    pub(crate) quick_pool: Pool,
    pub(crate) tasks: Tasks,
}

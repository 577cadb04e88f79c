//! Says that every lease has gone silent.

use std::sync::Arc;

use async_trait::async_trait;
use coppice_market::{Hint, LeaseId};
use coppice_proof::Depth;
use coppice_protocol::log::{NodeSigned, Record};

use super::trial::DEPTH;
use super::{Rogue, Seat, trial};
use crate::network::Tamper;
use crate::stage::first_batch;

struct HintsAtEveryone(Arc<Seat>);

impl Tamper for HintsAtEveryone {}

#[async_trait]
impl Rogue for HintsAtEveryone {
    fn new(seat: Arc<Seat>) -> Self {
        Self(seat)
    }

    async fn meddle(&self) {
        let (seat, network) = (&self.0, self.0.network());
        let jobs = Depth::new(DEPTH).unwrap().tree().positions().map(|it| first_batch().job(it));
        let leases = jobs.flat_map(|job| (0..32).map(move |attempt| LeaseId { job, attempt }));
        let leases = leases.collect();
        let hint = Hint { coordinator: seat.key.address(), leases };
        seat.propose(Record::Hint(NodeSigned::new(&seat.key, network, hint))).await;
    }
}

#[tokio::test(start_paused = true)]
async fn costs_only_a_bounded_amount_of_work() {
    trial::<HintsAtEveryone>().await;
}

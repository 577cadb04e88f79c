//! Says that every lease has gone silent.

use std::sync::Arc;

use async_trait::async_trait;
use coppice_coordinator::log::{Record, Sealed};
use coppice_market::{Claim, Hint};

use super::{Rogue, Seat, trial};
use crate::network::Tamper;

struct HintsAtEveryone(Arc<Seat>);

impl Tamper for HintsAtEveryone {}

#[async_trait]
impl Rogue for HintsAtEveryone {
    fn new(seat: Arc<Seat>) -> Self {
        Self(seat)
    }

    async fn meddle(&self) {
        let (seat, network) = (&self.0, self.0.network());
        let claims = seat.overheard().into_iter().filter_map(|it| it.open::<Claim>(network).ok());
        let leases = claims.map(|claim| claim.request.lease).collect();
        let hint = Hint { coordinator: seat.key.address(), leases };
        seat.propose(Record::Hint(Sealed::new(&seat.key, network, hint))).await;
    }
}

#[tokio::test(start_paused = true)]
async fn costs_only_a_bounded_amount_of_work() {
    trial::<HintsAtEveryone>().await;
}

//! A client that keeps asking every node how it is, as monitoring does, and follows the members.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join;
use tokio::time::sleep;

use super::connect;
use crate::network::Place;
use crate::process::Process;
use crate::world::World;

const STATUS_PAUSE: Duration = Duration::from_millis(200);
const MEMBERS_PAUSE: Duration = Duration::from_secs(1);

pub(crate) struct Monitor {
    /// The serial of the latest era that it has confirmed.
    confirmed: Rc<Cell<u64>>,
}

impl Monitor {
    pub(crate) const PLACE: Place = Place::Site(0);

    /// It runs until the end.
    pub(crate) fn start(world: &World) -> Self {
        let (plot, network) = (world.plot.clone(), world.network.clone());
        let confirmed = Rc::<Cell<u64>>::default();
        let shared = confirmed.clone();
        world.add_bystander(Process::start(world.now(), plot.seed.0, async move {
            let client = connect(&plot, &network, 0);
            let asking = async {
                loop {
                    client.node_statuses().await;
                    sleep(STATUS_PAUSE).await;
                }
            };
            let following = async {
                loop {
                    if let Ok(membership) = client.agreed_membership().await {
                        shared.set(membership.present().serial);
                    }
                    sleep(MEMBERS_PAUSE).await;
                }
            };
            join(asking, following).await.0
        }));
        Self { confirmed }
    }

    /// Whether it has confirmed every change that any node's anchor has.
    pub(crate) fn knows_the_members(&self, world: &World) -> bool {
        world.hosts().all(|host| host.anchor.saved().latest().serial <= self.confirmed.get())
    }
}

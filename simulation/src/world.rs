//! The machines, the network between them, and the time.

use std::cell::{Cell, RefCell, RefMut};
use std::future::poll_fn;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use anyhow::{Context, Result};
use coppice_market::Quorum;

use crate::host::Host;
use crate::network::{Network, Place, SITES};
use crate::plot::Plot;
use crate::witness;

pub(crate) struct World {
    pub(crate) plot: Arc<Plot>,
    pub(crate) network: Network,
    hosts: Vec<RefCell<Host>>,
    now: Cell<Duration>,
}

impl World {
    pub(crate) fn new(plot: Plot) -> Self {
        let network = Network::new(plot.jitter, plot.seed.draws("network", 0));
        let plot = Arc::new(plot);
        let hosts = (0..plot.keys.len()).map(|number| Host::new(number, &plot, &network).into());
        Self { hosts: hosts.collect(), plot, network, now: Cell::default() }
    }

    pub(crate) fn now(&self) -> Duration {
        self.now.get()
    }

    /// Runs the network and every coordinator for one tick.
    pub(crate) fn run(&self) -> Result<()> {
        let (now, tick) = (self.now(), self.plot.tick);
        self.network.run(now, tick);
        for mut host in self.hosts() {
            witness::turn_to(now, Some(host.number));
            host.run(now).with_context(|| format!("node {} stopped", host.number))?;
        }
        witness::turn_to(now, None);
        self.now.set(now + tick);
        Ok(())
    }

    pub(crate) fn host(&self, number: usize) -> RefMut<'_, Host> {
        self.hosts[number].borrow_mut()
    }

    pub(crate) fn hosts(&self) -> impl Iterator<Item = RefMut<'_, Host>> {
        self.hosts.iter().map(RefCell::borrow_mut)
    }

    pub(crate) fn places(&self) -> impl Iterator<Item = Place> + Clone + use<> {
        (0..self.hosts.len()).map(Place::Node).chain((0..SITES).map(Place::Site))
    }

    /// The node that leads in the latest term, by its own account.
    pub(crate) fn leader(&self) -> Option<usize> {
        let statuses = self.hosts().filter_map(|host| Some((host.node()?.status(), host.number)));
        let leaders = statuses.filter(|(status, _)| status.leader == Some(status.coordinator));
        leaders.max_by_key(|(status, _)| status.term).map(|(_, number)| number)
    }

    pub(crate) fn quorum(&self) -> Quorum {
        Quorum::of([self.plot.keys.iter().map(|key| key.address()).collect()])
    }

    /// Whether those who have lost data would still be a minority if `number` did. The design
    /// promises nothing otherwise.
    pub(crate) fn can_spare(&self, number: usize) -> bool {
        let lost =
            self.hosts().filter(|host| host.number == number || !host.has_everything());
        lost.count() <= self.plot.largest_minority()
    }

    /// For those who run outside any process, and are polled on every tick.
    pub(crate) async fn until(&self, mut is_so: impl FnMut() -> bool) {
        poll_fn(|_| if is_so() { Poll::Ready(()) } else { Poll::Pending }).await;
    }

    pub(crate) async fn sleep(&self, length: Duration) {
        let end = self.now() + length;
        self.until(|| self.now() >= end).await;
    }
}

impl Drop for World {
    fn drop(&mut self) {
        self.hosts.clear();
        self.network.clear();
    }
}

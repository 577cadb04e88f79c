//! A scheduler, and as much of a market and a fleet as it takes to prove batches.

use std::collections::{BTreeMap, BTreeSet};

use coppice_proof::{
    BatchId, Capabilities, JobId, JobSpan, LeaseId, LeaseTime, Position, Sequence, Span,
    SystemName, Timestamp, Tree,
};
use coppice_scheduler::*;

const TICK: Span = Span(100);
pub(crate) const LEAF: Span = Span(4_000);
pub(crate) const MERGE: Span = Span(300);

/// What becomes of an offer.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Fate {
    Proved,
    Stalls,
    GivenBack,
    Lapses,
}

struct Lease {
    id: LeaseId,
    offer: Offer,
    ends_at: LeaseTime,
    ending: Ending,
    is_claimed: bool,
}

pub(crate) struct World {
    pub scheduler: Scheduler,
    pub now: Now,
    pub fate: Box<dyn FnMut(&Offer) -> Fate>,
    /// Every offer so far.
    pub offers: Vec<Offer>,
    pub max_height: u8,
    system: SystemName,
    machines: BTreeMap<MachineId, (Slots, Capabilities)>,
    /// Each open batch's tree and proved jobs.
    batches: BTreeMap<BatchId, (Tree, BTreeSet<Position>)>,
    sequences: BTreeMap<&'static str, u64>,
    attempts: BTreeMap<JobId, u32>,
    leases: Vec<Lease>,
}

pub(crate) fn span_of(offer: &Offer) -> JobSpan {
    JobSpan { top: offer.job.position, height: offer.height }
}

impl World {
    /// So many machines of so many slots, each with a prover of its own.
    pub(crate) fn new(fleet: &[(u32, u32)]) -> World {
        let system: SystemName = "stand-in".parse().expect("a name");
        let network = Network { policy: Policy::Race, tick: TICK, lease_allowance: Span(10_000) };
        let mut world = World {
            scheduler: Scheduler::new(Params::DEFAULT, network, [system]),
            now: Now::default(),
            fate: Box::new(|_| Fate::Proved),
            offers: Vec::new(),
            max_height: 5,
            system,
            machines: BTreeMap::new(),
            batches: BTreeMap::new(),
            sequences: BTreeMap::new(),
            attempts: BTreeMap::new(),
            leases: Vec::new(),
        };
        for &(count, slots) in fleet {
            (0..count).for_each(|_| world.join(slots, Capabilities::ALL));
        }
        world
    }

    pub(crate) fn join(&mut self, free: u32, has: Capabilities) {
        let id = MachineId { prover: self.machines.len() as u32, index: 0 };
        self.scheduler.add_machine(self.system, id);
        self.machines.insert(id, (Slots { busy: 0, free }, has));
        self.take(id, 0);
    }

    pub(crate) fn slots_of(&self, id: MachineId) -> u32 {
        self.machines[&id].0.busy + self.machines[&id].0.free
    }

    pub(crate) fn free_slots(&self) -> u32 {
        self.machines.values().map(|(slots, _)| slots.free).sum()
    }

    fn take(&mut self, id: MachineId, slots: i32) {
        let (own, has) = self.machines.get_mut(&id).expect("it has joined");
        own.busy = own.busy.checked_add_signed(slots).expect("it held them");
        own.free = own.free.checked_add_signed(-slots).expect("an offer takes only free slots");
        self.scheduler.set_slots(self.system, id, *own, *has);
    }

    pub(crate) fn submit(&mut self, rollup: &'static str, leaves: u16, window: Span) -> BatchId {
        let sequence = self.sequences.entry(rollup).or_default();
        let id = BatchId::new(rollup.parse().expect("a name"), Sequence(*sequence));
        *sequence += 1;
        let terms = RollupTerms { system: self.system, window, hurry: true, backlog_limit: 20 };
        self.scheduler.add_rollup(id.rollup, terms);
        let work = BatchWork {
            leaves: vec![LEAF; leaves.into()],
            merge: MERGE,
            needs: Capabilities::NONE,
            price: 0,
            max_height: self.max_height,
        };
        self.scheduler.add_batch(id, work, self.now.time + window);
        self.batches.insert(id, (Tree::new(leaves).expect("a tree"), BTreeSet::new()));
        id
    }

    /// Proves a batch, and gives the offers that it took and its time.
    pub(crate) fn prove(&mut self, leaves: u16, window: Span) -> (Vec<Offer>, Span) {
        let (first, start) = (self.offers.len(), self.now.lease);
        self.submit("tern", leaves, window);
        self.finish();
        (self.offers[first..].to_vec(), self.now.lease - start)
    }

    pub(crate) fn finish(&mut self) {
        let limit = self.now.lease + Span::seconds(3_600);
        while self.batches.values().any(|(tree, proved)| !proved.contains(&tree.root())) {
            assert!(self.now.lease < limit, "a job has been forgotten");
            self.wait(TICK);
        }
    }

    pub(crate) fn wait(&mut self, time: Span) {
        for _ in 0..time.0 / TICK.0 {
            self.make_offers();
            let lease = self.now.lease + TICK;
            self.now = Now { lease, time: Timestamp(lease.0), ..self.now };
            self.scheduler.tick(self.now);
            for it in self.leases.iter_mut().filter(|it| !it.is_claimed) {
                it.is_claimed = true;
                self.scheduler.lease_changed(it.id, LeaseEvent::Claimed);
            }
            while let Some(index) = self.leases.iter().position(|it| it.ends_at <= lease) {
                let ended = self.leases.remove(index);
                self.end(&ended, ended.ending);
            }
            self.scheduler.assert_consistent();
        }
    }

    fn make_offers(&mut self) {
        while let Some(single) = self.scheduler.next_offer(|_| true) {
            let offer = self.scheduler.widen(single, false, |it| !self.involves(it));
            let (span, (tree, proved)) = (span_of(&offer), &self.batches[&offer.job.batch]);
            let row = span.row(*tree).count() as u32;
            assert!(span.fits(*tree) && offer.height <= self.max_height && offer.slots <= row);
            assert!(span.jobs(*tree).all(|it| !proved.contains(&it)), "{offer:?} is proved again");
            let mut children = span.row(*tree).filter_map(|it| tree.children(it)).flatten();
            assert!(children.all(|it| proved.contains(&it)), "{offer:?} is not ready");
            let slots = self.slots_of(offer.machine);
            assert!(row <= if slots > 1 { 2 * slots } else { 1 }, "{offer:?} is too long");

            let attempt = self.attempts.entry(offer.job).or_default();
            let id = LeaseId { job: offer.job, attempt: std::mem::replace(attempt, *attempt + 1) };
            self.scheduler.lease_started(&offer, id.attempt, self.now.lease);
            self.take(offer.machine, offer.slots as i32);
            let each = if span.row_level() == 0 { LEAF } else { MERGE };
            let proving = each.scaled(row.div_ceil(offer.slots).into(), 1)
                + MERGE.scaled(offer.height.into(), 1);
            let fate = (self.fate)(&offer);
            let (time, ending) = match fate {
                Fate::Proved => (proving + TICK.scaled(2, 1), Ending::Proved),
                Fate::Stalls => (offer.to_expiry, Ending::Expired),
                Fate::GivenBack => (Span(500), Ending::Declined),
                Fate::Lapses => (Span(2_000), Ending::Declined),
            };
            let (ends_at, is_claimed) = (self.now.lease + time, fate == Fate::Lapses);
            self.leases.push(Lease { id, offer, ends_at, ending, is_claimed });
            self.offers.push(offer);
        }
    }

    fn involves(&self, offer: &Offer) -> bool {
        let tree = self.batches[&offer.job.batch].0;
        let own = self.leases.iter().map(|it| &it.offer).filter(|it| it.machine == offer.machine);
        own.filter(|it| it.job.batch == offer.job.batch)
            .any(|it| span_of(offer).row(tree).any(|job| span_of(it).contains(job)))
    }

    fn end(&mut self, lease: &Lease, ending: Ending) {
        let (batch, top) = (lease.id.job.batch, lease.id.job.position);
        self.scheduler.lease_changed(lease.id, LeaseEvent::Ended(ending));
        self.take(lease.offer.machine, -(lease.offer.slots as i32));
        let (tree, proved) = self.batches.get_mut(&batch).expect("no batch is closed");
        if ending != Ending::Proved || proved.contains(&top) {
            return;
        }
        for job in span_of(&lease.offer).jobs(*tree) {
            proved.insert(job);
            self.scheduler.job_proved(batch.job(job));
        }
        let is_ready =
            |&it: &_| tree.children(it).into_iter().flatten().all(|it| proved.contains(&it));
        if let Some(parent) = tree.parent(top).filter(is_ready) {
            self.scheduler.job_ready(batch.job(parent), self.now.lease);
        }
        let is_outrun = |it: &mut Lease| {
            it.id.job.batch == batch
                && it.ending == Ending::Proved
                && proved.contains(&it.id.job.position)
        };
        for loser in Vec::from_iter(self.leases.extract_if(.., is_outrun)) {
            self.end(&loser, Ending::Outrun);
        }
    }
}

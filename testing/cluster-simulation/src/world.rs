//! The machines, the network between them, and the time.

use std::cell::{Cell, RefCell, RefMut};
use std::collections::BTreeSet;
use std::future::poll_fn;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use anyhow::{Context, Result};
use coppice_consensus::Doubt;
use coppice_consensus::LogIndex;
use coppice_coordinator::NodeError;
use coppice_coordinator::machine::MemoryAnchors;
use coppice_market::{Membership, Proposal, Quorum};
use coppice_proof::Address;
use coppice_protocol::{Anchor, Key};
use coppice_telemetry::Monitored;
use coppice_testbed::sign_rollback;

use crate::clients::administrator::{Change, until_complete};
use crate::clients::connect;
use crate::faults::theft;
use crate::host::{Duty, Host};
use crate::log_watch;
use crate::network::{Network, Place, SITES};
use crate::plot::{Plot, member};
use crate::process::Process;

pub(crate) struct World {
    pub(crate) plot: Arc<Plot>,
    pub(crate) network: Network,
    hosts: Vec<RefCell<Host>>,
    /// The members and, during a change, those to come.
    members: RefCell<Vec<BTreeSet<usize>>>,
    /// The last entry that any node has applied, and its market's membership then.
    membership: RefCell<(LogIndex, Membership)>,
    administrator: RefCell<Option<Process<Result<()>>>>,
    departed: RefCell<Vec<Process<Result<()>>>>,
    /// Thieves, and clients that a fault has started.
    bystanders: RefCell<Vec<Process<()>>>,
    /// How to end each fault that would otherwise last for good.
    cures: RefCell<Vec<Cure>>,
    has_changed_members: Cell<bool>,
    /// Set from a loss of every disk until the members have recovered. No more data may be lost meanwhile.
    pub(crate) is_rolling_back: Cell<bool>,
    /// The last signed rollback's serial, and the member whose log it names. No other log need reach as far.
    rollback_source: Cell<Option<(u64, Address)>>,
    now: Cell<Duration>,
}

type Cure = Box<dyn FnOnce(&World)>;

impl World {
    pub(crate) fn new(plot: Plot) -> Self {
        let network = Network::new(plot.jitter, plot.seed.draws("network", 0));
        let plot = Arc::new(plot);
        let hosts = (0..plot.keys.len()).map(|number| Host::new(number, &plot, &network).into());
        Self {
            hosts: hosts.collect(),
            members: vec![(0..plot.size()).collect()].into(),
            membership: (LogIndex(0), Anchor::of_founders(&plot.genesis).membership()).into(),
            administrator: RefCell::default(),
            departed: RefCell::default(),
            bystanders: RefCell::default(),
            cures: RefCell::default(),
            has_changed_members: Cell::default(),
            is_rolling_back: Cell::default(),
            rollback_source: Cell::default(),
            plot,
            network,
            now: Cell::default(),
        }
    }

    pub(crate) fn now(&self) -> Duration {
        self.now.get()
    }

    /// Runs the network and every coordinator for one tick.
    pub(crate) fn run(&self) -> Result<()> {
        let (now, tick) = (self.now(), self.plot.tick);
        self.network.run(now, tick);
        for mut host in self.hosts() {
            log_watch::turn_to(now, Some(host.number));
            let is_to_stay =
                self.members.borrow().last().is_some_and(|it| it.contains(&host.number));
            match host.run(now) {
                // A rollback may make the key a member's again, so no thief gets it.
                Err(NodeError::Removed(_)) if self.plot.has_rollbacks() => {
                    host.duty = Duty::Retired
                }
                Err(NodeError::Removed(_)) if !is_to_stay => {
                    host.duty = Duty::Retired;
                    let thief = theft::start(host.number, &self.plot, &self.network, now);
                    self.add_bystander(thief);
                }
                exit => exit.with_context(|| format!("node {} stopped", host.number))?,
            }
        }
        log_watch::turn_to(now, None);
        self.bystanders.borrow_mut().iter_mut().for_each(|it| _ = it.run(now, tick));
        self.note_membership();
        self.run_administrator()?;
        self.resume_small_eras();
        self.resume_after_wrong_clocks();
        self.now.set(now + tick);
        Ok(())
    }

    pub(crate) fn host(&self, number: usize) -> RefMut<'_, Host> {
        self.hosts[number].borrow_mut()
    }

    /// Those that are meant to be running.
    pub(crate) fn hosts(&self) -> impl Iterator<Item = RefMut<'_, Host>> {
        self.hosts.iter().map(RefCell::borrow_mut).filter(|host| host.duty == Duty::Enlisted)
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

    /// A majority of the members and, if a change is afoot, of those to come.
    pub(crate) fn quorum(&self) -> Quorum {
        let addresses =
            |set: &BTreeSet<usize>| set.iter().map(|it| self.plot.address(*it)).collect();
        Quorum::of(self.members.borrow().iter().map(addresses))
    }

    /// Whether `number` may lose its data: those that have done so must stay a minority, or the
    /// design promises nothing. Nor does it if a rollback's backup is destroyed before that is in force.
    pub(crate) fn can_spare(&self, number: usize) -> bool {
        let others = self.hosts().filter(|host| host.number != number && host.is_reliable());
        let others: Vec<_> = others.map(|host| self.plot.address(host.number)).collect();
        let holds_the_backup = self.rollback_source.get().is_some_and(|(serial, holder)| {
            holder == self.plot.address(number)
                && self.membership.borrow().1.present().serial < serial
        });
        self.quorum().is_met(|member| others.contains(&member)) && !holds_the_backup
    }

    /// Whether `old_disks` allows `number` to have an old or empty disk as well.
    pub(crate) fn allows_old_disk(&self, number: usize) -> bool {
        let others = self.hosts().filter(|host| host.number != number && host.has_old_disk).count();
        self.plot.genesis.old_disks.is_none_or(|most| others < most.into())
    }

    /// The members and, during a change, those to come.
    pub(crate) fn member_sets(&self) -> Vec<BTreeSet<usize>> {
        self.members.borrow().clone()
    }

    pub(crate) fn add_bystander(&self, process: Process<()>) {
        self.bystanders.borrow_mut().push(process);
    }

    pub(crate) fn add_casualty(&self, number: usize, cure: impl FnOnce(&World) + 'static) {
        self.host(number).is_casualty = true;
        self.cures.borrow_mut().push(Box::new(cure));
    }

    /// Brings back those that had failed for good, and says whether there were any.
    pub(crate) fn cure_casualties(&self) -> bool {
        let cures = self.cures.take();
        let were_any = !cures.is_empty();
        cures.into_iter().for_each(|cure| cure(self));
        self.hosts.iter().for_each(|host| host.borrow_mut().is_casualty = false);
        were_any
    }

    /// Whether the guarantees promise service without the casualties: a majority has only had its
    /// processes restarted, or as many answer as `old_disks` asks for.
    pub(crate) fn owes_service(&self) -> bool {
        let count = |set: &BTreeSet<usize>, counts: fn(&Host) -> bool| {
            set.iter().map(|it| self.host(*it)).filter(|it| !it.is_casualty && counts(it)).count()
        };
        // For a start after reboots, a leaver counts until some anchor shows it as removed.
        let anchors = self.hosts().filter(|it| !it.is_casualty).map(|it| it.anchor.saved());
        let anchor = anchors.max_by_key(|it| it.present().serial).expect("there are members");
        let is_anchored = |it: &usize| anchor.present().includes(self.plot.address(*it));
        let mut sets = self.member_sets();
        sets.push((0..self.hosts.len()).filter(is_anchored).collect());
        let stayed_up =
            |set: &BTreeSet<usize>| 2 * count(set, |it| it.has_served_since_reboot) > set.len();
        let enough_answer = |set: &BTreeSet<usize>| {
            let majority = set.len() / 2 + 1;
            self.plot.genesis.old_disks.is_some_and(|old| {
                count(set, |_| true) >= majority.max(set.len() - majority + usize::from(old) + 1)
            })
        };
        self.member_sets().iter().all(stayed_up) || sets.iter().all(enough_answer)
    }

    /// The keys that thieves hold.
    pub(crate) fn stolen_keys(&self) -> Vec<Address> {
        let retired = self.hosts.iter().map(RefCell::borrow).filter(|it| it.duty == Duty::Retired);
        retired.map(|host| self.plot.address(host.number)).collect()
    }

    pub(crate) fn spare(&self) -> Option<usize> {
        self.hosts.iter().position(|host| host.borrow().duty == Duty::Spare)
    }

    pub(crate) fn spares(&self) -> Vec<usize> {
        (0..self.hosts.len()).filter(|it| self.host(*it).duty == Duty::Spare).collect()
    }

    pub(crate) fn has_only_known_founders(&self) -> bool {
        !self.has_changed_members.get()
    }

    /// Starts the newcomers, each with a copy of the latest trust anchor, and an administrator to
    /// see the change through.
    pub(crate) fn change_members(&self, mut change: Change) {
        let with_ghost = change.members.iter().copied().chain([self.hosts.len()]).collect();
        change.has_false_start &= self.may_change_to(&with_ghost);
        let anchors = self.hosts().map(|host| host.anchor.saved());
        let anchor = anchors.max_by_key(|it| it.present().serial).expect("there are members");
        for mut host in change.members.iter().map(|member| self.host(*member)) {
            if host.duty == Duty::Spare {
                (host.duty, host.anchor) =
                    (Duty::Enlisted, Arc::new(MemoryAnchors::new(anchor.clone())));
            }
        }
        self.has_changed_members.set(true);
        self.members.borrow_mut().push(change.members.clone());
        let work = change.carry_out(self.plot.clone(), self.network.clone(), self.now());
        self.administrator.replace(Some(Process::start(self.now(), self.plot.seed.0, work)));
    }

    /// Whether the gateways would take a consent to `members`, of whom false Ethereum nodes mislead only a minority.
    pub(crate) fn may_change_to(&self, members: &BTreeSet<usize>) -> bool {
        let (known, proposal) = (self.membership.borrow(), self.propose(members));
        let liars = self.plot.ethereum.iter().flat_map(|it| &it.liars);
        self.plot.genesis.shapes().check(&known.1, &proposal).is_ok()
            && 2 * liars.filter(|it| members.contains(it)).count() < members.len().max(1)
            && self.may_grow_before(members, |_| true)
    }

    /// Whether the change under way is a growth that cannot do without a casualty.
    pub(crate) fn growth_awaits_a_casualty(&self) -> bool {
        let coming = self.member_sets().into_iter().nth(1);
        coming.is_some_and(|it| !self.may_grow_before(&it, |host| !host.is_casualty))
    }

    fn may_grow_before(&self, members: &BTreeSet<usize>, is_witness: fn(&Host) -> bool) -> bool {
        let savers =
            self.hosts().filter(|it| is_witness(it)).map(|it| self.plot.address(it.number));
        let (known, proposal) = (self.membership.borrow(), self.propose(members));
        known.1.outgrown(&proposal, self.plot.genesis.old_disks, &savers.collect()).is_none()
    }

    fn propose(&self, members: &BTreeSet<usize>) -> Proposal {
        let ghost = Key::from_seed(b"ghost");
        let card = |it: &usize| member(*it, self.plot.keys.get(*it).unwrap_or(&ghost));
        self.membership.borrow().1.propose(members.iter().map(card).collect())
    }

    fn note_membership(&self) {
        let mut known = self.membership.borrow_mut();
        for node in self.hosts().filter_map(|host| host.node()) {
            node.inspect(|market, applied| {
                if applied > known.0 {
                    *known = (applied, market.membership().clone());
                }
            });
        }
    }

    /// The members sign a rollback that loses nothing, install it and restart. Says whether they
    /// could: every anchor must be at the present era.
    pub(crate) fn roll_back(&self) -> bool {
        let anchors: Vec<_> = self.hosts().map(|host| host.anchor.saved()).collect();
        let is_settled = |it: &Anchor| [it.present(), it.latest()] == [anchors[0].present(); 2];
        let members = self.member_sets().remove(0);
        let is_present = members.iter().map(|it| self.plot.address(*it)).collect::<BTreeSet<_>>()
            == anchors[0].present().addresses();
        if self.is_changing_members() || !is_present || !anchors.iter().all(is_settled) {
            return false;
        }
        let machines = Vec::from_iter(self.hosts().map(|host| host.signatory()));
        let Some(rollback) = sign_rollback(&self.plot.genesis, &machines, 0) else { return false };
        self.hosts().for_each(|mut host| host.install(rollback.clone(), self.now()));
        self.rollback_source.set(Some((rollback.serial(), rollback.backup().holder)));
        self.has_changed_members.set(true);
        self.members.borrow_mut().push(members);
        let (plot, network) = (self.plot.clone(), self.network.clone());
        let work =
            async move { until_complete(&connect(&plot, &network, 0), rollback.serial()).await };
        self.administrator.replace(Some(Process::start(self.now(), self.plot.seed.0, work)));
        true
    }

    /// Forgets the change under way and all that was applied, since the network goes on from `members`.
    pub(crate) fn begin_again(&self, members: BTreeSet<usize>) {
        self.departed.borrow_mut().extend(self.administrator.take());
        self.members.replace(vec![members]);
        self.membership.borrow_mut().0 = LogIndex(0);
    }

    /// The operators of a network of one or two give their word once after a reboot, and only truthfully.
    /// No larger network gets any, and nor does a process that has only restarted.
    fn resume_small_eras(&self) {
        let is_due = |host: &RefMut<Host>| {
            host.may_get_word && host.node().is_some_and(|it| !it.is_past_gate())
        };
        for number in Vec::from_iter(self.hosts().filter(is_due).map(|it| it.number)) {
            let eras = self.hosts().map(|it| it.anchor.saved().latest().clone());
            let latest = eras.max_by_key(|it| it.serial).expect("there are members");
            let mut host = self.host(number);
            // A machine that has only rebooted may have done so before it saved the latest change.
            if latest.members.len() <= Membership::SMALL_ERA
                && (!host.has_old_disk || host.anchor.saved().latest().serial == latest.serial)
            {
                host.give_word(self.now());
                host.may_get_word = false;
            }
        }
    }

    /// A clock that has been stepped far can make a sound disk look expired. Its operator then gives the word.
    fn resume_after_wrong_clocks(&self) {
        for host in self.hosts().filter(|it| it.has_had_wrong_clock && !it.has_old_disk) {
            let node = host.node().filter(|it| !it.is_past_gate());
            let is_misdated = |why: String| {
                [Doubt::Expired, Doubt::ClockWentBack]
                    .iter()
                    .any(|it| why.contains(&it.to_string()))
            };
            if node.is_some_and(|it| it.readiness().is_err_and(is_misdated)) {
                host.give_word(self.now());
            }
        }
    }

    /// A change lasts until those whom it removed have stopped.
    pub(crate) fn is_changing_members(&self) -> bool {
        self.members.borrow().len() > 1 || !self.leavers().is_empty()
    }

    /// The nodes that are no members and have not stopped, but for those that have failed for good.
    pub(crate) fn leavers(&self) -> Vec<usize> {
        let is_member = |node| self.members.borrow().iter().any(|set| set.contains(&node));
        let hosts = self.hosts().filter(|host| !host.is_casualty && !is_member(host.number));
        hosts.map(|host| host.number).collect()
    }

    fn run_administrator(&self) -> Result<()> {
        let mut administrator = self.administrator.borrow_mut();
        if let Some(exit) = administrator.as_mut().and_then(|it| it.run(self.now(), self.plot.tick))
        {
            exit.context("the members could not be changed")?;
            self.members.borrow_mut().remove(0);
            // Dropping a process while the run goes on would close its connections in any order.
            self.departed.borrow_mut().extend(administrator.take());
        }
        Ok(())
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
        self.administrator.take();
        self.departed.take();
        self.bystanders.take();
        self.network.clear();
    }
}

//! Keeping the prover fit for offers: staked, announced and not paused.
//!
//! The upkeep remembers nothing that it sent. It reads how things stand and mends what differs, so
//! a lost answer, a restart and a lapse all take the same path. While all is well it writes nothing.
//!
//! A machine's name belongs to the process that announced itself last, as with the fencing of static
//! members in Kafka. So a restart needs no timeout, and of two live daemons the older one stops.
//! Each announcement has the serial that was read with the name's holder, as in compare-and-swap,
//! so the older one cannot take the name back by accident.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use coppice_client::{Error, Refill, Signer};
use coppice_market::{AccountView, Amount, Conditions, ProverView, RefusalCode, Standing};
use coppice_proof::{StandIn, SystemName};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::retry::until_answered;
use crate::stake_target::StakeTarget;
use crate::{Config, DaemonError, Executor};

/// The instance that takes a name only to stop its daemon.
pub(crate) const DRAINED: u64 = u64::MAX;
/// How often a prover that is short of its stake target looks for money that was sent to it, and
/// one machine of a farm for slashes of the others.
const FUNDS_INTERVAL: Duration = Duration::from_secs(10);

/// How long leaving may be held up by saying so. If the market never hears, one offer lapses.
const FAREWELL: Duration = Duration::from_secs(5);

/// How long to wait before reading the name again, after another announcement came first.
const CLASH_PAUSE: Duration = Duration::from_millis(50);

/// How often a second coordinator is asked whether offers reach this machine. Each time costs a connection.
const CHECKUP_INTERVAL: Duration = Duration::from_secs(60);

/// No top-up takes the stake above `most`, until this is `lifted`.
pub(crate) struct StakeCap {
    pub(crate) most: Amount,
    pub(crate) lifted: CancellationToken,
}

pub(crate) struct Upkeep {
    signer: Signer,
    config: Config,
    stake_target: Mutex<Option<StakeTarget>>,
    stake_cap: Option<StakeCap>,
    executor: Arc<dyn Executor>,
    /// How many of its slots are to be announced.
    slots: AtomicU32,
    doubt: Notify,
    income: Notify,
    neglect: Notify,
    /// Whether the market has had this process's announcement.
    had_name: AtomicBool,
}

/// A network that has yet to upgrade refuses the recursive stand-in. Its upgrade brings a capability
/// too, for which the machine announces itself again.
fn as_in_release_0_3(systems: &[SystemName]) -> Vec<SystemName> {
    systems.iter().copied().filter(|&name| name != StandIn::recursive_name()).collect()
}

impl Upkeep {
    pub(crate) fn new(signer: Signer, config: Config, executor: Arc<dyn Executor>) -> Self {
        let (doubt, income, neglect, had_name) = Default::default();
        let slots = AtomicU32::new(config.slots);
        let stake_target = Mutex::new(config.stake_target.map(StakeTarget::new));
        Self {
            signer,
            config,
            stake_target,
            stake_cap: None,
            executor,
            slots,
            doubt,
            income,
            neglect,
            had_name,
        }
    }

    pub(crate) fn with_stake_cap(self, stake_cap: Option<StakeCap>) -> Self {
        Self { stake_cap, ..self }
    }

    /// Asks for a look, because something may be amiss.
    pub(crate) fn review(&self) {
        self.doubt.notify_one();
    }

    /// Has so many `slots` announced from now on.
    pub(crate) fn set_slots(&self, slots: u32) {
        if self.slots.swap(slots, Relaxed) != slots {
            self.review();
        }
    }

    pub(crate) fn has_had_name(&self) -> bool {
        self.had_name.load(Relaxed)
    }

    /// Says that the balance has grown.
    pub(crate) fn earned(&self) {
        self.income.notify_one();
    }

    /// Whether the market sees the prover as it should, with these `systems`.
    pub(crate) fn is_announced(&self, prover: Option<&ProverView>, systems: &[SystemName]) -> bool {
        prover.is_some_and(|prover| {
            // A network drops the capabilities that it does not know, and may have been upgraded since.
            let unannounced = prover.unannounced_capabilities;
            prover.instance == self.signer.instance()
                && unannounced.without(self.executor.capabilities()) == unannounced
                && prover.slots == self.slots.load(Relaxed)
                && (prover.systems == systems || prover.systems == as_in_release_0_3(systems))
                && prover.standing != Standing::Paused
        })
    }

    /// Whether another process has announced itself as this machine since this one did. A machine
    /// that was replaced while it was away has no instance, and no slots.
    fn is_superseded(&self, view: &ProverView) -> bool {
        self.had_name.load(Relaxed)
            && view.instance != self.signer.instance()
            && (view.instance != 0 || view.slots > 0)
    }

    /// How this process ends if the `view` is true. The word that stops it also says why, since a later
    /// question may get no answer.
    fn ending(&self, view: &ProverView) -> Option<Result<(), DaemonError>> {
        let is_drained = view.instance == DRAINED;
        self.is_superseded(view).then(|| is_drained.then_some(()).ok_or(DaemonError::NameTaken))
    }

    /// Runs until the machine is drained, or else until the network refuses something or the name is taken.
    pub(crate) async fn run(&self) -> Result<(), DaemonError> {
        tokio::select! {
            biased;
            ended = self.keep_fit() => ended,
            never = self.check_up() => match never {},
        }
    }

    /// Waits until the gateway may be keeping work from this machine.
    pub(crate) async fn neglected(&self) {
        self.neglect.notified().await;
    }

    /// A gateway that hides or spoils offers lets them lapse. So the machine is paused, or has had to
    /// announce itself again. That also has innocent causes, but another gateway does no harm.
    async fn check_up(&self) -> Infallible {
        let (client, machine, mut serial) = (self.signer.client(), self.signer.machine(), None);
        // A fleet starts all at once.
        let mut pause = CHECKUP_INTERVAL * (256 + (self.signer.instance() % 256) as u32) / 512;
        loop {
            sleep(std::mem::replace(&mut pause, CHECKUP_INTERVAL)).await;
            let systems = self.executor.systems();
            let serial_if_fit = |view: Option<ProverView>| {
                let fit = view.filter(|view| self.is_announced(Some(view), &systems));
                fit.map(|view| view.announcement_serial)
            };
            let is_as_before = |view| serial.is_some() && serial_if_fit(Some(view)) == serial;
            let views = client.machine_according_to(2, machine).await;
            if views.is_some_and(|views| views.into_iter().all(is_as_before)) {
                continue;
            }
            // The second may be the liar, and would be the next gateway.
            let Ok(agreed) = client.agreed_machine(machine, serial_if_fit).await else { continue };
            if agreed.is_none() || serial.is_some_and(|before| agreed != Some(before)) {
                self.neglect.notify_one();
            }
            serial = agreed;
        }
    }

    /// The first look waits to be asked for, so that the work stream is open before any offer is made.
    async fn keep_fit(&self) -> Result<(), DaemonError> {
        let (mut short, mut systems) = (false, self.executor.systems());
        let shares_stake = self.signer.machine().machine.and(self.config.stake_target).is_some();
        loop {
            tokio::select! {
                biased;
                () = self.doubt.notified() => {}
                () = self.executor.systems_change_from(&systems) => {}
                () = self.income.notified(), if short => {}
                () = sleep(FUNDS_INTERVAL), if short => {}
                // Only the stake: a daemon that is resting must stay paused.
                () = sleep(FUNDS_INTERVAL), if shares_stake && !short => {
                    _ = self.top_up().await;
                    continue;
                }
            }
            // One reading is both announced and watched, so no change can fall between the two.
            systems = self.executor.systems();
            match until_answered(|| self.mend(&systems)).await {
                Ok(Some(shortfall)) => short = shortfall > Amount::ZERO,
                // One coordinator's word must not stop a prover.
                Ok(None) => {
                    let (client, machine) = (self.signer.client(), self.signer.machine());
                    let views = client.machine_according_to(2, machine).await.unwrap_or_default();
                    let endings = views.iter().map(|view| self.ending(view));
                    let agreed =
                        endings.reduce(|one, other| one.filter(|it| other.as_ref() == Some(it)));
                    if let Some(Some(ending)) = agreed {
                        return ending;
                    }
                    client.move_on();
                    short = true;
                }
                Err(error) if error.is(RefusalCode::OutOfSpace) => {
                    tracing::warn!(%error, "will try again");
                    short = true;
                }
                Err(refusal) => return Err(refusal.into()),
            }
        }
    }

    /// Asks the market for no more offers. That also makes a claim that a gateway has kept worthless,
    /// so it takes a majority's word that it is done.
    pub(crate) async fn retire(&self) {
        let serial_if_in_service = |view: Option<ProverView>| {
            let own = view.filter(|it| it.instance == self.signer.instance() && it.slots > 0);
            own.map(|view| view.announcement_serial)
        };
        let farewell = async {
            let (client, mut serial) =
                (self.signer.client(), serial_if_in_service(self.view().await?));
            loop {
                if let Some(serial) = serial {
                    self.announce(serial, 0, self.executor.systems()).await?;
                }
                serial = client.agreed_machine(self.signer.machine(), serial_if_in_service).await?;
                if serial.is_none() {
                    return Ok::<_, Error>(());
                }
                client.move_on();
            }
        };
        if timeout(FAREWELL, farewell).await != Ok(Ok(())) {
            tracing::warn!("could not tell the market that this prover is leaving");
        }
    }

    /// Returns how much stake is still missing, or nothing if the name is said to be taken.
    async fn mend(&self, systems: &[SystemName]) -> Result<Option<Amount>, Error> {
        let topped_up = self.top_up().await;
        let prover = self.view().await?;
        if prover.as_ref().is_some_and(|view| self.is_superseded(view)) {
            return Ok(None);
        }
        let shortfall = match topped_up {
            // Only a first announcement needs the stake.
            Err(error) if error.is(RefusalCode::OutOfSpace) && prover.is_some() => {
                self.config.stake_target.unwrap_or_default()
            }
            answer => answer?,
        };
        if prover.as_ref().is_some_and(|prover| prover.standing == Standing::ShortOfStake) {
            tracing::info!("no offers will come until there is more free stake");
        }
        if !self.is_announced(prover.as_ref(), systems) {
            let slots = self.slots.load(Relaxed);
            let latest = prover.as_ref().map_or(0, |view| view.announcement_serial);
            let took_effect = match self.announce(latest, slots, systems.to_vec()).await {
                // A farm's names are forgotten while its stake is away.
                Err(error) if error.is(RefusalCode::InsufficientStake) && prover.is_some() => {
                    tracing::info!("no offers will come until there is more stake");
                    return Ok(Some(shortfall.max(Amount(1))));
                }
                answer => answer?,
            };
            if !took_effect {
                self.review();
                return Ok(Some(shortfall));
            }
            tracing::info!(slots, ?systems, "announced");
        }
        self.had_name.store(true, Relaxed);
        Ok(Some(shortfall))
    }

    /// Says whether it took effect. It does not if the machine has announced itself since `latest`.
    async fn announce(
        &self,
        latest: u64,
        slots: u32,
        systems: Vec<SystemName>,
    ) -> Result<bool, Error> {
        let fewer = as_in_release_0_3(&systems);
        let has_more = fewer != systems;
        match self.announce_exactly(latest, slots, systems).await {
            Err(error) if error.is(RefusalCode::UnknownSystem) && has_more => {
                self.announce_exactly(latest, slots, fewer).await
            }
            answer => answer,
        }
    }

    async fn announce_exactly(
        &self,
        latest: u64,
        slots: u32,
        systems: Vec<SystemName>,
    ) -> Result<bool, Error> {
        let announcement = self.signer.announcement(latest.saturating_add(1), slots, systems);
        let refusals = announcement.conditions.refused_rollups.len();
        let (client, request) =
            (self.signer.client(), self.signer.sign_announcement(announcement).await?);
        let answer = match client.send(&request).await {
            // One coordinator's word must not stop a prover.
            Err(Error::Api(_)) => client.send_to_a_majority(&request).await,
            answer => answer,
        };
        if answer.as_ref().is_err_and(|error| error.is(RefusalCode::Expired)) {
            client.reset_lease_clock().await;
            return Ok(false);
        }
        let is_wrong_serial = match &answer {
            Err(error) if error.is(RefusalCode::OutOfRange) => {
                refusals <= Conditions::MAX_REFUSED_ROLLUPS
                    && slots <= client.agreed_rules().await?.max_slots
            }
            answer => answer.as_ref().is_err_and(|error| error.is(RefusalCode::StaleAnnouncement)),
        };
        if is_wrong_serial {
            // That coordinator may have given a false one.
            client.move_on();
            sleep(CLASH_PAUSE).await;
            return Ok(false);
        }
        answer.map(|_| true)
    }

    /// Returns how much stake is still missing.
    async fn top_up(&self) -> Result<Amount, Error> {
        let Some(before) = *self.stake_target.lock() else { return Ok(Amount::ZERO) };
        let (client, account) = (self.signer.client(), self.signer.account());
        let amounts = |it: AccountView| (it.stake, it.unbonding);
        let mut seen = amounts(client.account(account).await?);
        // One coordinator's word must not starve a prover of its stake.
        if before.after(seen).present < before.present {
            seen = client.agreed_account(account, amounts).await?;
        }
        let target = self.stake_target.lock().insert(before.after(seen)).present;
        if target < before.present {
            tracing::info!(%target, "its owner has unbonded stake, which is not staked again");
        }
        if seen.0 >= target {
            return Ok(Amount::ZERO);
        }
        let cap = self.stake_cap.as_ref().filter(|cap| !cap.lifted.is_cancelled());
        let most = cap.map_or(target, |cap| cap.most);
        let Refill { staked, shortfall } = self.signer.refill_stake_at_most(target, most).await?;
        if staked > Amount::ZERO {
            tracing::info!(amount = %staked, "staked");
        }
        Ok(shortfall)
    }

    async fn view(&self) -> Result<Option<ProverView>, Error> {
        self.signer.client().machine(self.signer.machine()).await
    }
}

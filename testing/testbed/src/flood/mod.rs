//! Attacks on the open ports of every node and worker of a [`Cluster`], from the honest clients' own address.

mod calls;
mod frames;
mod line;
mod sockets;
mod web;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use coppice_client::Signer;
use coppice_market::{Instruction, Registration, Span};
use coppice_proof::{Depth, Digest, RollupName, StandInSettings, State, Work};
use coppice_protocol::{Key, Member, NetworkId};
use tokio::runtime::{Builder, Runtime};

use crate::Cluster;

/// What every byte of junk is, so that a test can look for it on the disks.
pub const JUNK: u8 = 0xa7;
/// Keeps an attacker that is thrown out at once from using up the machine's ports.
const RETURN_PAUSE: Duration = Duration::from_millis(20);

/// What each attacker does with its connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::EnumIter)]
pub enum Attack {
    /// Starts a handshake and never ends it. This one comes from an address of its own.
    Squat,
    /// Shakes hands and hangs up.
    Churn,
    /// Sends junk and a stranger's certificates to the peer port.
    PeerJunk,
    /// Sends HTTP/2 pings.
    Pings,
    /// Opens calls and resets them.
    Resets,
    /// Opens calls and sends a byte of each now and then.
    Slowloris,
    /// Asks for the ledger again and again, and reads no answer.
    DeafReader,
    /// Declares messages of gigabytes, and sends megabytes of proof that nobody asked for.
    HugeMessages,
    /// Announces provers whose keys cost nothing.
    FreeKeys,
    /// Takes ever new keys to the faucet.
    Faucet,
    /// Repeats a valid order.
    Replay,
    /// Stakes once, and then announces without end.
    StakedSpam,
    /// Stakes once, and pours announcements and junk proofs down its work stream.
    StreamCalls,
    /// Registers a rollup, declares batches of the largest size, and trickles them in.
    Hoard,
    /// Never ends the head of an HTTP/1.1 request.
    SlowHeaders,
    /// Asks for the ledger as JSON, as fast as the socket takes requests.
    Scrape,
    /// Follows the ledger from its start, and hangs up after the first page.
    Rewind,
    /// Registers one rollup, and submits batches that it cannot pay for.
    Unpaid,
    /// Stakes once, opens work streams under free keys, and leaves a long message unended on each.
    Bloat,
    /// Stakes once, and delivers megabytes of proof that nobody asked for.
    StakedJunk,
}

impl Attack {
    /// Every attack.
    pub fn all() -> impl Iterator<Item = Attack> {
        <Attack as strum::IntoEnumIterator>::iter()
    }

    /// Whether the attack needs nothing but what a worker's port has too.
    pub fn strikes_workers(self) -> bool {
        use Attack::{Churn, HugeMessages, Pings, Resets, Scrape, SlowHeaders};
        matches!(self, Churn | HugeMessages | Pings | Resets | Scrape | SlowHeaders)
            || matches!(self, Attack::Squat | Attack::Slowloris | Attack::StakedJunk)
    }

    async fn strike(self, plot: &Plot, victim: &Member) -> anyhow::Result<()> {
        match self {
            Attack::Squat => sockets::squat(plot, victim).await,
            Attack::Churn => sockets::churn(plot, victim).await,
            Attack::PeerJunk => sockets::pester_peer_port(plot, victim).await,
            Attack::Pings => sockets::ping(plot, victim).await,
            Attack::Resets => frames::reset(plot, victim).await,
            Attack::Slowloris => frames::dribble(plot, victim).await,
            Attack::DeafReader => frames::never_read(plot, victim).await,
            Attack::Hoard => frames::hoard(plot, victim).await,
            Attack::SlowHeaders => web::drip_headers(plot, victim).await,
            Attack::Scrape => web::scrape(plot, victim).await,
            Attack::HugeMessages => calls::send_huge_messages(plot, victim).await,
            Attack::FreeKeys => calls::announce_free_keys(plot, victim).await,
            Attack::Faucet => calls::drain_faucet(plot, victim).await,
            Attack::Replay => calls::replay(plot, victim).await,
            Attack::StreamCalls => calls::pour_stream_calls(plot, victim).await,
            Attack::Rewind => calls::rewind(plot, victim).await,
            Attack::Unpaid => calls::submit_unpaid(plot, victim).await,
            Attack::Bloat => calls::bloat(plot, victim).await,
            Attack::StakedJunk => calls::send_junk_with_stake(plot, victim).await,
            Attack::StakedSpam => calls::announce_with_stake(plot, victim).await,
        }
    }
}

/// What the attackers share.
struct Plot {
    network: NetworkId,
    /// Has been to the faucet, has stake, and operates `rollup`.
    insider: Key,
    rollup: RollupName,
    max_batch_bytes: u64,
    blows: AtomicU64,
    cut_offs: AtomicU64,
}

impl Plot {
    async fn hatch(cluster: &Cluster) -> Plot {
        let (insider, genesis) = (Key::random(), cluster.genesis());
        let rollup = insider.address().to_string()[..20].parse().expect("a short name");
        let registration = Registration {
            name: rollup,
            profile: StandInSettings::new(Work(1), Work(1)).profile(Depth::DEFAULT),
            start: State(Digest::ZERO),
            window: Span::seconds(600),
            backlog_limit: 1,
            thrifty: false,
        };
        let signer = Signer::new(cluster.client(), insider.clone());
        let stake = Instruction::Stake(genesis.rules.minimum_stake);
        for order in [Instruction::Faucet, stake, Instruction::Register(registration)] {
            signer.order(order).await.expect("anybody may join");
        }
        let (max_batch_bytes, (blows, cut_offs)) =
            (genesis.rules.max_batch_bytes, Default::default());
        Plot { network: genesis.id(), insider, rollup, max_batch_bytes, blows, cut_offs }
    }

    /// Counts a blow, and gives it a number that no other has.
    fn blow(&self) -> u64 {
        self.blows.fetch_add(1, Ordering::Relaxed) + 1
    }
}

/// An attack in progress, on threads of its own, until this is dropped.
pub struct Flood {
    plot: Arc<Plot>,
    runtime: Option<Runtime>,
}

impl Flood {
    /// Sets so many `attackers` on each node and each worker. One that loses its connection makes another.
    pub async fn start(cluster: &Cluster, attack: Attack, attackers: usize) -> Flood {
        let plot = Arc::new(Plot::hatch(cluster).await);
        let threads =
            std::thread::available_parallelism().map_or(1, |cores| cores.get().div_ceil(4));
        let runtime = Builder::new_multi_thread().worker_threads(threads).enable_all().build();
        let runtime = runtime.expect("a runtime");
        let workers = cluster.worker_ports().filter(|_| attack.strikes_workers());
        let victims = Vec::from_iter(cluster.genesis().coordinators.iter().cloned().chain(workers));
        for victim in (0..attackers).flat_map(|_| &victims) {
            let (plot, victim) = (plot.clone(), victim.clone());
            runtime.spawn(async move {
                loop {
                    let is_cut_off = attack.strike(&plot, &victim).await.is_err();
                    plot.cut_offs.fetch_add(is_cut_off.into(), Ordering::Relaxed);
                    tokio::time::sleep(RETURN_PAUSE).await;
                }
            });
        }
        Flood { plot, runtime: Some(runtime) }
    }

    /// How many connections, calls or bursts of frames the attackers have got through.
    pub fn blows(&self) -> u64 {
        self.plot.blows.load(Ordering::Relaxed)
    }

    /// How often a node has ended an attacker's call or connection.
    pub fn cut_offs(&self) -> u64 {
        self.plot.cut_offs.load(Ordering::Relaxed)
    }
}

impl Drop for Flood {
    fn drop(&mut self) {
        self.runtime.take().expect("it is dropped once").shutdown_background();
    }
}

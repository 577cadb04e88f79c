//! Small clusters keep changing their members, and nodes start again just as some disk takes a new
//! membership or a new leader's entry. `CHURN_SEEDS=0..20000` runs more.

use std::collections::BTreeSet;
use std::time::Duration;

use coppice_consensus::{LogIndex, Members, NodeId};
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::time::{sleep, timeout};

use crate::harness::{Cluster, LAN, SECOND, members, simulate};

const CHANGES: u64 = 4;
const GLANCE: Duration = Duration::from_millis(1);

struct Churn {
    cluster: Cluster,
    chance: ChaCha8Rng,
}

impl Churn {
    /// Up to two come and up to two go.
    async fn change(&mut self, fresh: u64) {
        let present = self.cluster.network.lock().eras.present.clone();
        let [coming, going] = [(); 2].map(|()| *[0, 1, 1, 2].choose(&mut self.chance).unwrap());
        let staying = present.len().saturating_sub(going).max(usize::from(coming == 0));
        let stayers = present.keys().map(|id| id.0).choose_multiple(&mut self.chance, staying);
        let voters = members(stayers.into_iter().chain((fresh..).take(coming)));
        for id in (fresh..).take(coming) {
            self.cluster.network.lock().strangers.insert(NodeId(id));
            self.cluster.start(id).await;
        }
        println!("{:?} become {:?}", present.keys(), voters.keys());
        for _ in 0..self.chance.random_range(1..=4) {
            self.interrupt(&voters).await;
        }
        let done = timeout(60 * SECOND, steer(&self.cluster, &voters)).await;
        assert!(done.is_ok(), "the change never ends: {:#?}", self.cluster.statuses());

        let leavers = present.keys().copied().filter(|id| !voters.contains_key(id));
        leavers.clone().for_each(|id| self.cluster.wipe(id.0));
        {
            let network = &mut *self.cluster.network.lock();
            network.eras.earlier.push(present.keys().copied().collect());
            network.eras.removed.extend(leavers);
            network.eras.present = voters.clone();
            network.strangers.clear();
        }
        self.cluster.settle().await;
    }

    async fn interrupt(&mut self, voters: &Members) {
        let Self { cluster, chance } = self;
        for disk in cluster.disks.values() {
            disk.set_sync_time(GLANCE * *[1, 3, 30, 30].choose(chance).unwrap());
        }
        let (steps, delay) = (chance.random_range(1..=4), *[0, 0, 5, 40].choose(chance).unwrap());
        let strike = async {
            for _ in 0..steps {
                let before = progress(cluster);
                while progress(cluster) == before {
                    sleep(GLANCE).await;
                }
            }
            sleep(GLANCE * delay).await;
        };
        tokio::select! {
            () = strike => {}
            _ = timeout(10 * SECOND, steer(cluster, voters)) => {}
        }
        let share = *[0.5, 1.0].choose(chance).unwrap();
        let victims: Vec<_> =
            cluster.running.keys().copied().filter(|_| chance.random_bool(share)).collect();
        for &id in &victims {
            let is_reboot = chance.random_bool(0.7);
            println!("node {id} goes down, rebooting: {is_reboot}");
            if is_reboot { cluster.kill(id) } else { cluster.kill_process(id) }
        }
        for id in victims {
            sleep(GLANCE * *[0, 0, 0, 1_500].choose(chance).unwrap()).await;
            cluster.start(id).await;
        }
    }
}

/// The last membership on any disk, and the highest term of any entry that follows it.
fn progress(cluster: &Cluster) -> (Option<LogIndex>, Option<u64>) {
    let disks = || cluster.disks.values();
    let terms = disks().filter_map(|disk| {
        let from = disk.synced_membership()?.0;
        (from..).map_while(|index| disk.synced_term(LogIndex(index))).last()
    });
    (disks().filter_map(|disk| disk.synced_membership()).max(), terms.max())
}

/// Has whoever leads keep at it until it is done.
async fn steer(cluster: &Cluster, voters: &Members) {
    loop {
        for &id in cluster.running.keys() {
            if cluster.status(id).leader == Some(NodeId(id))
                && cluster.replica(id).read_barrier().await.is_ok()
                && cluster.replica(id).change_members(voters.clone(), Members::new()).await.is_ok()
            {
                return;
            }
        }
        sleep(20 * GLANCE).await;
    }
}

async fn run(seed: u64) {
    let mut chance = ChaCha8Rng::seed_from_u64(seed);
    let size = chance.random_range(1..=3);
    let mut cluster = Cluster::new(size, LAN, seed);
    cluster.config.old_disks = chance.random_bool(0.3).then_some(0);
    cluster.load_every = Some(SECOND / 25);
    cluster.network.lock().eras.present = members(1..=size);
    let mut churn = Churn { cluster: cluster.launch().await, chance };
    for change in 1..=CHANGES {
        churn.cluster.config.peers = churn.cluster.network.lock().eras.present.clone();
        churn.change(10 * change).await;
    }
}

/// The first leader alone holds the joint membership, and needs the newcomer's vote under it.
#[test]
fn a_cold_start_elects_somebody_though_a_newcomer_was_the_first_to_hear_from_the_last_leader() {
    simulate(async {
        let mut cluster = Cluster::started(3).await;
        let (first, others) = (cluster.leader().await, cluster.followers().await);
        let voters = members([first, 4]);
        cluster.start(4).await;
        cluster.replica(first).change_members(members(1..=3), members([4])).await.unwrap();
        cluster.settle().await;
        [others[0], others[1], 4]
            .iter()
            .for_each(|id| cluster.disk(*id).set_sync_time(SECOND / 10));
        // The newcomer is seated once more, it is marked, and then the change is joint.
        let joint = LogIndex(cluster.replica(first).applied().0 + 3);
        tokio::select! {
            _ = cluster.replica(first).change_members(voters.clone(), Members::new()) => panic!(),
            () = until(|| cluster.disks[&first].synced_membership() == Some(joint)) => {}
        }
        (1..=4).for_each(|id| cluster.kill_process(id));
        cluster.disk(4).set_sync_time(GLANCE);
        for id in [others[0], others[1], 4] {
            cluster.start(id).await;
        }
        until(|| cluster.disks[&4].synced_term(joint).is_some()).await;
        assert_ne!(cluster.disk(4).synced_term(joint), cluster.disk(first).synced_term(joint));

        (1..=4).for_each(|id| cluster.kill(id));
        let has_heard = |id: &u64| cluster.disks[id].synced_term(joint).is_some();
        others.iter().copied().find(has_heard).inspect(|id| cluster.wipe(*id));
        for id in 1..=4 {
            cluster.start(id).await;
        }
        cluster.settle().await;
    });
}

async fn until(is_so: impl Fn() -> bool) {
    let wait = async {
        while !is_so() {
            sleep(GLANCE).await;
        }
    };
    timeout(60 * SECOND, wait).await.expect("it happens");
}

#[test]
fn a_change_of_members_ends_whoever_starts_again_during_it() {
    let seeds = std::env::var("CHURN_SEEDS").unwrap_or("0..40".into());
    let (first, end) = seeds.split_once("..").expect("a range");
    let fails = |seed: &u64| std::panic::catch_unwind(|| simulate(run(*seed))).is_err();
    let seeds = (first.parse().unwrap()..end.parse().unwrap()).inspect(|it| println!("seed {it}"));
    assert_eq!(seeds.filter(fails).collect::<BTreeSet<_>>(), BTreeSet::new());
}

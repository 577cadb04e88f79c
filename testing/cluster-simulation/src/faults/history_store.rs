//! History stores are slow, out or wrong, or a node moves to another one, or does without.

use std::time::Duration;

use coppice_testbed::Mood;
use rand::Rng;
use rand::seq::IndexedRandom;

use super::Strike;
use super::strike::DISTURBANCE;
use crate::history_store::{LATENCY, Store};
use crate::host::Memory;
use crate::plot::{CHAOS, pick};

pub(super) async fn inflict(mut strike: Strike<'_>) {
    match strike.draws.random_range(0..8) {
        0 => slow_down(Strike { name: "slow_store", ..strike }).await,
        1 | 2 => spoil(Strike { name: "failing_store", ..strike }).await,
        3 => hide_objects(Strike { name: "unreadable_objects", ..strike }).await,
        4 => rot(Strike { name: "rotten_store", ..strike }).await,
        5 => replace(Strike { name: "moved_store", ..strike }, true).await,
        _ => replace(Strike { name: "store_given_up", ..strike }, false).await,
    }
}

fn victims(strike: &mut Strike<'_>) -> (Vec<usize>, Vec<Store>) {
    let nodes = strike.victims();
    let stores = nodes.iter().filter_map(|node| strike.world.host(*node).store.clone()).collect();
    (nodes, stores)
}

/// The longest wait is beyond a call's time limit.
async fn slow_down(mut strike: Strike<'_>) {
    let (nodes, stores) = victims(&mut strike);
    let latency = Duration::from_millis(pick(&mut strike.draws, [100, 700, 2_500, 4_000]));
    stores.iter().for_each(|store| *store.bucket.latency.lock() = latency);
    strike.last(DISTURBANCE, &nodes).await;
    stores.iter().for_each(|store| *store.bucket.latency.lock() = LATENCY);
}

async fn spoil(mut strike: Strike<'_>) {
    use Mood::{DropsWrites, Fails, GarblesReads, Hangs, ReadOnly};
    let (nodes, stores) = victims(&mut strike);
    let mood = pick(&mut strike.draws, [Fails, Hangs, ReadOnly, DropsWrites, GarblesReads]);
    stores.iter().for_each(|store| *store.bucket.mood.lock() = mood);
    strike.last(DISTURBANCE, &nodes).await;
    stores.iter().for_each(|store| *store.bucket.mood.lock() = Mood::Works);
}

/// Reads of the catalog, and of some other objects, fail for a while.
async fn hide_objects(mut strike: Strike<'_>) {
    let (nodes, stores) = victims(&mut strike);
    for store in &stores {
        let names = store.objects().into_iter().map(|(name, _)| name);
        let names = names.filter(|it| it.ends_with("catalog") || strike.draws.random_ratio(1, 4));
        store.bucket.failing.lock().extend(names.map(Into::into));
    }
    strike.last(DISTURBANCE, &nodes).await;
    stores.iter().for_each(|store| store.bucket.failing.lock().clear());
}

/// A few objects are lost, cut short or swapped, without a word.
async fn rot(mut strike: Strike<'_>) {
    let Some(node) = strike.spare_node() else { return strike.crash_instead().await };
    let Strike { world, draws, .. } = &mut strike;
    let store = world.host(node).store.as_mut().map(|store| {
        store.has_rot = true;
        store.clone()
    });
    if let Some(store) = store {
        world.host(node).has_rot = true;
        let objects = store.objects();
        for (name, bytes) in objects.choose_multiple(draws, 3) {
            let other = objects.choose(draws).map(|(_, other)| other.clone());
            let harms = [None, Some(bytes.slice(..bytes.len() / 2)), other];
            store.set(name, harms.choose(draws).expect("there are harms").clone());
        }
    }
    strike.last(DISTURBANCE, &[node]).await;
}

/// The node restarts with no store, or with a new one, which is a copy that may lack some objects or all.
/// As the guide says, this waits for every node to say that it is whole.
async fn replace(mut strike: Strike<'_>, has_new_store: bool) {
    let (world, last_chance) = (strike.world, CHAOS - strike.length);
    let all_are_whole = || world.hosts().all(|host| host.memory == Memory::Whole);
    world.until(|| all_are_whole() || world.now() >= last_chance).await;
    let Some(node) = strike.spare_node() else { return strike.crash_instead().await };
    {
        let mut host = world.host(node);
        host.kill();
        let old = host.store.take();
        if has_new_store || old.is_none() {
            let mut new = Store::at(strike.number);
            let share = pick(&mut strike.draws, [1.0, 0.95, 0.5, 0.0]);
            for (name, bytes) in old.iter().flat_map(Store::objects) {
                strike.draws.random_bool(share).then(|| new.set(&name, Some(bytes)));
            }
            new.has_rot = old.is_some_and(|old| old.has_rot);
            host.store = Some(new);
        }
        host.memory = host.memory.min(Memory::LogOnly);
    }
    strike.keep_down(DISTURBANCE, &[node]).await;
}

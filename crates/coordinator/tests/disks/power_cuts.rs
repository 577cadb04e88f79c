//! All five nodes lose power at once, under load.

use std::cell::{Cell, RefCell};
use std::fs::File;
use std::time::Duration;

use coppice_market::{Amount, Instruction};
use coppice_proof::Address;
use coppice_testbed::{Cluster, eventually};
use rand::{Rng, SeedableRng, rngs::StdRng};
use tokio::time::sleep;

use crate::{files_in, ledger, mains, world::World};

const NODES: usize = 5;
const PAYEE: Address = Address::ZERO;

#[tokio::test]
async fn twenty_power_cuts_to_every_node_lose_nothing_that_was_acknowledged() {
    let builder = Cluster::builder(NODES).config(|config| {
        (config.snapshot_after_bytes, config.watermark) = (32 << 10, false);
    });
    let (mut cluster, mut random) = (builder.start().await, StdRng::seed_from_u64(0));
    let folder = cluster.config(0).genesis.parent().unwrap().to_owned();
    File::open(&cluster.config(0).genesis).unwrap().sync_all().unwrap();
    let (mut world, payer) = (World::new(&cluster, 3).await, cluster.signer().await);
    world.hire(&cluster, 2).await;

    let (payments, is_over, torn) = (Cell::new(0), Cell::new(false), RefCell::new(Vec::new()));
    let pay = async {
        while !is_over.get() {
            payer.order(Instruction::Transfer { to: PAYEE, amount: Amount(1) }).await.unwrap();
            payments.set(payments.get() + 1);
        }
    };
    let cuts = async {
        for cut in 0..20 {
            let seen = ledger(&cluster.client_of(cut % NODES)).await;
            let enough = payments.get() + random.random_range(1..10);
            eventually("payments", async || (payments.get() >= enough).then_some(())).await;
            mains::cut(&folder);
            // Time for each store to write something that it cannot sync.
            sleep(Duration::from_millis(50)).await;
            (0..NODES).for_each(|node| cluster.kill_even_if_failed(node));
            torn.borrow_mut().extend(mains::restore(&folder, &mut random));
            (0..NODES).for_each(|node| cluster.restart(node));

            cluster.ready().await;
            let now = ledger(&cluster.client_of(random.random_range(0..NODES))).await;
            assert!(now.starts_with(&seen), "cut {cut} changed the ledger");
        }
        is_over.set(true);
    };
    tokio::join!(pay, world.keeps_proving(cuts));

    for node in 0..NODES {
        cluster.whole(node).await;
        let client = cluster.client_of(node);
        assert_eq!(client.account(PAYEE).await.unwrap().balance, Amount(payments.get()));
        world.check_final_proofs(&client, usize::MAX).await;
    }
    for node in 0..NODES {
        cluster.kill(node);
        let data_dir = cluster.config(node).data_dir.clone();
        let is_set_aside = |path: &_| format!("{path:?}").contains("damaged");
        assert!(!files_in(&data_dir).iter().any(is_set_aside), "a tear was taken for damage");
    }
    for kind in ["jnl", "wal"] {
        assert!(torn.borrow().iter().any(|path| path.extension().is_some_and(|it| it == kind)));
    }
}

//! A majority agrees on an account that changes faster than its members can be asked.

use std::cell::Cell;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use coppice_client::{Client, Connection, Dial};
use coppice_market::{Amount, Instruction, Order};
use coppice_testbed::FUNDS;
use futures::StreamExt;
use tokio::time::{Instant, sleep};

use crate::line::Line;
use crate::stage::{Stage, member};

/// A call takes the longer to reach a node, the higher its number is.
struct Uneven(Vec<Line>);

#[async_trait]
impl Dial for Uneven {
    async fn dial(&self, address: &str) -> io::Result<Box<dyn Connection>> {
        let node = (0..self.0.len()).find(|node| member(*node).rpc_url.ends_with(address));
        self.0[node.unwrap()].dial(address).await
    }
}

#[tokio::test(start_paused = true)]
async fn a_busy_account_is_shown_as_it_was_during_the_call() {
    let stage = Stage::new(5, 0, |_| {}).await;
    let line =
        |node| Line::to(&stage, Duration::ZERO).with_a_slow_way_up(Duration::from_millis(node));
    let builder = Client::builder((0..5).map(|node| member(node).rpc_url)).seed(0);
    let client = builder.dialer(Arc::new(Uneven((0..5).map(line).collect()))).build().unwrap();
    let (address, staked) = (stage.operator.address(), Cell::new(0));
    let stake = futures::stream::iter(2..).then(async |nonce| {
        sleep(Duration::from_millis(2)).await;
        let order = Order { nonce, id: None, instruction: Instruction::Stake(Amount(1)) };
        stage.nodes[0].writes.send(stage.sign(&stage.operator, order)).await.unwrap();
        staked.set(staked.get() + 1);
    });
    let read = async {
        client.agreed_membership().await.unwrap();
        for _ in 0..5 {
            let (before, asked_at) = (staked.get(), Instant::now());
            let account = client.account(address).await.unwrap();
            println!("{:?}", asked_at.elapsed());
            assert!((before..=staked.get() + 1).contains(&account.stake.0));
            assert!(account.next_nonce == account.stake.0 + 2 && account.balance < FUNDS);
            let report = client.prover_report(address).await.unwrap();
            assert!(report.account.stake > account.stake);
            assert!(client.market().await.unwrap().supply.next_serial > report.account.stake.0);
        }
    };
    tokio::select! {
        () = stake.for_each(async |()| {}) => unreachable!(),
        () = read => {}
    }
}

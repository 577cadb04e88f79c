//! A coordinator's records are applied in order and once, whatever happens to the leader.

use std::time::Duration;

use coppice_market::{Amount, Instruction, Order};
use coppice_protocol::log::Record;
use futures::future::join_all;
use tokio::time::sleep;

use crate::network::Manner;
use crate::stage::{Stage, key};

/// Each order has the next nonce, so one that overtook another would be refused.
#[tokio::test(start_paused = true)]
async fn records_keep_their_order_through_a_change_of_leader_and_an_outage() {
    let stage = Stage::new(3, 0, |_| {}).await;
    let (leader, gateway) = (stage.leader(), stage.follower());
    let pay = async |number: u64| {
        sleep(Duration::from_millis(20 * number)).await;
        let instruction = Instruction::Transfer { to: key(9).address(), amount: Amount(1) };
        let order = stage.sign(&stage.operator, Order { nonce: 2 + number, instruction });
        stage.nodes[gateway].commit(&Record::Request(order)).await.unwrap().unwrap();
    };
    let faults = async {
        for (victim, seconds) in [(leader, 3), (gateway, 20)] {
            sleep(Duration::from_millis(501)).await;
            stage.behave(victim, Manner::CutOff);
            sleep(Duration::from_secs(seconds)).await;
            stage.behave(victim, Manner::Sound);
        }
    };
    tokio::join!(join_all((0..300).map(pay)), faults);
    let paid = stage.nodes[gateway].inspect(|market, _| market.account(key(9).address()).balance);
    assert_eq!(paid, Amount(300));
}

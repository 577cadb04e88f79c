//! Questions that a majority must answer.

use coppice_market::{Amount, Member, Proposal, Refusal};
use tokio::time::timeout;

use super::*;

/// Asks five coordinators that are known by their keys, of whom `electorates` are said to be the members.
async fn poll<Attempt: Future<Output = Result<usize, ApiError>>>(
    electorates: &[(&[u8], bool)],
    haste: Haste,
    attempt: impl Fn(Index, Progress) -> Attempt,
) -> Result<usize, Error> {
    let member = |&node: &u8| Member {
        address: Address([node; 20]),
        rpc_url: format!("https://node{node}.invalid:7400"),
        peer: String::new(),
    };
    let electorate = |&(nodes, is_latest): &(&[u8], bool)| Electorate {
        members: Proposal { serial: 0, version: 0, members: nodes.iter().map(member).collect() },
        former: Vec::new(),
        is_latest,
    };
    let urls = [0, 1, 2, 3, 4].iter().map(|node| RpcUrl::of(&member(node))).collect();
    let transport = Transport::new(urls, Connector::default(), PATIENCE, 0);
    let electorates = Mutex::new(electorates.iter().map(electorate).collect());
    let answer = timeout(PATIENCE * 60, transport.poll(&electorates, (haste, 0), attempt));
    answer.await.expect("the poll never gave up")
}

#[tokio::test(start_paused = true)]
async fn downloads_that_differ_are_given_up() {
    let download = |index, progress: Progress| async move {
        sleep(Duration::from_secs(1)).await;
        progress.note();
        if index < 2 { Ok(index) } else { Err(ApiError::unavailable("down")) }
    };
    let answer = poll(&[(&[0, 1, 2], true)], Haste::Download, download).await;
    assert!(matches!(answer, Err(Error::Unreachable { .. })), "{answer:?}");
}

#[tokio::test(start_paused = true)]
async fn a_liar_that_shows_a_given_up_change_as_complete_stops_nobody() {
    // Node 2 says that node 3, which never came, has joined.
    let vote = async |index| if index < 2 { Ok(7) } else { pending().await };
    let electorates: [(&[u8], _); 2] = [(&[0, 1, 2, 3], true), (&[0, 1, 2], true)];
    assert_eq!(poll(&electorates, Haste::Usual, |index, _| vote(index)).await, Ok(7));
}

#[tokio::test(start_paused = true)]
async fn of_two_chains_that_part_neither_is_believed_alone() {
    let vote = async |index| Ok(usize::from(index < 2));
    let electorates: [(&[u8], _); 2] = [(&[0, 1], true), (&[2, 3, 4], true)];
    let answer = poll(&electorates, Haste::Usual, |index, _| vote(index)).await;
    assert!(matches!(answer, Err(Error::Unreachable { .. })), "{answer:?}");
}

#[tokio::test(start_paused = true)]
async fn a_refusal_has_no_figure_that_only_one_member_gave() {
    let poor = |available| {
        let (needed, available) = (Amount(900), Amount(available));
        ApiError::from(Refusal::InsufficientFunds { needed, available })
    };
    let members: [(&[u8], _); 1] = [(&[0, 1, 2], true)];
    for liar in 0..3 {
        let vote = async |index| Err(poor(if index == liar { 777 } else { 5 }));
        assert_eq!(poll(&members, Haste::Usual, |index, _| vote(index)).await, Err(poor(5).into()));
    }
    let vote =
        async |index| if index < 2 { Err(poor(777 * index as u64)) } else { pending().await };
    let refusal = poll(&members, Haste::Usual, |index, _| vote(index)).await.unwrap_err();
    assert!(refusal.to_string().contains("needs 900 and the balance is ?;"), "{refusal}");
}

//! False sheets, signed with a majority's stolen keys.

use coppice_ethereum::{BridgeReader, Chain, Payout, freeze};
use coppice_market::{Amount, BalanceSheet};
use coppice_proof::{Address, Keccak};
use coppice_relay::Testimony::{self, Absent, Alone, Current};
use coppice_relay::{Findings, Watcher};
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy};
use tokio::net::{TcpListener, TcpStream};

use crate::books::{Books, Members};
use crate::payouts::pay;
use crate::world::World;

const ANN: Address = Address([1; 20]);
const THIEF: Address = Address([6; 20]);

fn down() -> Testimony {
    Absent("it is down".into())
}

/// A member that no majority answers.
fn alone(sheets: &[BalanceSheet]) -> Testimony {
    Alone { sheets: sheets.into(), denied_sheet: None, denied_number: None }
}

/// The bridge, through a node that hangs up on every request that has this `word`.
async fn without(word: &'static str, world: &World) -> BridgeReader {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap()).parse().unwrap();
    let anvil = world.anvil.url().to_string().replace("http://", "");
    tokio::spawn(async move {
        loop {
            let (mut requests, mut client) = listener.accept().await.unwrap().0.into_split();
            let (mut answers, mut node) = TcpStream::connect(&anvil).await.unwrap().into_split();
            tokio::spawn(async move { copy(&mut answers, &mut client).await });
            tokio::spawn(async move {
                let mut asked = Vec::new();
                while let Ok(count @ 1..) = requests.read_buf(&mut asked).await
                    && !String::from_utf8_lossy(&asked).contains(word)
                {
                    _ = node.write_all(&asked[asked.len() - count..]).await;
                }
            });
        }
    });
    BridgeReader::new(Chain::new(&url, Chain::LOCAL_ID).unwrap(), world.bridge.contract())
}

/// Ann holds 90 and has cashed out 10, by a mature sheet for which three members vouch.
async fn honest_start() -> Option<(World, Books, Members, Watcher<Members>)> {
    let (world, mut books, members) = (World::start().await?, Books::new(), Members::default());
    world.deposit(ANN, 100).await;
    books.credit(&world).await;
    books.cash_out(ANN, ANN, 10);
    books.post(&world).await;
    world.skip_days(1).await;
    members.say(&["east", "north", "south"], &Current(vec![books.last]));
    let mut watcher = Watcher::new(members.clone(), world.bridge.clone());
    let findings = watcher.step().await.unwrap();
    assert_eq!((findings.alarm(), findings.vouching()), (None, 3));
    Some((world, books, members, watcher))
}

#[tokio::test(flavor = "multi_thread")]
async fn the_first_look_at_a_false_sheet_raises_the_alarm_and_a_freeze_leaves_its_signers_nothing()
{
    type Theft = (fn(&mut Books), fn(&mut BalanceSheet), &'static str);
    let thefts: [Theft; 4] = [
        (|it| it.of(THIEF).cashed_out = Amount(100), |_| (), "owes 200, and its deposits are 100"),
        (|_| (), |it| it.holdings_root = Keccak::of("hidden"), "do not make its root"),
        (|it| it.of(ANN).cashed_out = Amount(0), |_| (), "lowers what"),
        (|it| it.cash_out(ANN, THIEF, 90), |_| (), "not that of the member at south"),
    ];
    let play = async |(steal, edit, alarm): Theft| {
        let Some((world, mut books, members, mut watcher)) = honest_start().await else { return };
        steal(&mut books);
        books.cut(&world, edit).await.post(&world).await;
        members.say(&["east", "north"], &Current(vec![books.last]));
        let raised = watcher.step().await.unwrap().alarm().unwrap();
        assert!(raised.contains(alarm), "{raised}");
        members.say(&["south"], &down());
        assert_eq!(watcher.step().await.unwrap().alarm(), Some(raised));

        freeze(&mut world.poster(), &world.bridge).await.unwrap();
        world.skip_days(2).await;
        assert_eq!(pay(&world, Payout::Claim, Some(THIEF)).await, []);
        assert_eq!(pay(&world, Payout::Escape, None).await, [(ANN, 100)]);
        assert_eq!(world.tokens(world.bridge.contract().address).await, 0);
    };
    futures::future::join_all(thefts.map(play)).await;
}

#[tokio::test]
async fn a_sheet_that_takes_the_place_of_a_checked_one_in_a_reorg_is_checked_too() {
    let Some((world, mut books, members, mut watcher)) = honest_start().await else { return };
    world.stop_mining().await;
    let mut forged = books.clone();
    let true_sheet = books.cut(&world, |_| ()).await;
    true_sheet.relay(&world, world.poster()).step().await.unwrap();
    world.anvil.mine(1).await.unwrap();
    members.say(&["east", "north"], &Current(vec![books.last]));
    members.say(&["south"], &down());
    let findings = watcher.step().await.unwrap();
    assert_eq!((findings.state.posted.number, findings.alarm(), findings.vouching()), (2, None, 2));

    world.anvil.reorg(1).await.unwrap();
    let false_sheet = forged.cut(&world, |it| it.holdings_root = Keccak::ZERO).await;
    false_sheet.relay(&world, world.poster()).step().await.unwrap();
    world.anvil.mine(1).await.unwrap();
    let findings = watcher.step().await.unwrap();
    assert!(findings.flaw.as_ref().is_some_and(|it| it.contains("root")), "{findings:?}");
    assert_eq!(findings.vouching(), 0);
}

#[tokio::test]
async fn an_alarm_needs_no_finalized_block_and_a_member_s_denial_no_logs() {
    let Some((world, mut books, members, _)) = honest_start().await else { return };
    books.of(THIEF).cashed_out = Amount(100);
    books.post(&world).await;
    let alarm = async |word| {
        let mut watcher = Watcher::new(members.clone(), without(word, &world).await);
        watcher.step().await.map(|it| it.alarm().unwrap())
    };
    assert!(alarm("eth_getLogs").await.unwrap().contains("not that of the member"));
    members.say(&["east", "north", "south"], &down());
    assert!(alarm("finalized").await.unwrap().contains("owes 200"));
    assert!(alarm("eth_getLogs").await.is_err(), "it calls no sheet sound that it has not checked");
}

#[tokio::test]
async fn a_member_that_is_alone_raises_an_alarm_only_if_no_cut_and_no_false_node_explains_its_word()
{
    let Some((world, mut books, members, _)) = honest_start().await else { return };
    let (first, mut honest) = (books.last, books.clone());
    honest.cut(&world, |_| ()).await;
    books.cash_out(ANN, THIEF, 90);
    books.post(&world).await;
    let second = books.last;
    books.post(&world).await;
    let denial = |number| Alone {
        sheets: vec![first],
        denied_sheet: Some(books.last.short_hash()),
        denied_number: Some(number),
    };
    let later = BalanceSheet { number: 9, ..first };
    for (south, others, is_false, is_unseen) in [
        (alone(&[first, honest.last]), down(), true, false),
        (alone(&[first, honest.last]), Current(vec![books.last]), true, false),
        (denial(3), Current(vec![books.last]), true, false),
        (alone(&[first]), down(), false, true),
        (alone(&[first, second]), down(), false, true),
        (alone(&[first]), Current(vec![books.last]), false, false),
        (alone(&[first]), alone(&[second, books.last]), false, false),
        (alone(&[first]), Current(vec![later]), false, true),
        (alone(&[later]), down(), false, true),
        (alone(&[later]), Current(vec![books.last]), false, false),
        (alone(&[BalanceSheet { number: 4, ..first }]), down(), true, false),
        (denial(1), Current(vec![books.last]), false, false),
        (down(), down(), false, false),
    ] {
        members.say(&["south"], &south);
        members.say(&["east", "north"], &others);
        let found = Watcher::new(members.clone(), world.bridge.clone()).step().await.unwrap();
        assert_eq!(found.alarm().is_some(), is_false, "{south:?} {others:?}");
        assert_eq!(found.unseen().is_some(), is_unseen, "{south:?} {others:?}");
    }

    members.say(&["south"], &alone(&[first]));
    members.say(&["east", "north"], &Current(vec![later]));
    let found = Watcher::new(members.clone(), world.bridge.clone()).step().await.unwrap();
    assert_eq!(Findings { may_lag: true, ..found }.unseen(), None, "its own node is behind");
}

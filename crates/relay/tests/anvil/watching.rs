//! False sheets, signed with a majority's stolen keys.

use coppice_ethereum::{Payout, freeze};
use coppice_market::{Amount, BalanceSheet};
use coppice_proof::{Address, Keccak};
use coppice_relay::Watcher;

use crate::books::{Books, Members};
use crate::payouts::pay;
use crate::world::World;

const ANN: Address = Address([1; 20]);
const THIEF: Address = Address([6; 20]);

/// Ann holds 90 and has cashed out 10, by a mature sheet for which three members vouch.
async fn honest_start() -> Option<(World, Books, Members, Watcher<Members>)> {
    let (world, mut books, members) = (World::start().await?, Books::new(), Members::default());
    world.deposit(ANN, 100).await;
    books.credit(&world).await;
    books.cash_out(ANN, ANN, 10);
    books.post(&world).await;
    world.skip_days(1).await;
    members.0.lock().extend(["east", "north", "south"].map(|name| (name, Some(books.last))));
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
        members.0.lock().extend(["east", "north"].map(|name| (name, Some(books.last))));
        let raised = watcher.step().await.unwrap().alarm().unwrap();
        assert!(raised.contains(alarm), "{raised}");
        members.0.lock().insert("south", None);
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
    members.0.lock().extend([
        ("east", Some(books.last)),
        ("north", Some(books.last)),
        ("south", None),
    ]);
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

//! Deposits, deployments and fees, behind a provider that refuses, lags and forgets.

use std::sync::Arc;
use std::time::Duration;

use coppice_ethereum::{
    BridgeReader, Deposited, Error, LocalChain, Observer, Poster, Progress, RollupHead,
    RollupReader, Transaction, deploy_rollup, deploy_test_token, deposit, token_decimals,
};
use coppice_market::{Amount, BridgeContract};
use coppice_proof::{Depth, Profile, Sequence, Settings, State};
use coppice_protocol::NetworkId;
use coppice_testbed::{BadProvider, Habits, Sends, eventually};
use parking_lot::Mutex;
use serde_json::{Value, json};

use crate::books::Books;
use crate::world::{FUNDS, NETWORK, World};

const GWEI: u128 = 1_000_000_000;

impl World {
    /// The owner's poster and the bridge, as they are through this `provider`.
    pub(crate) fn behind(&self, provider: &BadProvider) -> (Poster, BridgeReader) {
        let chain = provider.chain();
        let bridge = BridgeReader::new(chain.clone(), self.bridge.contract());
        (Poster::new(chain, self.owner.clone()), bridge)
    }

    pub(crate) async fn height(&self) -> u64 {
        self.anvil.chain().latest().await.unwrap().number
    }

    /// Does the `work` while blocks are mined, but only as fast as the `provider` is asked for the latest.
    /// So a slow machine makes no state older.
    pub(crate) async fn paced_by<T>(
        &self,
        provider: &BadProvider,
        work: impl Future<Output = T>,
    ) -> T {
        let mining = async {
            loop {
                let asked = provider.asked("eth_getBlockByNumber");
                let has_looked =
                    async || (provider.asked("eth_getBlockByNumber") > asked).then_some(());
                eventually("another look", has_looked).await;
                self.anvil.mine(1).await.unwrap();
            }
        };
        tokio::select! { result = work => result, never = mining => never }
    }

    /// Offers a transfer with this `input`, after so many `blocks` that have no room for one.
    async fn offer_after(&self, blocks: u64, poster: &mut Poster, input: u8) {
        self.anvil.request("evm_setBlockGasLimit", json!(["0x61a8"])).await.unwrap();
        self.anvil.mine(blocks).await.unwrap();
        self.anvil.request("evm_setBlockGasLimit", json!(["0x1c9c380"])).await.unwrap();
        let at = poster.latest().await.unwrap();
        poster.offer(&Transaction::new(Some(poster.sender()), vec![input]), at).await.unwrap();
    }

    /// The transaction that the owner has in the pool.
    pub(crate) async fn pooled(&self) -> Option<Value> {
        let pool = self.anvil.request("txpool_content", json!([])).await.unwrap();
        pool["pending"].as_object()?.values().next()?.as_object()?.values().next().cloned()
    }
}

fn number(hexadecimal: &Value) -> u128 {
    u128::from_str_radix(&hexadecimal.as_str().unwrap()[2..], 16).unwrap()
}

#[tokio::test]
async fn a_deposit_that_was_made_is_never_denied_whatever_the_node_has_forgotten() {
    let Some(world) = World::start().await else { return };
    let (owner, provider) =
        (world.owner.address(), BadProvider::before(&world.anvil, Habits::default()).await);
    world.deposit(owner, 70).await;
    let (start, nonce) = (world.height().await, world.poster().next_nonce().await.unwrap() + 1);
    let made = deposit(&mut world.poster(), &world.bridge, owner, Amount(70), None).await.unwrap();
    world.stop_mining().await;
    world.anvil.mine(20).await.unwrap();
    let repeat = async |habits, amount| -> Result<Deposited, Error> {
        provider.behave(habits);
        let (poster, bridge) = world.behind(&provider);
        let poster = &mut poster.with_patience(Duration::ZERO);
        world
            .paced_by(&provider, deposit(poster, &bridge, owner, Amount(amount), Some(nonce)))
            .await
    };

    let lagging = Habits { log_lag: 1_000, ..Habits::default() };
    let pruned = Habits { first_log: made.block + 1, ..Habits::default() };
    let admitting = Habits { admits_pruning: true, ..pruned };
    for habits in [lagging, pruned, admitting] {
        assert_eq!(repeat(habits, 70).await, Ok(made), "the states tell, under {habits:?}");
    }
    assert_eq!(repeat(pruned, 71).await, Err(Error::NonceUsed(nonce)));

    let stateless = Habits { states: Some(20), ..Habits::default() };
    let recent = Habits { first_log: start, admits_pruning: true, ..stateless };
    assert_eq!(repeat(recent, 70).await, Ok(made), "the logs tell, as far back as they go");
    assert_eq!(repeat(stateless, 71).await, Err(Error::NonceUsed(nonce)));

    for habits in [lagging, pruned, admitting] {
        let unknown = repeat(Habits { states: Some(20), ..habits }, 70).await.unwrap_err();
        assert!(unknown.is_transient(), "{unknown}, under {habits:?}");
    }
    assert_eq!(world.tokens(owner).await, FUNDS - 140);
}

#[tokio::test]
async fn of_two_equal_deposits_under_one_nonce_only_one_is_called_made() {
    let Some(world) = World::start().await else { return };
    let owner = world.owner.address();
    world.stop_mining().await;
    let sent = Arc::new(Mutex::new([None; 2]));
    let run = async |index: usize| {
        let sent = sent.clone();
        let mut poster = world.poster().telling(move |progress| {
            if let Progress::Sent { nonce, is_pinned: true, .. } = *progress {
                sent.lock()[index] = Some(nonce);
            }
        });
        deposit(&mut poster, &world.bridge, owner, Amount(5), None).await
    };
    let mining = async {
        eventually("the allowance", async || world.pooled().await).await;
        world.anvil.mine(1).await.unwrap();
        let are_signed = async || sent.lock().iter().all(Option::is_some).then_some(());
        eventually("both deposits", are_signed).await;
        world.anvil.request("evm_setIntervalMining", json!([1])).await.unwrap();
        world.anvil.mine(2 * LocalChain::FINALITY).await.unwrap();
    };
    let (first, second, ()) = tokio::join!(run(0), run(1), mining);
    assert_eq!(world.tokens(owner).await, FUNDS - 5);
    let ((Ok(_), Err(other)) | (Err(other), Ok(_))) = (&first, &second) else {
        panic!("one deposit was made, and they say {first:?} and {second:?}")
    };
    assert!(other.to_string().contains("an equal deposit, number 1"), "{other}");
}

#[tokio::test]
async fn transactions_that_reach_no_pool_do_not_drive_the_tip_up() {
    let Some(world) = World::start().await else { return };
    world.stop_mining().await;
    let desk = Books::new().cut(&world, |_| ()).await;
    for (sends, most) in [(Sends::Refused, 1), (Sends::CalledCheap, 3), (Sends::Lost, 3)] {
        let provider =
            BadProvider::before(&world.anvil, Habits { sends, ..Habits::default() }).await;
        let (mut relay, mut failures) = (desk.relay(&world, world.behind(&provider).0), 0);
        for _ in 0..12 {
            failures += u32::from(relay.step().await.is_err());
            world.anvil.mine(3).await.unwrap();
        }
        provider.behave(Habits::default());
        relay.step().await.unwrap();
        let tip = number(&world.pooled().await.unwrap()["maxPriorityFeePerGas"]);
        assert!(tip <= most * GWEI, "{tip} wei after {sends:?}");
        assert_eq!(failures, if sends == Sends::Lost { 0 } else { 12 }, "a refusal is reported");
        world.anvil.request("anvil_dropAllTransactions", json!([])).await.unwrap();
    }
}

#[tokio::test]
async fn a_contract_is_named_without_its_receipt() {
    let Some(world) = World::start().await else { return };
    world.stop_mining().await;
    let habits = Habits { hides_receipts: true, ..Habits::default() };
    let provider = BadProvider::before(&world.anvil, habits).await;
    let poster = &mut world.behind(&provider).0;
    let token = world.paced_by(&provider, deploy_test_token(poster)).await.unwrap();
    assert_ne!(token, world.bridge.contract().token);
    assert_eq!(token_decimals(&world.anvil.chain(), token).await, Ok(18));

    // It may have been sent, so the failure says where to look.
    provider.behave(Habits { sends: Sends::Refused, ..habits });
    let next = coppice_ethereum::next_address(poster.chain(), poster.sender()).await.unwrap();
    let hasty = &mut world.behind(&provider).0.with_patience(Duration::ZERO);
    let doubt = deploy_test_token(hasty).await.unwrap_err().to_string();
    assert!(doubt.contains(&next.to_string()), "{doubt}");
}

#[tokio::test]
async fn a_transaction_brings_its_estimate_though_that_is_above_the_cap_on_execution() {
    let Some(world) = World::start().await else { return };
    world.stop_mining().await;
    let habits = Habits { extra_gas: 20_000_000, ..Habits::default() };
    let provider = BadProvider::before(&world.anvil, habits).await;
    let poster = &mut world.behind(&provider).0;
    tokio::select! {
        ended = deploy_test_token(poster) => panic!("{ended:?}"),
        sent = eventually("the creation", async || world.pooled().await) => {
            assert!(number(&sent["gas"]) > 20_000_000, "{}", sent["gas"]);
        }
    }
}

#[tokio::test]
async fn a_rollup_on_a_bridge_is_read_without_any_revert() {
    let Some(world) = World::start().await else { return };
    let (name, settings) = ("kestrel".parse().unwrap(), Settings::default());
    let profile =
        Profile { system: "any".parse().unwrap(), depth: Depth::new(0).unwrap(), settings };
    let (bridge, owner) = (world.bridge.contract().address, world.owner.address());
    let (poster, head) =
        (&mut world.poster(), RollupHead { next: Sequence(0), state: State(NETWORK) });
    let contract = deploy_rollup(poster, bridge, owner, (name, &profile), head).await.unwrap();
    let habits = Habits { has_other_words: true, ..Habits::default() };
    let provider = BadProvider::before(&world.anvil, habits).await;
    let reader = RollupReader::at(provider.chain(), contract, NetworkId(NETWORK), name).await;
    let (at, asked) = (provider.chain().latest().await.unwrap(), provider.asked(""));
    assert_eq!(reader.unwrap().announced(at).await, Ok(None));
    assert_eq!(provider.asked(""), asked);

    let wrong = BridgeReader::new(
        provider.chain(),
        BridgeContract { address: contract, ..world.bridge.contract() },
    );
    assert!(matches!(wrong.state(at).await, Err(Error::WrongContract(_))));
}

#[tokio::test]
async fn a_transaction_that_a_busy_provider_turns_away_goes_back_to_its_caller() {
    let Some(world) = World::start().await else { return };
    world.stop_mining().await;
    let provider = BadProvider::before(&world.anvil, Habits::default()).await;
    let poster = &mut world.behind(&provider).0;
    let (wanted, at) =
        (Transaction::new(Some(poster.sender()), vec![1]), poster.latest().await.unwrap());
    let draft = poster.draft(&wanted, at).await.unwrap().unwrap();
    assert!(!poster.has_offer());

    let asked = provider.asked("");
    provider.behave(Habits { rate: Some(0), ..Habits::default() });
    let draft = poster.hand_over(draft).await.unwrap().expect("it may be wanted no longer");
    assert_eq!((provider.asked(""), provider.asked("eth_sendRaw")), (asked + 1, 1));

    provider.behave(Habits::default());
    assert!(poster.hand_over(draft).await.unwrap().is_none());
    assert_eq!(world.pooled().await.unwrap()["input"], "0x01");
}

#[tokio::test]
async fn a_retracted_transaction_is_replaced_at_once_however_long_it_has_waited() {
    let Some(world) = World::start().await else { return };
    world.stop_mining().await;
    let poster = &mut world.poster();
    let nonce = poster.next_nonce().await;
    // A wish that only changes, as a growing settlement does, raises the tip no further than waiting.
    for input in 1..=10 {
        world.offer_after(3, poster, input).await;
    }
    assert!(number(&world.pooled().await.unwrap()["maxPriorityFeePerGas"]) <= 3 * GWEI);
    poster.retract();
    world.offer_after(1, poster, 0xff).await;
    assert_eq!(world.pooled().await.unwrap()["input"], "0xff");
    assert_eq!(poster.next_nonce().await, nonce, "nothing was mined");
}

#[tokio::test]
async fn stray_errors_fail_no_read_of_the_bridge() {
    let Some(world) = World::start().await else { return };
    world.deposit(world.owner.address(), 70).await;
    let habits = Habits { fails_every: Some(3), ..Habits::default() };
    let provider = BadProvider::before(&world.anvil, habits).await;
    let observer = Observer::new(provider.url(), world.bridge.contract()).unwrap();
    for _ in 0..2 {
        let (_, inflows) = observer.finalized(0, true).await.unwrap().unwrap();
        assert_eq!(inflows.len(), 1);
    }
}

#[tokio::test]
async fn only_a_rival_in_the_pool_is_outbid_and_not_the_posters_own_transaction() {
    let Some(world) = World::start().await else { return };
    world.stop_mining().await;
    let provider = BadProvider::before(&world.anvil, Habits::default()).await;
    let poster = &mut world.behind(&provider).0;
    for sends in [[Sends::Taken].as_slice(), &[Sends::CalledCheap; 10], &[Sends::Taken]].concat() {
        provider.behave(Habits { sends, ..Habits::default() });
        world.offer_after(3, poster, 1).await;
    }
    assert!(number(&world.pooled().await.unwrap()["maxPriorityFeePerGas"]) <= 3 * GWEI);

    for _ in 0..3 {
        poster.retract();
        world.offer_after(1, poster, 1).await;
    }
    let rival = &mut world.poster();
    for _ in 0..12 {
        world.offer_after(3, rival, 2).await;
    }
    assert_eq!(world.pooled().await.unwrap()["input"], "0x02");
}

#[tokio::test]
async fn no_look_succeeds_while_every_transaction_is_called_underpriced() {
    let Some(world) = World::start().await else { return };
    world.stop_mining().await;
    let habits = Habits { sends: Sends::CalledCheap, ..Habits::default() };
    let provider = BadProvider::before(&world.anvil, habits).await;
    let poster = &mut world.behind(&provider).0;
    let wanted = Transaction::new(Some(poster.sender()), vec![1]);
    // One that did would renew the poster's patience.
    for _ in 0..12 {
        let at = poster.latest().await.unwrap();
        assert!(poster.offer(&wanted, at).await.unwrap_err().is_transient());
    }
    provider.behave(Habits::default());
    let at = poster.latest().await.unwrap();
    poster.offer(&wanted, at).await.unwrap();
    let tip = number(&world.pooled().await.unwrap()["maxPriorityFeePerGas"]);
    assert!((2 * GWEI..=3 * GWEI).contains(&tip), "{tip} wei");
}

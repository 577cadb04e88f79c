//! A network with a bridge, beside a model of its contract: deposits, sheets, the cross-check and rotations.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use coppice_chain_model::Chain;
use coppice_client::Client;
use coppice_market::{
    Amount, BalanceSheet, BatchRecord, Bridge, BridgeContract, Instruction, Order,
};
use coppice_proof::{Address, BatchId, Sequence, StandInSettings, Work};
use coppice_protocol::{ApiError, FinalityQuery, GenesisFile, Key};
use coppice_telemetry::Monitored;
use coppice_testbed::{Condition, FUNDS, eventually};
use tokio::time::{Instant, sleep, timeout};

use crate::daemon::Line;
use crate::network::Manner::CutOff;
use crate::recollection::outcome;
use crate::stage::{Stage, first_batch, key, member, proof_for, transactions};

const CONTRACT: BridgeContract = BridgeContract {
    chain_id: 31_337,
    address: Address([250; 20]),
    token: Address([251; 20]),
    unit: 1,
};
const FIVE: [usize; 5] = [0, 1, 2, 3, 4];
const THREE: [usize; 3] = [0, 1, 2];
/// Long enough for any node to pass its gate and serve, if it may.
const A_WHILE: Duration = Duration::from_secs(30);

impl Stage {
    async fn bridged(size: usize) -> Stage {
        let mut genesis = GenesisFile::new("bridged", (0..size).map(member).collect());
        genesis.bridge = Some(CONTRACT);
        Stage::of(genesis, Duration::ZERO, 0).await
    }

    fn chain(&self) -> parking_lot::MutexGuard<'_, Chain> {
        self.chain.as_ref().expect("it has a bridge").lock()
    }

    fn look<T>(&self, node: usize, look: impl FnOnce(&Bridge) -> T) -> T {
        self.nodes[node].inspect(|market, _| look(market.bridge().unwrap()))
    }

    /// Returns once it has been credited.
    pub(crate) async fn deposit(&self, account: Address) {
        self.chain().mine(0).deposit(account, FUNDS).unwrap();
        let count = self.chain().head().inbox.len() as u64;
        let is_credited = async || (self.look(0, Bridge::inflow_count) >= count).then_some(());
        eventually("a deposit's credit", is_credited).await;
    }

    fn set_ethereum(&self, nodes: &[usize], condition: Condition) {
        nodes.iter().for_each(|node| self.ethereum[*node].set(condition));
    }

    fn relay(&self) -> Client {
        let urls = self.nodes[0].genesis().coordinators.iter().map(|it| &it.rpc_url);
        Client::builder(urls).dialer(Arc::new(Line::to(self, Duration::ZERO))).build().unwrap()
    }

    /// Posts the next sheet with what the SDK collects, and gives its number.
    async fn post_sheet(&self) -> u64 {
        let (relay, latest) = (self.relay(), self.chain().head().posted().number);
        let is_next =
            async || relay.pending_sheet().await.unwrap().filter(|it| it.sheet.number > latest);
        let signed = eventually("a sheet", is_next).await;
        let parts = relay.sheet_parts(&signed.sheet).await.unwrap();
        let signer =
            |it: &coppice_protocol::Signature| it.signer_of_sheet(&CONTRACT, &signed.sheet);
        let signers = signed.signatures.values().map(|it| signer(it).unwrap()).collect();
        self.chain().mine(0).post_signed(signed.sheet, parts, &signed.committee, &signers).unwrap();
        signed.sheet.number
    }

    async fn until_settled(&self, number: u64) {
        let has = async || (self.look(0, |it| it.settled_sheet().number) >= number).then_some(());
        eventually("the sheet to settle", has).await;
    }

    /// Posts the sheet that is pending from the start, and then one with all that has happened since.
    async fn post_current_sheet(&self) {
        self.until_settled(self.post_sheet().await).await;
        self.chain().mine(Bridge::SHEET_INTERVAL);
        self.until_settled(self.post_sheet().await).await;
    }

    /// The operator cashes out a half of its funds, which it can afford only once.
    async fn cash_out_through(&self, node: usize) -> Result<(), ApiError> {
        let instruction =
            Instruction::CashOut { to: key(99).address(), amount: Amount(FUNDS.0 / 2) };
        let request = self.sign(&self.operator, Order { nonce: 1, id: None, instruction });
        let answer = timeout(A_WHILE, self.nodes[node].writes.send(request)).await;
        answer.unwrap_or_else(|_| Err(ApiError::unavailable("no answer"))).map(drop)
    }

    async fn assert_barred(&self, nodes: &[usize], reason: &str) {
        sleep(A_WHILE).await;
        for &node in nodes {
            let why = self.nodes[node].readiness().unwrap_err();
            assert!(why.contains(reason), "node {node} says: {why}");
            assert!(self.cash_out_through(node).await.is_err());
            assert!(self.nodes[node].reads.pending_sheet().await.is_err());
            assert!(self.nodes[node].reads.account(self.operator.address()).await.is_err());
        }
    }

    async fn prove(&self, batch: BatchId, operator: &Key, prover: &Key) -> BatchRecord {
        self.submit_as(batch, operator, transactions().bytes().clone()).await.unwrap();
        let held = self.lease_offers(prover).await.pop().unwrap();
        self.deliver(0, prover, held.lease, proof_for(&held)).await.unwrap();
        self.nodes[0].reads.batch(batch).await.unwrap().record
    }
}

#[tokio::test(start_paused = true)]
async fn a_deposit_is_credited_and_a_cash_out_is_paid_by_a_sheet_of_several_parts() {
    let stage = Stage::bridged(3).await;
    for number in 0..2_100_u16 {
        let mut account = Address([1; 20]);
        account.0[..2].copy_from_slice(&number.to_be_bytes());
        stage.chain().blocks.last_mut().unwrap().deposit(account, Amount(7)).unwrap();
    }
    stage.deposit(key(50).address()).await;
    stage.cash_out_through(1).await.unwrap();
    stage.post_current_sheet().await;

    let (client, payee) = (stage.relay(), key(99).address());
    let view = client.bridge().await.unwrap().unwrap();
    assert_eq!((view.deposit_count, view.settled.number, view.pending), (2_102, 2, None));
    assert_eq!(client.pending_sheet().await.unwrap(), None);
    assert_eq!(client.holding(payee).await.unwrap().cashed_out, Amount(FUNDS.0 / 2));
    let mut chain = stage.chain();
    assert_eq!(chain.head().parts_of(view.settled).len(), 2);
    chain.mine(coppice_chain_model::DISPUTE_PERIOD).claim(2, payee).unwrap();
    assert_eq!(chain.head().sent[&payee], Amount(FUNDS.0 / 2));
    chain.head().assert_solvent();
}

#[tokio::test(start_paused = true)]
async fn an_hour_without_ethereum_makes_no_batch_late_though_every_process_restarts() {
    let mut stage = Stage::bridged(3).await;
    let mut terms = stage.nodes[0].reads.rollup(first_batch().rollup).await.unwrap().registration;
    (terms.name, terms.window) = ("punctual".parse().unwrap(), Duration::from_secs(10).into());
    terms.profile = StandInSettings::new(Work(100), Work(100)).profile(terms.profile.depth);
    let (rollup, operator) = (terms.name, key(100));
    stage.open_account(&operator, Instruction::Register(terms)).await;
    let prover = stage.hire("prover", 1).await;
    stage.set_ethereum(&[0], Condition::Hanging);
    stage.set_ethereum(&[1], Condition::Refusing);
    let finalized = stage.chain().finalized;
    stage.set_ethereum(&[2], Condition::StuckAt(finalized));

    for minute in 0..60 {
        let sealed_at = Instant::now();
        if minute % 15 == 14 {
            stage.restart_processes(&THREE).await;
            stage.until_these_serve(&THREE).await;
            assert!(sealed_at.elapsed() < Duration::from_secs(5), "{:?}", sealed_at.elapsed());
        }
        let record = stage.prove(BatchId::new(rollup, Sequence(minute)), &operator, &prover).await;
        assert!(record.finality.is_some() && !record.late, "{record:?}");
        sleep(Duration::from_secs(60)).await;
    }
    assert!(stage.nodes.iter().all(|it| it.status().ethereum.is_some()));
    stage.set_ethereum(&THREE, Condition::Sound);
    stage.deposit(key(50).address()).await;
}

#[tokio::test(start_paused = true)]
async fn after_a_reboot_a_node_needs_a_recent_block_and_no_restart_stands_in_for_that() {
    let mut stage = Stage::bridged(3).await;
    let (_, leases) = stage.lease_leaves("prover").await;
    stage.set_ethereum(&THREE, Condition::Refusing);
    stage.cut_power(&THREE).await;
    stage.assert_barred(&THREE, "under ten minutes old").await;
    stage.restart_processes(&THREE).await;
    stage.assert_barred(&THREE, "under ten minutes old").await;

    let finalized = stage.chain().finalized;
    sleep(Duration::from_secs(600)).await;
    stage.set_ethereum(&THREE, Condition::StuckAt(finalized));
    stage.assert_barred(&THREE, "under ten minutes old").await;

    stage.set_ethereum(&THREE, Condition::Sound);
    stage.until_these_serve(&THREE).await;
    let now = stage.nodes[0].reads.market().await.unwrap().lease_time;
    assert!(leases[0].expires_at.is_some_and(|it| now < it), "no lease runs while nobody serves");
}

#[tokio::test(start_paused = true)]
async fn a_node_that_lacks_a_sheet_still_says_what_its_gate_waits_for() {
    let mut stage = Stage::bridged(3).await;
    stage.post_current_sheet().await;
    stage.all_behave(&[1, 2], CutOff);
    stage.swap_disks(0, None).await;
    sleep(A_WHILE).await;
    let why = stage.nodes[0].readiness().unwrap_err();
    assert!(why.contains(". Also, the bridge has sheet 2"), "{why}");
}

/// Five nodes are restored from before a cash-out that the contract's latest sheet has.
async fn restored_from_before_a_sheet() -> Stage {
    let mut stage = Stage::bridged(5).await;
    sleep(Duration::from_secs(1)).await;
    let backups = FIVE.map(|node| (node, Some(stage.back_up(node))));
    stage.cash_out_through(0).await.unwrap();
    stage.post_current_sheet().await;
    stage.put_back(backups.into()).await;
    stage
}

#[tokio::test(start_paused = true)]
async fn five_that_are_restored_from_before_a_sheet_acknowledge_nothing_whatever_operators_say() {
    let mut stage = restored_from_before_a_sheet().await;
    let reason = "sheet 2 is not this network's";
    stage.cut_power(&FIVE).await;
    stage.give_word(&FIVE);
    stage.assert_barred(&FIVE, reason).await;
    stage.trusts_disks = true;
    stage.cut_power(&FIVE).await;
    stage.assert_barred(&FIVE, reason).await;
    stage.trusts_disks = false;
    stage.roll_back_on(&FIVE).await;
    stage.assert_barred(&FIVE, reason).await;

    stage.set_ethereum(&FIVE, Condition::Refusing);
    stage.restart_processes(&FIVE).await;
    stage.assert_barred(&FIVE, "under ten minutes old").await;
}

#[tokio::test(start_paused = true)]
async fn five_whose_ethereum_nodes_lag_by_a_moment_acknowledge_nothing() {
    let mut stage = restored_from_before_a_sheet().await;
    let before = stage.chain().blocks.iter().rposition(|it| it.posted().number == 0);
    stage.set_ethereum(&FIVE, Condition::StuckAt(before.unwrap()));
    stage.roll_back_on(&FIVE).await;
    stage.assert_barred(&FIVE, "from after its start").await;
}

#[tokio::test(start_paused = true)]
async fn a_minority_whose_ethereum_nodes_were_restored_too_acknowledges_nothing() {
    let mut stage = restored_from_before_a_sheet().await;
    stage.set_ethereum(&[0, 1], Condition::ForkedAt(1));
    stage.roll_back_on(&FIVE).await;
    stage.assert_barred(&[2, 3, 4], "sheet 2").await;
    for node in [0, 1] {
        assert_eq!(stage.nodes[node].status().ethereum, None);
        assert!(stage.cash_out_through(node).await.is_err());
        let query =
            FinalityQuery { batch: first_batch().into(), with_proof: false, with_signature: true };
        assert!(stage.nodes[node].reads.watch_finality(query).next().await.is_err());
    }
}

#[tokio::test(start_paused = true)]
async fn a_rollback_that_loses_no_posted_sheet_goes_on_and_credits_its_deposits_again_once() {
    let mut stage = Stage::bridged(3).await;
    stage.until_settled(stage.post_sheet().await).await;
    sleep(Duration::from_secs(1)).await;
    let (backups, account) =
        (THREE.map(|node| (node, Some(stage.back_up(node)))), key(50).address());
    stage.deposit(account).await;
    stage.put_back(backups.into()).await;
    stage.roll_back().await;
    stage.until_these_serve(&THREE).await;
    stage.chain().mine(Bridge::SHEET_INTERVAL);
    stage.post_sheet().await;
    assert_eq!(stage.nodes[0].reads.account(account).await.unwrap().balance, FUNDS);
    stage.chain().head().assert_solvent();
}

#[tokio::test(start_paused = true)]
async fn a_rollback_excuses_the_leases_of_a_backup_whose_change_of_members_awaits_its_rotation() {
    let mut stage = Stage::bridged(3).await;
    stage.until_settled(stage.post_sheet().await).await;
    let (_, leases) = stage.lease_leaves("prover").await;
    stage.start(3).await;
    stage.agree_by(&[0, 1], &[0, 1, 3]).await;
    sleep(A_WHILE).await;
    stage.roll_back_on(&[0, 1, 2, 3]).await;

    assert_eq!(outcome(&stage, 0, &leases[0]).await, coppice_market::LeaseOutcome::Excused);
    let known = stage.nodes[0].reads.local_membership();
    assert_eq!(known.stage(), Some(coppice_market::Stage::Joint));
}

#[tokio::test(start_paused = true)]
async fn a_false_ethereum_node_stops_only_its_own_coordinator_and_only_while_it_lies() {
    let stage = Stage::bridged(3).await;
    stage.set_ethereum(&[2], Condition::Forging);
    stage.assert_barred(&[2], "Check its Ethereum node").await;
    stage.cash_out_through(0).await.unwrap();
    stage.set_ethereum(&[2], Condition::Sound);
    stage.until_these_serve(&THREE).await;
}

#[tokio::test(start_paused = true)]
async fn members_that_are_misled_in_turn_believe_nothing_however_each_turn_ends() {
    use Condition::*;
    let stage = Stage::bridged(3).await;
    stage.until_settled(stage.post_sheet().await).await;
    for lie in [Inventing(key(50).address()), Freezing, Misdating(u64::MAX)] {
        for after in [Refusing, Hanging, Sound] {
            for node in [0, 1, 0, 1, 2, 0] {
                stage.set_ethereum(&[node], lie);
                sleep(Duration::from_secs(4)).await;
                stage.set_ethereum(&[node], after);
            }
            stage.set_ethereum(&THREE, Sound);
            sleep(Duration::from_secs(3)).await;
            let view = stage.nodes[0].reads.bridge().await.unwrap();
            let believed = (view.deposit_count, view.is_frozen, view.pending);
            assert_eq!(believed, (1, false, None), "{lie:?}, and then {after:?}");
        }
    }
    stage.deposit(key(50).address()).await;
}

#[tokio::test(start_paused = true)]
async fn a_member_that_is_cut_off_while_it_is_misled_adds_nothing_to_the_next() {
    let stage = Stage::bridged(3).await;
    stage.set_ethereum(&[2], Condition::Freezing);
    sleep(Duration::from_secs(4)).await;
    stage.all_behave(&[2], CutOff);
    stage.set_ethereum(&[1], Condition::Freezing);
    sleep(A_WHILE).await;
    stage.cash_out_through(0).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_member_denies_a_sheet_in_place_of_its_own_though_its_signers_are_off() {
    let stage = Stage::bridged(3).await;
    let relay = stage.relay();
    let signed = eventually("a sheet", async || relay.pending_sheet().await.unwrap()).await;
    let (own, parts) = (signed.sheet, relay.sheet_parts(&signed.sheet).await.unwrap());
    stage.all_behave(&[1, 2], CutOff);
    let (other, all) = (BalanceSheet { entry_count: 77, ..own }, &signed.committee);
    stage.chain().mine(0).post_signed(other, parts, all, all).unwrap();
    sleep(A_WHILE).await;
    let status = stage.nodes[0].status();
    assert_eq!((status.denied_sheet, status.denied_number), (Some(other.short_hash()), Some(1)));
    assert_eq!(status.sheets.last(), Some(&own));
}

#[tokio::test(start_paused = true)]
async fn a_member_that_is_misled_and_then_cut_off_denies_no_true_sheet() {
    let stage = Stage::bridged(3).await;
    stage.until_settled(stage.post_sheet().await).await;
    stage.set_ethereum(&[2], Condition::Forging);
    stage.assert_barred(&[2], "Check its Ethereum node").await;
    assert_eq!(stage.nodes[2].status().denied_sheet, None, "the forgery has a true sheet's hash");

    stage.all_behave(&[2], CutOff);
    for _ in 0..2 {
        stage.chain().mine(Bridge::SHEET_INTERVAL);
        stage.until_settled(stage.post_sheet().await).await;
    }
    stage.set_ethereum(&[2], Condition::Sound);
    stage.assert_barred(&[2], "serves only once it has caught up").await;
    assert_eq!(stage.nodes[2].status().denied_sheet, None);
}

#[tokio::test(start_paused = true)]
async fn a_change_waits_for_the_newcomer_s_ethereum_node_and_for_the_rotation() {
    let mut stage = Stage::bridged(3).await;
    let prover = stage.hire("prover", 1).await;
    stage.prove(first_batch(), &stage.operator, &prover).await;
    stage.until_settled(stage.post_sheet().await).await;
    let (outgoing, incoming) = (THREE, [0, 1, 3]);
    let addresses = |nodes: [usize; 3]| BTreeSet::from(nodes.map(|it| key(it).address()));
    stage.start(3).await;
    stage.set_ethereum(&[3], Condition::Refusing);
    stage.agree_by(&[0, 1], &incoming).await;
    sleep(A_WHILE).await;
    let known = || stage.nodes[0].reads.local_membership();
    assert_eq!(known().stage(), Some(coppice_market::Stage::Learning));

    stage.set_ethereum(&[3], Condition::Sound);
    sleep(A_WHILE).await;
    let endorsements = known().transition.unwrap().endorsements;
    assert!(endorsements.iter().all(|it| it.stage == coppice_market::Stage::Learning));
    assert!(stage.relay().bridge().await.unwrap().unwrap().awaits_rotation);
    let members = async || stage.relay().certificate(first_batch()).await.unwrap().members;
    assert_eq!(members().await, addresses(outgoing));

    stage.post_sheet().await;
    sleep(Duration::from_secs(2)).await;
    assert_eq!((members().await, known().eras.len()), (addresses(incoming), 1));
    eventually("the new era", async || (known().eras.len() == 2).then_some(())).await;
    stage.chain().mine(Bridge::SHEET_INTERVAL);
    assert_eq!(stage.post_sheet().await, 3);
}

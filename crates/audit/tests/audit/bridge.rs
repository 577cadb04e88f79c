//! The audit of a market with a bridge, alone and against what its contract shows.

use coppice_audit::{Start, audit, audit_against};
use coppice_market::*;
use coppice_proof::{Address, Digest, Keccak};
use coppice_protocol::GenesisFile;

use crate::resuming::assert_same_findings;
use crate::transcript::Transcript;
use crate::{Doctor, THIEF};

const ADA: Address = Address([11; 20]);
const BEN: Address = Address([12; 20]);
const CONTRACT: BridgeContract =
    BridgeContract { chain_id: 1, address: Address([21; 20]), token: Address([22; 20]), unit: 1 };

/// A real market, and the contract that its members have sighted.
struct Scene {
    genesis: GenesisFile,
    market: Market,
    events: Vec<Event>,
    deposits: Vec<Inflow>,
}

impl Scene {
    /// Ada has cashed out a part and staked, and Ben has cashed out all. Then a sheet was cut, and more came in.
    fn played() -> (Transcript, PublishedHoldings, Vec<Inflow>) {
        let member = |it: u8| Member {
            address: Address([it; 20]),
            rpc_url: format!("https://oak:{it}"),
            peer: format!("elm:{it}"),
        };
        let plain = GenesisFile::new("bridged", (1..=3).map(member).collect());
        let (genesis, mut events) = (GenesisFile { bridge: Some(CONTRACT), ..plain }, Vec::new());
        let market = Market::new(&genesis.market(), &mut events);
        let mut scene = Scene { genesis, market, events, deposits: Vec::new() };
        scene.deposit(ADA, 900_000, 1);
        scene.deposit(BEN, 500_000, 2);
        scene.order(ADA, Instruction::CashOut { to: ADA, amount: Amount(70_000) });
        scene.order(ADA, Instruction::Stake(Amount(1_000)));
        scene.order(BEN, Instruction::CashOut { to: ADA, amount: Amount(500_000) });
        scene.deposit(BEN, 40_000, Bridge::SHEET_INTERVAL);
        let sheet = scene.publish();
        scene.deposit(ADA, 5, Bridge::SHEET_INTERVAL + 1);
        (scene.transcript(), sheet, scene.deposits)
    }

    fn apply(&mut self, command: Command) {
        self.market.apply(command, &mut self.events).unwrap();
    }

    fn deposit(&mut self, account: Address, amount: u64, time: u64) {
        let previous = self.deposits.last().map_or(Keccak::ZERO, Inflow::hash);
        let number = self.deposits.len() as u64 + 1;
        let deposit = Inflow { number, previous, account, amount: Amount(amount), time };
        self.deposits.push(deposit);
        let short_hash = BalanceSheet::first(self.genesis.id().0).short_hash();
        let posted = PostedSheet { number: 0, short_hash, time: 0 };
        for coordinator in [1, 2, 1, 2].map(|it| Address([it; 20])) {
            let (bridge, state) =
                (self.market.bridge().unwrap(), ContractState { time, posted, is_frozen: false });
            let seen = bridge.sighting_by(coordinator, state, vec![deposit]);
            self.apply(Command::Sighting(Sighting { read_after: Some(bridge.moment()), ..seen }));
        }
    }

    fn order(&mut self, account: Address, instruction: Instruction) {
        let nonce = self.market.account(account).next_nonce;
        self.apply(Command::Order(Signed {
            account,
            signer: account,
            digest: Digest::ZERO,
            expires_at: None,
            seen_nonce: None,
            envelope: Default::default(),
            request: Order { nonce, id: None, instruction },
        }));
    }

    fn publish(&mut self) -> PublishedHoldings {
        // A reading hashes the sheet's holdings.
        let (time, market_time, monotonic, workload) = Default::default();
        let (coordinator, boot, serial) = (Address([1; 20]), BootId(1), 0);
        let reading = Reading { coordinator, boot, serial, time, market_time, monotonic, workload };
        self.apply(Command::Reading(reading));
        let pending = self.market.bridge().unwrap().pending_sheet().unwrap();
        let first = PublishedHoldings::new(self.genesis.id().0);
        first.after(pending.sheet, &[pending.part(0).unwrap()]).unwrap()
    }

    fn transcript(&self) -> Transcript {
        let entry = |it: &Event| if let Event::Entry(entry) = it { Some(*entry) } else { None };
        let (amendments, batches, proofs, slashes) = Default::default();
        Transcript {
            genesis: self.genesis.clone(),
            membership: self.market.membership().clone(),
            supply: self.market.supply(),
            entries: self.events.iter().filter_map(entry).collect(),
            accounts: [ADA, BEN, THIEF].map(|it| (it, self.market.account(it))).into(),
            amendments,
            batches,
            proofs,
            slashes,
        }
    }
}

fn is_cash_out(entry: &Entry) -> bool {
    entry.reason == Reason::CashOut
}

fn second_deposit(transcript: &mut Transcript) -> &mut Entry {
    transcript.entry(|it| it.reason == Reason::Deposit(2))
}

fn last_deposit(transcript: &mut Transcript) -> &mut Entry {
    transcript.entry(|it| it.reason == Reason::Deposit(4))
}

#[tokio::test]
async fn deposits_and_cash_outs_are_judged() {
    const DOCTORS: &[(&str, Doctor)] = &[
        ("not the next deposit", |it| second_deposit(it).reason = Reason::Deposit(1)),
        ("not the next deposit", |it| last_deposit(it).reason = Reason::Deposit(5)),
        ("what the faucet gives", |it| second_deposit(it).reason = Reason::Faucet),
        ("reason does not allow", |it| it.genesis.bridge = None),
        ("has no bridge", |it| it.genesis.bridge = None),
        ("reason does not allow", |it| it.entry(is_cash_out).from = Pot::Stake(ADA)),
        ("tokens are lost", |it| it.entry(is_cash_out).to = Pot::CashedOut(CONTRACT.token)),
        ("unpaid cash-out", |it| second_deposit(it).amount += Amount(1)),
        ("the totals are", |it| it.supply.cashed_out -= Amount(1)),
    ];
    let (truth, ..) = Scene::played();
    let found = audit(&truth).await.unwrap();
    assert_eq!(found.objections, [""; 0]);
    assert_eq!((found.credits.len(), found.supply.cashed_out), (4, Amount(570_000)));
    assert_same_findings(&truth, &truth).await;
    for (expected, doctor) in DOCTORS {
        let mut doctored = truth.clone();
        doctor(&mut doctored);
        let objections = audit(&doctored).await.unwrap().objections;
        assert!(objections.iter().any(|it| it.contains(expected)), "{expected}: {objections:?}");
        assert_same_findings(&truth, &doctored).await;
    }
}

#[tokio::test]
async fn a_ledger_that_adds_up_and_is_not_the_chain_s_is_caught() {
    const DOCTORS: &[(&str, Doctor)] = &[
        ("and the contract took 5 for", |it| last_deposit(it).amount += Amount(1)),
        ("and the contract took 5 for", |it| last_deposit(it).to = Pot::Balance(THIEF)),
        ("the contract has no such deposit", |it| {
            let last = *last_deposit(it);
            it.entries.push(Entry { serial: last.serial + 1, reason: Reason::Deposit(5), ..last });
        }),
        ("and the ledger 500000 and", |it| it.entry(is_cash_out).to = Pot::CashedOut(THIEF)),
        ("counts 7 entries, and the ledger has 2", |it| it.entries.truncate(2)),
    ];
    let (truth, sheet, deposits) = Scene::played();
    // It resumes from an audit that passed the whole ledger, since that had no Ethereum node.
    let objections = async |source: &Transcript| {
        let systems = source.genesis.systems();
        let saved = audit_against(source, &systems, Start::Genesis, None).await.unwrap().1;
        let start = Start::After(saved.expect("it adds up"));
        let mut found = audit_against(source, &systems, start, Some(&sheet)).await.unwrap().0;
        found.compare_deposits(&deposits);
        found.objections
    };
    assert_eq!(objections(&truth).await, [""; 0]);
    for (expected, doctor) in DOCTORS {
        let mut doctored = truth.clone();
        doctor(&mut doctored);
        let objections = objections(&doctored.until(doctored.entries.len())).await;
        assert!(objections.iter().any(|it| it.contains(expected)), "{expected}: {objections:?}");
    }
}

//! Balance sheets that a test writes as it likes, true or false, with none of the market's code.

use std::collections::BTreeMap;
use std::sync::Arc;

use coppice_ethereum::Poster;
use coppice_market::{Amount, BalanceSheet, Holding, SheetPart, committee_hash};
use coppice_proof::{Address, Digest, Keccak};
use coppice_protocol::SignedSheet;
use coppice_relay::{Error, Relay, Sheets, Testimony, Witnesses};
use parking_lot::Mutex;

use crate::world::{NETWORK, World, addresses};

const HOLDINGS_PER_PART: usize = 256;

/// The holdings in the order of their places, now and as of the last sheet.
#[derive(Clone)]
pub(crate) struct Books {
    holdings: Vec<Holding>,
    published: Vec<Holding>,
    pub(crate) last: BalanceSheet,
    credited: (u64, Keccak),
}

/// The sheet that the coordinators offer.
#[derive(Clone, Default)]
pub(crate) struct Desk(pub(crate) Arc<Mutex<Option<Offered>>>);

type Offered = (SignedSheet, Vec<SheetPart>);

/// What each member says.
#[derive(Clone, Default)]
pub(crate) struct Members(Arc<Mutex<BTreeMap<&'static str, Testimony>>>);

impl Books {
    pub(crate) fn new() -> Self {
        let (holdings, published) = Default::default();
        Self {
            holdings,
            published,
            last: BalanceSheet::first(NETWORK),
            credited: (0, Keccak::ZERO),
        }
    }

    pub(crate) fn of(&mut self, owner: Address) -> &mut Holding {
        let place = self.holdings.iter().position(|it| it.owner == owner);
        let place = place.unwrap_or_else(|| {
            self.holdings.push(Holding { owner, cashed_out: Amount::ZERO, held: Amount::ZERO });
            self.holdings.len() - 1
        });
        &mut self.holdings[place]
    }

    pub(crate) fn transfer(&mut self, from: Address, to: Address, amount: u64) {
        self.of(from).held -= Amount(amount);
        self.of(to).held += Amount(amount);
    }

    pub(crate) fn cash_out(&mut self, from: Address, to: Address, amount: u64) {
        self.of(from).held -= Amount(amount);
        self.of(to).cashed_out += Amount(amount);
    }

    /// Credits the finalized deposits.
    pub(crate) async fn credit(&mut self, world: &World) {
        let at = world.anvil.chain().finalized().await.unwrap();
        let count = world.bridge.live_state(at).await.unwrap().inflow_count;
        for inflow in world.bridge.inflows(self.credited.0 + 1..=count, at).await.unwrap() {
            self.of(inflow.account).held += inflow.amount;
            self.credited = (inflow.number, inflow.hash());
        }
    }

    /// Cuts the next sheet, which three of the five members sign after the `edit`.
    pub(crate) async fn cut(
        &mut self,
        world: &World,
        edit: impl FnOnce(&mut BalanceSheet),
    ) -> Desk {
        let places = self.holdings.iter().enumerate();
        let changed =
            Vec::from_iter(places.filter(|&(place, it)| self.published.get(place) != Some(it)));
        let (mut parts, mut changes) = (Vec::new(), Keccak::ZERO);
        for chunk in changed.chunks(HOLDINGS_PER_PART) {
            let pack = |&(_, it): &(usize, &Holding)| {
                [&it.owner.0[..], &it.cashed_out.0.to_be_bytes(), &it.held.0.to_be_bytes()].concat()
            };
            let part =
                SheetPart { previous: changes, packed: chunk.iter().flat_map(pack).collect() };
            changes = part.link();
            parts.push(part);
        }
        let committee = addresses(&world.members);
        let mut sheet = BalanceSheet {
            number: self.last.number + 1,
            previous: self.last.hash(),
            time: world.anvil.chain().finalized().await.unwrap().time,
            inflow_count: self.credited.0,
            inflow_hash: self.credited.1,
            entry_count: 0,
            holdings_root: root_of(&Vec::from_iter(self.holdings.iter().map(Holding::hash))),
            changes,
            next_committee: committee_hash(&committee),
        };
        edit(&mut sheet);
        (self.last, self.published) = (sheet, self.holdings.clone());
        let contract = world.bridge.contract();
        let signatures =
            world.members[..3].iter().map(|it| (it.address(), it.sign_sheet(&contract, &sheet)));
        let signed = SignedSheet { sheet, committee, signatures: signatures.collect() };
        Desk(Arc::new(Mutex::new(Some((signed, parts)))))
    }

    /// Credits, cuts a sheet and posts it for good.
    pub(crate) async fn post(&mut self, world: &World) {
        self.credit(world).await;
        self.cut(world, |_| ()).await.post(world).await;
    }
}

impl Desk {
    pub(crate) async fn post(self, world: &World) {
        let mut relay = Relay::new(self, world.poster(), world.bridge.clone());
        let posted = async || relay.step().await.ok()?.posted.pop();
        coppice_testbed::eventually("the sheet is finalized", posted).await;
    }

    pub(crate) fn relay(&self, world: &World, poster: Poster) -> Relay<Desk> {
        Relay::new(self.clone(), poster, world.bridge.clone())
    }
}

impl Sheets for Desk {
    async fn pending(&self) -> Result<Option<SignedSheet>, Error> {
        Ok(self.0.lock().clone().map(|it| it.0))
    }

    async fn parts(&self, _: &BalanceSheet) -> Result<Vec<SheetPart>, Error> {
        Ok(self.0.lock().clone().unwrap().1)
    }
}

impl Members {
    pub(crate) fn say(&self, names: &[&'static str], testimony: &Testimony) {
        self.0.lock().extend(names.iter().map(|name| (*name, testimony.clone())));
    }
}

impl Witnesses for Members {
    async fn find(&self, _: Keccak) -> bool {
        true
    }

    async fn testimonies(&self, _: Digest) -> Vec<(String, Testimony)> {
        self.0.lock().iter().map(|(name, it)| (name.to_string(), it.clone())).collect()
    }
}

fn root_of(row: &[Keccak]) -> Keccak {
    let parent = |pair: &[Keccak]| match *pair {
        [one, other] => Keccak::of([one.min(other).word(), one.max(other).word()].concat()),
        _ => pair[0],
    };
    match row {
        [] => Keccak::ZERO,
        [root] => *root,
        _ => root_of(&Vec::from_iter(row.chunks(2).map(parent))),
    }
}

//! How shares wait for each other: each pays one unit to an account that stands for the occasion,
//! and reads that account's ledger until all have.

use anyhow::{Context, Result};
use coppice_client::{Client, Signer};
use coppice_market::{Amount, Instruction, Order, Timestamp};
use coppice_proof::Address;
use coppice_protocol::{Key, LedgerQuery};
use futures::{StreamExt, TryStreamExt};
use strum::{EnumCount, EnumIter, IntoEnumIterator};

use crate::cast::Seed;

/// What a share has to tell the others, in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, EnumCount, EnumIter)]
pub(super) enum Occasion {
    /// Its rollups are registered and its processes started.
    Ready,
    /// Its rollups need no more provers.
    Drained,
    /// Its provers have stopped, so the ledger can be closed.
    Stopped,
}

/// One share's part in the meetings.
pub(super) struct Meetings {
    signer: Signer,
    seed: Seed,
    shares: usize,
}

impl Meetings {
    pub(super) fn new(client: Client, seed: Seed, number: usize, shares: usize) -> Self {
        Self { signer: Signer::new(client, share_key(seed, number)), seed, shares }
    }

    /// The opening balances that they need.
    pub(super) fn funds(
        seed: Seed,
        shares: usize,
        order_fee: Amount,
    ) -> impl Iterator<Item = (Address, Amount)> {
        let funds = (Amount(1) + order_fee).scaled(Occasion::COUNT as u64, 1);
        (0..shares).map(move |number| (share_key(seed, number).address(), funds))
    }

    /// Whether this share has been to one already, in an earlier run on the same cluster.
    pub(super) async fn have_begun(&self) -> Result<bool> {
        Ok(self.signer.client().account(self.signer.account()).await?.next_nonce > 0)
    }

    /// Says that this share has come as far as `occasion`. Saying so twice changes nothing.
    pub(super) async fn reach(&self, occasion: Occasion) -> Result<()> {
        for passed in Occasion::iter().filter(|&earlier| earlier <= occasion) {
            let instruction = Instruction::Transfer { to: self.place(passed), amount: Amount(1) };
            let order =
                self.signer.sign(Order { nonce: passed as u64, id: None, instruction }).await?;
            self.signer.client().send(&order).await?;
        }
        Ok(())
    }

    /// Reaches `occasion` and waits for the other shares. Returns when the last one came.
    pub(super) async fn attend(&self, occasion: Occasion) -> Result<Timestamp> {
        self.reach(occasion).await?;
        let query = LedgerQuery { account: Some(self.place(occasion)), ..LedgerQuery::default() };
        let arrivals = self.signer.client().follow_ledger(query).take(self.shares);
        let arrivals: Vec<_> = arrivals.try_collect().await?;
        Ok(arrivals.get(self.shares - 1).context("the ledger's stream ended")?.time)
    }

    fn place(&self, occasion: Occasion) -> Address {
        Key::from_seed(&self.seed.bytes("meeting", occasion as u64)).address()
    }
}

fn share_key(seed: Seed, number: usize) -> Key {
    Key::from_seed(&seed.bytes("share", number as u64))
}

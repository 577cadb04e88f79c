//! The auditor's own books. They share no code with the market's ledger, and so none of its bugs.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;

use coppice_market::{
    AccountView, Amount, DEAD_ADDRESS, Entry, Genesis, LeaseId, Pot, Reason, Slash, Supply,
    Timestamp,
};
use coppice_proof::{Address, BatchId, Digest, Position};
use serde::{Deserialize, Serialize};

use crate::RuleHistory;
use crate::batch_book::BatchBook;

/// So many of the latest entries are kept whole. A resumed audit reads them again.
const TAIL_ENTRIES: usize = 100;

/// Why an entry should not have been made.
type Flaw = &'static str;

/// What one slash took.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Burn {
    pub(crate) prover: Address,
    amount: Amount,
    time: Timestamp,
}

impl Burn {
    pub(crate) fn of(slash: &Slash) -> Burn {
        Burn { prover: slash.prover, amount: slash.amount, time: slash.made_at() }
    }
}

/// A reward whose amount has not been judged.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Reward {
    /// That of its entry.
    pub(crate) serial: u64,
    pub(crate) top: Position,
    pub(crate) amount: Amount,
}

/// A refund that kept part of the fee in escrow for held leases.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct PartialRefund {
    pub(crate) time: Timestamp,
    /// The serial of its entry.
    pub(crate) serial: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Books {
    /// The opening balances that have yet to be entered.
    opening: VecDeque<(Address, Amount)>,
    faucet: Amount,
    pub(crate) tail: VecDeque<Entry>,
    /// A hash chain over every entry.
    pub(crate) digest: Option<Digest>,
    /// Wider than an amount, so that no doctored entry can overflow them.
    pots: BTreeMap<Pot, i128>,
    pub(crate) batches: BTreeMap<BatchId, BatchBook>,
    /// The jobs that were paid for. Those inside spans are added as their batches are checked.
    pub(crate) rewards: usize,
    /// Each first refund that left money in escrow, which only abandoning a batch may do.
    pub(crate) partial_refunds: BTreeMap<BatchId, PartialRefund>,
    /// Each with the serial of its first entry.
    burns: BTreeMap<LeaseId, (Burn, u64)>,
    /// The batches with a reward or a partial refund that has not been held against their record.
    pub(crate) unchecked_batches: BTreeSet<BatchId>,
    /// Each of those that has had a reward, as it stood when it was last checked.
    #[serde(skip)]
    pub(crate) as_checked: BTreeMap<BatchId, BatchBook>,
    /// The slashes that have not been found deserved.
    pub(crate) unproved_slashes: BTreeSet<LeaseId>,
    /// Saved after all the rest.
    #[serde(skip)]
    pub(crate) addenda: Addenda,
}

/// The part of the books that an audit which release 0.3 saved lacks.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Addenda {
    /// Who was credited how much for each deposit, in order.
    pub(crate) credits: Vec<(Address, Amount)>,
    /// The rewards of each batch whose end has not been seen.
    pub(crate) unjudged: BTreeMap<BatchId, Vec<Reward>>,
}

fn require(holds: bool, flaw: Flaw) -> Result<(), Flaw> {
    if holds { Ok(()) } else { Err(flaw) }
}

fn amount(sum: i128) -> Amount {
    Amount(sum.clamp(0, u64::MAX.into()) as u64)
}

impl Books {
    pub(crate) fn new(genesis: &Genesis) -> Books {
        let opening = genesis.balances.iter().map(|(&account, &amount)| (account, amount));
        Books {
            opening: opening.filter(|(_, amount)| *amount > Amount::ZERO).collect(),
            faucet: genesis.faucet.unwrap_or_default(),
            ..Books::default()
        }
    }

    pub(crate) fn next_serial(&self) -> u64 {
        self.tail.back().map_or(0, |last| last.serial + 1)
    }

    /// Enters `entry`, even if it is flawed.
    pub(crate) fn post(&mut self, entry: &Entry, history: &RuleHistory) -> Result<(), Flaw> {
        let previous = self.tail.back().copied();
        let payer = previous.filter(|it| self.owes_a_fee(it, history));
        *self.pots.entry(entry.from).or_default() -= i128::from(entry.amount.0);
        *self.pots.entry(entry.to).or_default() += i128::from(entry.amount.0);
        if self.tail.len() == TAIL_ENTRIES {
            self.tail.pop_front();
        }
        self.tail.push_back(*entry);
        self.digest = Some(Digest::of_value("audited entry", &(self.digest, entry)));
        let left = self.pots[&entry.from];
        if left == 0 && matches!(entry.from, Pot::Escrow(_)) {
            self.pots.remove(&entry.from);
        }
        self.justify(entry, previous, history)?;
        if let Some(order) = payer {
            let is_transfer = order.reason == Reason::Transfer;
            require(
                (entry.reason, entry.from) == (Reason::OrderFee, order.from),
                if is_transfer {
                    "follows an unpaid transfer"
                } else {
                    "follows an unpaid cash-out"
                },
            )?;
        }
        require(previous.is_none_or(|previous| previous.time <= entry.time), "goes back in time")?;
        require(entry.from == Pot::Mint || left >= 0, "overdraws its source")
    }

    /// Whether the order fee must follow the `latest` entry. A whole balance is cashed out free.
    fn owes_a_fee(&self, latest: &Entry, history: &RuleHistory) -> bool {
        let is_charged = latest.reason == Reason::Transfer
            || latest.reason == Reason::CashOut && self.holds(latest.from) > Amount::ZERO;
        is_charged && history.at(latest.serial).order_fee > Amount::ZERO
    }

    fn justify(
        &mut self,
        entry: &Entry,
        previous: Option<Entry>,
        history: &RuleHistory,
    ) -> Result<(), Flaw> {
        use Pot::*;

        let &Entry { serial, from, to, amount, reason, .. } = entry;
        if let Some((account, opening)) = self.opening.pop_front() {
            let expected = (Reason::Genesis, Mint, Balance(account), opening);
            return require((reason, from, to, amount) == expected, "is not the opening balance");
        }
        let bridge = history.genesis.bridge;
        match (reason, from, to) {
            (Reason::Faucet, Mint, Balance(_)) => {
                require(self.holds(to) == self.faucet, "is not what the faucet gives")
            }
            (Reason::Deposit(number), Mint, Balance(account)) if bridge.is_some() => {
                let credits = &mut self.addenda.credits;
                credits.push((account, amount));
                require(number == credits.len() as u64, "is not the next deposit")
            }
            (Reason::CashOut, Balance(_), CashedOut(payee)) => {
                let bridge = bridge.ok_or("leaves a network that has no bridge")?;
                let unpayable = [Address::ZERO, DEAD_ADDRESS, bridge.address, bridge.token];
                require(!unpayable.contains(&payee), "goes where tokens are lost")
            }
            (Reason::Transfer, Balance(_), Balance(_)) => Ok(()),
            (Reason::Stake, Balance(owner), Stake(payee))
            | (Reason::Unbond, Stake(owner), Unbonding(payee))
            | (Reason::Withdrawal, Unbonding(owner), Balance(payee)) => {
                require(owner == payee, "gives one account's stake to another")
            }
            (Reason::Registration(_), Balance(_), Burnt) => require(
                amount == history.at(serial).registration_fee,
                "is not the registration fee",
            ),
            (Reason::ProgramFee(_), Balance(_), Burnt) => Ok(()),
            (Reason::Fee, Balance(operator), Escrow(batch)) => {
                let earlier =
                    self.batches.entry(batch).or_default().fee.replace((operator, serial));
                require(earlier.is_none(), "charges for a batch again")
            }
            (Reason::OrderFee, Balance(_), Burnt) => {
                require(amount == history.at(serial).order_fee, "is not the order fee")
            }
            (Reason::HandlingFee(batch), Balance(_), Burnt) => {
                let fee = previous.map(|it| (it.reason, it.from, it.to));
                let follows = fee == Some((Reason::Fee, from, Escrow(batch)));
                require(follows, "does not come with its batch's fee")
            }
            (Reason::Refund, Escrow(batch), Balance(payee)) => {
                let payer = self.fee(batch).map(|it| it.0);
                require(payer == Some(payee), "refunds someone who did not pay")?;
                let refund = PartialRefund { time: entry.time, serial: entry.serial };
                let is_whole = self.holds(from) == Amount::ZERO;
                let is_allowed = is_whole || self.partial_refunds.insert(batch, refund).is_none();
                self.unchecked_batches.extend((!is_whole).then_some(batch));
                require(is_allowed, "leaves money in escrow again")
            }
            (Reason::Reward(lease), Escrow(batch), Balance(_)) if lease.job.batch == batch => {
                let reward = Reward { serial, top: lease.job.position, amount };
                self.addenda.unjudged.entry(batch).or_default().push(reward);
                self.note_reward(lease)
            }
            (Reason::Slash(lease), Stake(prover) | Unbonding(prover), Burnt) => {
                // Only what the stake did not cover may follow, and at once.
                let spills = from == Unbonding(prover)
                    && previous.is_some_and(|it| (it.reason, it.from) == (reason, Stake(prover)));
                self.note_slash(lease, prover, entry, spills)
            }
            _ => Err("moves money in a way that its reason does not allow"),
        }
    }

    fn note_slash(
        &mut self,
        lease: LeaseId,
        prover: Address,
        entry: &Entry,
        spills: bool,
    ) -> Result<(), Flaw> {
        let is_new = !self.burns.contains_key(&lease);
        let burn = Burn { prover, amount: Amount::ZERO, time: entry.made_at() };
        let (burn, _) = self.burns.entry(lease).or_insert((burn, entry.serial));
        burn.amount = burn.amount.saturating_add(entry.amount);
        self.unproved_slashes.insert(lease);
        require(is_new || spills, "slashes a lease again")?;
        let winner =
            self.batches.get(&lease.job.batch).and_then(|it| it.winner(lease.job.position));
        require(winner != Some(lease.attempt), "slashes a winner")
    }

    fn note_reward(&mut self, lease @ LeaseId { job, attempt }: LeaseId) -> Result<(), Flaw> {
        let book = self.batches.entry(job.batch).or_default();
        let is_paid = book.winner(job.position).is_some() || book.is_covered(job.position);
        require(!is_paid, "pays for a job again")?;
        self.as_checked.entry(job.batch).or_insert_with(|| book.clone());
        book.note_winner(job.position, attempt);
        self.rewards += 1;
        self.unchecked_batches.insert(job.batch);
        require(!self.burns.contains_key(&lease), "pays a lease that was slashed")
    }

    fn holds(&self, pot: Pot) -> Amount {
        amount(self.pots.get(&pot).copied().unwrap_or_default())
    }

    pub(crate) fn pots(&self) -> impl Iterator<Item = (Pot, Amount)> {
        self.pots.iter().map(|(&pot, &sum)| (pot, amount(sum)))
    }

    /// Whether an account stands just now as `view` says.
    pub(crate) fn shows(&self, account: Address, view: &AccountView) -> bool {
        let pots = [Pot::Balance, Pot::Stake, Pot::Unbonding];
        pots.map(|pot| self.holds(pot(account))) == [view.balance, view.stake, view.unbonding]
    }

    pub(crate) fn supply(&self) -> Supply {
        let total = |is_counted: fn(&Pot) -> bool| {
            amount(self.pots.iter().filter(|(pot, _)| is_counted(pot)).map(|(_, sum)| sum).sum())
        };
        Supply {
            next_serial: self.next_serial(),
            minted: amount(-self.pots.get(&Pot::Mint).copied().unwrap_or_default()),
            held: total(|pot| pot.account().is_some()),
            escrowed: total(|pot| matches!(pot, Pot::Escrow(_))),
            burnt: self.holds(Pot::Burnt),
            cashed_out: total(|pot| matches!(pot, Pot::CashedOut(_))),
        }
    }

    /// Every account that has ever held money.
    pub(crate) fn accounts(&self) -> Vec<Address> {
        let accounts: BTreeSet<_> = self.pots.keys().filter_map(Pot::account).collect();
        accounts.into_iter().collect()
    }

    pub(crate) fn slashes(&self) -> usize {
        self.burns.len()
    }

    /// Who paid for a batch, and the serial of that entry.
    pub(crate) fn fee(&self, batch: BatchId) -> Option<(Address, u64)> {
        self.batches.get(&batch)?.fee
    }

    /// A slash, with the entries from its batch's fee to itself. The lease was offered among those.
    pub(crate) fn burn(&self, lease: LeaseId) -> (Burn, RangeInclusive<u64>) {
        let (burn, serial) = self.burns[&lease];
        (burn, self.fee(lease.job.batch).map_or(0, |it| it.1)..=serial)
    }
}

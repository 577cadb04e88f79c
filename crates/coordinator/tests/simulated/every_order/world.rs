//! What the account's requests act on, read straight from a node, and what they ask for.

use coppice_market::*;
use coppice_proof::{Address, Sequence, Settings, Transactions};
use coppice_protocol::{Action, Key};
use coppice_testbed::FUNDS;
use rand::Rng;
use rand::rngs::SmallRng;

use super::uploads::{self, programs, with_witness};
use crate::stage::{Stage, batch_of, first_batch, key, member};

/// An amendment moves the limit on a batch to either side of this.
pub(super) const BATCH_BYTES: u64 = 2_000;

pub(super) fn hot_key() -> Key {
    Key::from_seed(b"hot")
}

/// Its account takes the rollup, and hands it back.
pub(super) fn neighbour() -> Key {
    Key::from_seed(b"neighbour")
}

pub(super) fn pick<T: Clone>(dice: &mut SmallRng, choices: &[T]) -> T {
    choices[dice.random_range(0..choices.len())].clone()
}

pub(super) fn set(name: &str, value: u64) -> Change {
    Change::Set(RuleValue { name: name.into(), value })
}

#[derive(Clone)]
pub(super) struct World {
    pub(super) address: Address,
    pub(super) account: AccountView,
    pub(super) rollup: RollupView,
    pub(super) rulebook: Rulebook,
    membership: Membership,
    /// As [`uploads::named_by`] gives them, in a story that has uploads.
    pub(super) uploads: Option<Vec<(Upload, bool)>>,
}

impl World {
    pub(super) async fn of(stage: &Stage, has_uploads: bool) -> World {
        let (reads, address) = (&stage.nodes[0].reads, stage.operator.address());
        let account = reads.account(address).await.unwrap();
        let rollup = reads.rollup(first_batch().rollup).await.unwrap();
        World {
            address,
            account,
            uploads: if has_uploads { Some(uploads::named_by(&rollup, stage).await) } else { None },
            rollup,
            rulebook: reads.rulebook().await.unwrap(),
            membership: reads.local_membership(),
        }
    }

    /// One request of each kind. Each kind names the next, so a new one has to join the chain.
    /// There are few values to choose from, so that requests repeat and undo each other.
    pub(super) fn one_of_each(&self, dice: &mut SmallRng, fill: u8) -> Vec<Action> {
        let next = |last: &Action| match last {
            Action::Order(it) => Some(match self.instruction_after(&it.instruction, dice) {
                Some(next) => order(next),
                None => self.batch(fill).into(),
            }),
            Action::Submit(_) if self.uploads.is_some() => Some(self.upload(dice).into()),
            Action::Submit(_) | Action::Upload(_) => {
                let next = self.rollup.next_batch();
                let from = Sequence(next.sequence.0.saturating_sub(1));
                Some(Abandon { rollup: next.rollup, from, epoch: next.epoch, data: None }.into())
            }
            Action::Abandon(_) => {
                let amendment =
                    self.rulebook.propose(vec![set("price", pick(dice, &[0, 900, 1_100]))]);
                Some(AmendmentConsent { amendment, signed_at: LeaseTime(0) }.into())
            }
            Action::Amend(_) => {
                let members = [0, 1, 2, pick(dice, &[2, 3, 4])].map(member);
                let proposal = self.membership.propose(members.into());
                Some(Consent { proposal, signed_at: Timestamp(0), lease_time: LeaseTime(0) }.into())
            }
            Action::Consent(_) => None,
            Action::Announce(_)
            | Action::Claim(_)
            | Action::Deliver(_)
            | Action::Hello(_)
            | Action::GiveBack(_) => {
                unreachable!("a prover's requests get one coordinator's word")
            }
        };
        std::iter::successors(Some(order(Instruction::Faucet)), next).collect()
    }

    fn instruction_after(&self, last: &Instruction, dice: &mut SmallRng) -> Option<Instruction> {
        use Instruction::*;
        let (rollup, hot, to) = (first_batch().rollup, hot_key().address(), neighbour().address());
        let amount = pick(dice, &[Amount(500), Amount(FUNDS.0 / 2)]);
        Some(match last {
            // The larger one leaves too little for a fee.
            Faucet => {
                let most = self.account.balance.saturating_sub(Amount(1_500));
                Transfer { to, amount: pick(dice, &[amount, most]) }
            }
            Transfer { .. } => Stake(amount),
            Stake(_) => Unbond(amount),
            Unbond(_) => Withdraw(amount),
            Withdraw(_) => Authorize(pick(dice, &[None, Some(hot)])),
            Authorize(_) => AddHotKey(hot),
            AddHotKey(_) => RevokeHotKey(hot),
            RevokeHotKey(_) => {
                let name = pick(dice, &["heron", "egret"]).parse().unwrap();
                Register(Registration { name, ..self.rollup.registration.clone() })
            }
            Register(_) => {
                let backlog_limit = pick(dice, &[1, 3]);
                let mut terms = BatchTerms { backlog_limit, ..self.rollup.next_terms() };
                if self.uploads.is_some() {
                    let program = pick(dice, &programs()).blob();
                    terms.settings = Settings::with_program(program, terms.settings.own()).unwrap();
                }
                SetTerms(TermsChange { rollup, from: self.rollup.next_sequence, terms })
            }
            SetTerms(_) => OfferRollup { rollup, to: pick(dice, &[None, Some(to), Some(to)]) },
            OfferRollup { .. } => AcceptRollup(rollup),
            AcceptRollup(_) | CashOut { .. } => return None,
        })
    }

    /// Mostly one that is awaited.
    pub(super) fn upload(&self, dice: &mut SmallRng) -> Upload {
        let target = UploadTarget::Program(first_batch().rollup);
        let mut choices = vec![Upload { target, blob: pick(dice, &programs()).blob() }];
        for &(upload, is_stored) in self.uploads.iter().flatten() {
            choices.extend(vec![upload; if is_stored { 1 } else { 4 }]);
        }
        pick(dice, &choices)
    }

    pub(super) fn awaited_uploads(&self) -> impl Iterator<Item = Upload> {
        self.uploads.iter().flatten().filter(|(_, is_stored)| !is_stored).map(|&(it, _)| it)
    }

    fn has_stored(&self, upload: Upload) -> bool {
        self.uploads.iter().flatten().any(|it| *it == (upload, true))
    }

    pub(super) fn transactions(&self, fill: u8) -> Transactions {
        let plain = Transactions::decode(batch_of(BATCH_BYTES, fill)).unwrap();
        if self.uploads.is_some() { with_witness(&plain) } else { plain }
    }

    fn batch(&self, fill: u8) -> Submission {
        let (batch, data) = (self.rollup.next_batch(), Blob::of(self.transactions(fill).bytes()));
        let (sealed_at, rewind, start, tree, max_fee, label) = Default::default();
        Submission { batch, data, sealed_at, rewind, start, tree, max_fee, label }
    }

    /// Whether things are as `action` asks, if it names a state.
    pub(super) fn satisfies(&self, action: &Action) -> Option<bool> {
        use Instruction::*;
        let (keys, rollup) = (self.account.hot_keys(), &self.rollup);
        let instruction = match action {
            Action::Order(order) => &order.instruction,
            Action::Abandon(it) => return Some(rollup.epoch > it.epoch),
            Action::Upload(it) => return Some(self.has_stored(*it)),
            Action::Amend(it) => {
                return Some(
                    self.pledged_amendment().is_some_and(|own| own.amendment == it.amendment),
                );
            }
            Action::Consent(it) => {
                return Some(self.pledged_members().is_some_and(|own| own.proposal == it.proposal));
            }
            _ => return None,
        };
        Some(match instruction {
            Faucet => self.account.balance >= FUNDS,
            Transfer { .. } | Stake(_) | Unbond(_) | Withdraw(_) | Register(_) => return None,
            CashOut { .. } => return None,
            Authorize(only) => keys == only.as_slice(),
            AddHotKey(key) => keys.contains(key),
            RevokeHotKey(key) => !keys.contains(key),
            SetTerms(change) => rollup.registration.is_in_force(&rollup.versions, change),
            OfferRollup { to, .. } if rollup.operator == self.address => rollup.offered_to == *to,
            OfferRollup { to, .. } => Some(rollup.operator) == *to,
            AcceptRollup(_) => rollup.operator == self.address,
        })
    }

    /// How many requests of the account, or of the first coordinator, have applied since `before`.
    pub(super) fn effects_since(&self, before: &World) -> u64 {
        self.account.next_nonce - before.account.next_nonce
            + u64::from(self.rollup.next_batch() != before.rollup.next_batch())
            + u64::from(before.awaited_uploads().any(|it| self.has_stored(it)))
            + u64::from(self.pledged_amendment() != before.pledged_amendment())
            + u64::from(self.pledged_members() != before.pledged_members())
    }

    fn pledged_amendment(&self) -> Option<&AmendmentConsent> {
        let mut pledges = self.rulebook.pledges.iter();
        pledges.find(|it| it.coordinator == key(0).address()).map(|it| &it.consent)
    }

    fn pledged_members(&self) -> Option<&Consent> {
        let mut pledges = self.membership.pledges.iter();
        pledges.find(|it| it.coordinator == key(0).address()).map(|it| &it.consent)
    }
}

/// The SDK chooses its nonce and its id.
fn order(instruction: Instruction) -> Action {
    Order { nonce: 0, id: None, instruction }.into()
}

pub(super) fn kind_of(action: &Action) -> String {
    let text = match action {
        Action::Order(order) => format!("{:?}", order.instruction),
        Action::Upload(upload) => format!("{:?}", upload.target),
        other => format!("{other:?}"),
    };
    text.chars().take_while(char::is_ascii_alphabetic).collect()
}

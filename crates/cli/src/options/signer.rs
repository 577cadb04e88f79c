//! Who signs a request, and for which account.

use coppice_client::{Error, Signer};
use coppice_market::{Instruction, Order, RefusalCode};
use coppice_proof::{Address, Digest};
use coppice_protocol::Key;
use serde_json::json;

use super::{KeystoreOptions, NetworkOptions};
use crate::account::Account;
use crate::failure::{Failure, Outcome};
use crate::output::Output;

pub(crate) const NOTHING_SENT: &str =
    "Nothing new is on its way. It is safe to run the same command again.";

#[derive(clap::Args)]
pub(crate) struct SignerOptions {
    #[command(flatten)]
    pub(crate) keystore: KeystoreOptions,
    /// Use the wallet as the hot key of this account: an address, or a wallet's name
    #[arg(long, env = "COPPICE_OWNER", value_name = "WHO", help_heading = "Wallet")]
    owner: Option<String>,
    #[command(flatten)]
    pub(crate) network: NetworkOptions,
}

impl SignerOptions {
    pub(crate) fn signer(&self) -> Outcome<Signer> {
        self.signer_with(self.keystore.unlock()?, None)
    }

    /// A signer that has found its network. On a repeat, an earlier run's request may be on its
    /// way, whatever is wrong now.
    pub(crate) async fn connect(&self, is_repeat: bool) -> Outcome<Signer> {
        let signer = self.signer()?;
        signer.client().connect_to_all();
        match signer.client().genesis().await {
            Ok(_) if is_repeat => Ok(signer.repeating()),
            Ok(_) => Ok(signer),
            Err(Error::Api(refusal)) if is_repeat => Err(Error::Unsettled(refusal).into()),
            Err(error) => Err(Failure::from(error).if_unanswered(NOTHING_SENT)),
        }
    }

    /// The owner that the user chose, or else the `usual` one.
    pub(crate) fn owner_or(&self, usual: Option<Address>) -> Outcome<Option<Address>> {
        let chosen = self.owner.as_ref().map(|owner| self.keystore.resolve(owner)).transpose()?;
        Ok(chosen.or(usual))
    }

    /// Signs with `key`, for the owner that the user chose, or else for the `usual` one.
    pub(crate) fn signer_with(&self, key: Key, usual: Option<Address>) -> Outcome<Signer> {
        Ok(match self.owner_or(usual)? {
            Some(owner) => Signer::with_hot_key(self.network.client()?, owner, key),
            None => Signer::new(self.network.client()?, key),
        })
    }
}

/// The flags of every command that moves money or changes a setting.
#[derive(clap::Args)]
pub(crate) struct OrderOptions {
    #[command(flatten)]
    pub(crate) signing: SignerOptions,
    /// The order's number. Giving it makes the command safe to repeat [default: the next]
    #[arg(long, value_name = "N", help_heading = "Network")]
    nonce: Option<u64>,
    /// The id of the order to repeat, as the message after exit status 5 gives it. Without it,
    /// --nonce repeats any equal order under that number
    #[arg(long, value_name = "N", requires = "nonce", help_heading = "Network")]
    order_id: Option<u64>,
}

impl OrderOptions {
    pub(crate) async fn signer(&self) -> Outcome<Signer> {
        self.signing.connect(self.is_repeat()).await
    }

    /// Whether the user has named an order that an earlier run may have sent.
    pub(crate) fn is_repeat(&self) -> bool {
        self.nonce.is_some()
    }

    /// Gives one order for the account of `signer`.
    pub(crate) async fn give(&self, signer: &Signer, instruction: Instruction) -> Outcome {
        self.give_as(self.order_id, signer, instruction).await
    }

    async fn give_as(&self, id: Option<u64>, signer: &Signer, instruction: Instruction) -> Outcome {
        let repeat = self.nonce.map(|nonce| Order { nonce, id, instruction: instruction.clone() });
        let answer = match &repeat {
            Some(order) => signer.repeat_order(order.clone()).await,
            None => signer.order(instruction.clone()).await,
        };
        answer.map_err(|error| {
            let advice = match repeat.or_else(|| signer.order_in_doubt(&instruction)) {
                Some(Order { nonce, id, .. }) => {
                    let id = id.map(|id| format!(" --order-id {id}")).unwrap_or_default();
                    format!(
                        "The order may yet apply. To repeat it safely, add --nonce {nonce}{id}."
                    )
                }
                None => NOTHING_SENT.into(),
            };
            Failure::from(error).if_unanswered(&advice)
        })
    }

    /// Gives one order, then prints what it did and the account as that left it.
    pub(crate) async fn conclude(
        &self,
        signer: &Signer,
        instruction: Instruction,
        done: &str,
        output: Output,
    ) -> Outcome {
        self.conclude_with(signer, instruction, async { done.to_owned() }, output).await
    }

    /// The same, where what was `done` is found out once the order has applied.
    pub(crate) async fn conclude_with(
        &self,
        signer: &Signer,
        instruction: Instruction,
        done: impl Future<Output = String>,
        output: Output,
    ) -> Outcome {
        self.give(signer, instruction).await?;
        report(signer, &done.await, output).await;
        Ok(())
    }

    /// The same for an order whose amount was worked out from the account. If the order has applied,
    /// a repeat works out another amount, and is known by its id.
    pub(crate) async fn conclude_for_any_amount(
        &self,
        signer: &Signer,
        instruction: Instruction,
        done: &str,
        output: Output,
    ) -> Outcome {
        let derived = self.nonce.filter(|_| self.order_id.is_none());
        let derived = derived.map(|nonce| id_for_any_amount(nonce, &instruction));
        let mut answer = self.give_as(self.order_id.or(derived), signer, instruction.clone()).await;
        // The first run may have had no --nonce, and so a random id. An equal order is still its repeat.
        let is_taken = |it: &Failure| it.code == <&str>::from(RefusalCode::NonceConflict);
        if derived.is_some() && answer.as_ref().is_err_and(is_taken) {
            answer = self.give(signer, instruction).await;
        }
        let done = match answer {
            Err(failure) if failure.code == <&str>::from(RefusalCode::OrderAltered) => {
                "The order had applied already."
            }
            answer => answer.map(|()| done)?,
        };
        report(signer, done, output).await;
        Ok(())
    }
}

/// An id that every run of one command gives its order, whichever amount that run works out.
fn id_for_any_amount(nonce: u64, instruction: &Instruction) -> u64 {
    let (command, to) = match *instruction {
        Instruction::Stake(_) => ("stake", None),
        Instruction::Unbond(_) => ("unbond", None),
        Instruction::Withdraw(_) => ("withdraw", None),
        Instruction::CashOut { to, .. } => ("cash out", Some(to)),
        _ => unreachable!("no other order has a default amount"),
    };
    let digest = Digest::of_value("order id", &(nonce, command, to));
    u64::from_le_bytes(*digest.0.first_chunk().expect("a digest has 32 bytes"))
}

/// The order has applied, so the command has succeeded, whether or not the account can be read.
async fn report(signer: &Signer, done: &str, output: Output) {
    let output = output.once_applied();
    match Account::read(signer.client(), signer.account()).await {
        Ok(account) => output.print(&account, format!("{done}\n{account}")),
        Err(Failure { message, .. }) => {
            tracing::warn!("the order did apply, but the account cannot be shown: {message}");
            output.print(&json!({ "address": signer.account() }), done);
        }
    }
}

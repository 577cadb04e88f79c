//! Who signs a request, and for which account.

use coppice_client::Signer;
use coppice_market::{Instruction, Order};
use coppice_proof::Address;
use coppice_protocol::Key;

use super::{KeystoreOptions, NetworkOptions};
use crate::account::Account;
use crate::failure::{Failure, Outcome};
use crate::output::Output;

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

    /// Signs with `key`, for the owner that the user chose, or else for the `usual` one.
    pub(crate) fn signer_with(&self, key: Key, usual: Option<Address>) -> Outcome<Signer> {
        let chosen = self.owner.as_ref().map(|owner| self.keystore.resolve(owner)).transpose()?;
        Ok(match chosen.or(usual) {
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
}

impl OrderOptions {
    /// Gives one order for the account of `signer`.
    pub(crate) async fn give(&self, signer: &Signer, instruction: Instruction) -> Outcome {
        let client = signer.client();
        let (nonce, answer) = match self.nonce {
            Some(nonce) => {
                let request = signer.sign(Order { nonce, instruction }).await?;
                (nonce, client.send(&request).await.map(drop))
            }
            None => {
                let next = client.account(signer.account()).await?.next_nonce;
                (next, signer.order(instruction).await)
            }
        };
        let advice = format!("The order may yet apply. To repeat it safely, add --nonce {nonce}.");
        answer.map_err(|error| Failure::from(error).if_unanswered(&advice))
    }

    /// Gives one order, then prints what it did and the account as that left it.
    pub(crate) async fn conclude(
        &self,
        signer: &Signer,
        instruction: Instruction,
        done: &str,
        output: Output,
    ) -> Outcome {
        self.give(signer, instruction).await?;
        let account = Account::read(signer.client(), signer.account()).await;
        let account = account.map_err(|failure| failure.if_unanswered("The order did apply."))?;
        output.print(&account, format!("{done}\n{account}"));
        Ok(())
    }
}

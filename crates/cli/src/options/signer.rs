//! Who signs a request, and for which account.

use coppice_client::Signer;
use coppice_market::{Instruction, Order};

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
    network: NetworkOptions,
}

impl SignerOptions {
    pub(crate) fn signer(&self) -> Outcome<Signer> {
        let (client, key) = (self.network.client()?, self.keystore.unlock()?);
        Ok(match &self.owner {
            Some(owner) => Signer::with_hot_key(client, self.keystore.resolve(owner)?, key),
            None => Signer::new(client, key),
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

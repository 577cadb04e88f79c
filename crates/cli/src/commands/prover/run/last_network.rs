//! Where a daemon may have left leases, for as long as its URLs do not say which network they serve.

use std::fs;
use std::future::pending;
use std::path::PathBuf;

use coppice_client::Client;
use coppice_market::Amount;
use coppice_proof::{Address, Digest};
use coppice_protocol::{NetworkId, durable};
use coppice_prover::until_answered;
use futures::StreamExt;
use futures::stream::FuturesUnordered;

use crate::options::NetworkOptions;

/// The folder in a daemon's home that has a file for each account and set of URLs, with a network's id
/// and the stake target of the last run there.
const NOTES: &str = "last-networks";

/// The network that an account's URLs have last named.
#[derive(Clone)]
pub(super) struct LastNetwork {
    account: Address,
    path: PathBuf,
}

impl LastNetwork {
    pub(super) fn of(account: Address, options: &NetworkOptions) -> Self {
        let mut urls = options.urls();
        urls.sort();
        let name = Digest::of_value("urls", &(account, urls)).to_string();
        Self { account, path: options.notes_home().join(NOTES).join(name) }
    }

    fn read(&self) -> Option<(NetworkId, Amount)> {
        let text = fs::read_to_string(&self.path).ok()?;
        let (network, target) = text.split_once(' ').unwrap_or((&text, "0"));
        Some((network.parse().ok()?, Amount(target.parse().ok()?)))
    }

    /// The most that the owner is known to have meant for the network of `client`. That is nothing if
    /// the account has no stake there, not even on its way out.
    pub(super) async fn earlier_stake(&self, client: &Client) -> Amount {
        let ask =
            || client.agreed_account(self.account, |it| it.stake.saturating_add(it.unbonding));
        let held = until_answered(ask).await.unwrap_or_default();
        let noted = self.read().filter(|_| held > Amount::ZERO);
        noted.map_or(held, |(_, target)| held.max(target))
    }

    /// Waits for a client of that network. An earlier release has left no note, nor has a run with other
    /// URLs. Then it is any network that has had a member at these, if the account has work in hand there.
    pub(super) async fn find(&self, options: &NetworkOptions) -> Client {
        let noted = self.read().map(|(network, _)| network);
        let try_network = async |network| {
            let client = options.builder().network(network).build().ok()?;
            until_answered(|| client.genesis()).await.ok()?;
            let bonded =
                until_answered(|| client.agreed_account(self.account, |it| it.bonded.0 > 0));
            (noted.is_some() || bonded.await.ok()?).then(|| client.clone())
        };
        let networks = noted.map_or_else(|| options.builder().noted_networks(), |it| vec![it]);
        let mut tries = FuturesUnordered::from_iter(networks.into_iter().map(&try_network));
        while let Some(found) = tries.next().await {
            if let Some(client) = found {
                return client;
            }
        }
        pending().await
    }

    /// Writes on a thread of its own, so that a stalled disk holds up no lease.
    pub(super) fn note(self, network: NetworkId, target: Amount) {
        std::thread::spawn(move || {
            let folder = self.path.parent().expect("it is in the folder of notes");
            let text = format!("{network} {}", target.0);
            let write = |()| durable::replace(&self.path, text.as_bytes());
            if self.read() != Some((network, target))
                && let Err(error) = durable::create_folder(folder).and_then(write)
            {
                tracing::warn!("cannot write {}: {error}", self.path.display());
            }
        });
    }
}

//! What the members say of their sheets, and what that makes of the bridge's latest.

use std::collections::BTreeMap;
use std::iter::once;
use std::time::Duration;

use coppice_client::Client;
use coppice_ethereum::{Block, BridgeReader, Error};
use coppice_market::{BalanceSheet, BridgeView, PostedSheet, committee_hash};
use coppice_proof::{Digest, Keccak};
use coppice_protocol::{ApiError, NodeStatus};
use tokio::time::timeout;

/// The longest wait for the list of members. Without it, those who are known are asked.
const DISCOVERY_TIMEOUT: Duration = Duration::from_secs(5);

/// Those who know the true sheets.
pub trait Witnesses {
    /// Looks for them all, and says whether they are this `committee`, or are handing over to it.
    fn find(&self, committee: Keccak) -> impl Future<Output = bool> + Send;

    /// Each by name, with what it says of this `network`.
    fn testimonies(&self, network: Digest)
    -> impl Future<Output = Vec<(String, Testimony)>> + Send;
}

/// What a member says of the sheets.
#[derive(Clone, Debug)]
pub enum Testimony {
    /// Its settled sheet and its pending one, after it has caught up with a majority.
    Current(Vec<BalanceSheet>),
    /// What it says with no majority behind it.
    Alone {
        /// Those that it has committed. There may be later ones.
        sheets: Vec<BalanceSheet>,
        /// The short hash of a sheet that its Ethereum node shows, and that is not its own.
        denied_sheet: Option<[u8; 27]>,
        /// The number under which that node shows it.
        denied_number: Option<u64>,
    },
    /// It gives no answer, for this reason.
    Absent(String),
}

/// What a member says of the bridge's latest sheet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Word {
    /// It is the member's own.
    Vouches,
    /// The member has committed another in its place or before it, or has caught up and has none.
    Denies,
    /// The member has only earlier ones. It may be cut off from an honest majority, or from thieves.
    Lacks,
    /// The member has only later ones, so the watcher's Ethereum node lags, or the member was shown another chain.
    IsAhead,
    /// It says nothing, for this reason.
    Silent(String),
}

impl Witnesses for Client {
    async fn find(&self, committee: Keccak) -> bool {
        // The user's URLs may lead to only a few of the members.
        let Ok(Ok(known)) = timeout(DISCOVERY_TIMEOUT, self.discover()).await else { return false };
        [known.present(), known.latest()]
            .iter()
            .any(|it| committee_hash(&it.addresses()) == committee)
    }

    async fn testimonies(&self, network: Digest) -> Vec<(String, Testimony)> {
        let views = self.bridge_views().await;
        let mut statuses = BTreeMap::from_iter(self.node_statuses().await);
        let testify = |(url, view): (String, Result<BridgeView, ApiError>)| {
            let testimony = match (view, statuses.remove(&url).and_then(Result::ok)) {
                (_, Some(status)) if status.network.0 != network => {
                    Testimony::Absent("it belongs to another network".into())
                }
                (Ok(it), _) => Testimony::Current(once(it.settled).chain(it.pending).collect()),
                (Err(_), Some(NodeStatus { sheets, denied_sheet, denied_number, .. })) => {
                    Testimony::Alone { sheets, denied_sheet, denied_number }
                }
                (Err(error), None) => Testimony::Absent(error.to_string()),
            };
            (url, testimony)
        };
        views.into_iter().map(testify).collect()
    }
}

impl Testimony {
    /// The member must have been asked after `posted` was read, `at` this block. One that has caught up
    /// has then heard of any true sheet there.
    pub(super) async fn about(
        self,
        posted: PostedSheet,
        bridge: &BridgeReader,
        at: Block,
    ) -> Result<Word, Error> {
        let (sheets, is_sure_of_lack) = match self {
            Self::Current(sheets) => (sheets, true),
            Self::Alone { sheets, denied_sheet, denied_number } => {
                let is_same_number = denied_number.is_none_or(|it| it == posted.number);
                (sheets, denied_sheet == Some(posted.short_hash) && is_same_number)
            }
            Self::Absent(reason) => return Ok(Word::Silent(reason)),
        };
        Ok(match sheets.iter().rfind(|it| it.number <= posted.number) {
            _ if sheets.iter().any(|it| it.vouches_for(posted.short_hash)) => Word::Vouches,
            // That one names its parent.
            None if sheets.iter().any(|it| it.number == posted.number + 1) => Word::Denies,
            None if !sheets.is_empty() => Word::IsAhead,
            _ if is_sure_of_lack => Word::Denies,
            None => Word::Silent("it does not serve".into()),
            // This needs no Ethereum node of the member's, and no later sheet hides it.
            Some(own) if !bridge.has_sheet(own, at).await? => Word::Denies,
            Some(_) => Word::Lacks,
        })
    }
}

impl Word {
    /// Why it neither vouches nor denies, if so.
    pub fn doubt(&self) -> Option<&str> {
        match self {
            Self::Vouches | Self::Denies => None,
            Self::Lacks => Some("it runs, and has never seen that sheet"),
            Self::IsAhead => Some("it is ahead of this Ethereum node"),
            Self::Silent(reason) => Some(reason),
        }
    }
}

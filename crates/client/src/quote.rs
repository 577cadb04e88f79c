//! What a batch would cost, and when it should be final, before any of it is sent.

use coppice_market::{BatchContents, LeafPlans, Quote, QuoteQuery, QuotedRefusal, RollupView};
use coppice_proof::{BatchId, CheckError, State, Systems, Transactions};
use coppice_protocol::ApiError;

use crate::signer::sealed;
use crate::{BatchOptions, Client, Error, Signer, read::read};

impl Client {
    /// The terms that a rollup's next batch would get, with any refusal. Nothing is reserved or paid.
    pub async fn quote(&self, query: QuoteQuery) -> Result<Quote, Error> {
        read!(self, get_quote, query.clone()).await
    }

    /// The same, with each job's work found on this machine by running `transactions` from `start`,
    /// or else from the rollup's latest state. If `systems` cannot run the rollup's backend, the
    /// work is left as `query` has it.
    pub async fn quote_transactions(
        &self,
        query: QuoteQuery,
        systems: Systems,
        start: Option<State>,
        transactions: &Transactions,
    ) -> Result<Quote, Error> {
        self.quote_for(self.rollup(query.rollup).await?, query, systems, start, transactions).await
    }

    pub(crate) async fn quote_for(
        &self,
        rollup: RollupView,
        query: QuoteQuery,
        systems: Systems,
        start: Option<State>,
        transactions: &Transactions,
    ) -> Result<Quote, Error> {
        let transactions = sealed(transactions, &rollup.next_profile())?;
        let tree = query
            .tree
            .or(transactions.planned_tree())
            .unwrap_or(rollup.registration.profile.depth.tree());
        let profile = rollup.next_profile().for_tree(tree);
        let witness_bytes = LeafPlans::of(transactions.plan()).witness_bytes();
        let exact_start = query.exact_start && start.is_none();
        let query = QuoteQuery { witness_bytes, exact_start, tree: Some(tree), ..query };
        let describe = tokio::task::spawn_blocking(move || {
            let system = systems.get(profile.system)?;
            system.wait_until_started();
            system.describe(&profile, tree, start.unwrap_or(rollup.state), &transactions)
        });
        match describe.await.expect("a proof system never panics") {
            Ok(manifest) => self.quote(query.with_work(&manifest)).await,
            Err(CheckError::Unavailable(_)) => self.quote(query).await,
            Err(rejected) => Err(ApiError::from(rejected).into()),
        }
    }
}

impl Signer {
    /// Takes each step of [`Signer::submit_with`] that comes before the signature, and gives the batch's
    /// `quote` with the refusal that the submission would meet. Ask for that quote with [`BatchOptions::query`].
    pub async fn rehearse(
        &self,
        options: BatchOptions,
        batch: BatchId,
        transactions: &Transactions,
        quote: Quote,
    ) -> Result<Quote, Error> {
        let look = async {
            let (submission, data) = self.draw_up(options, batch, transactions, quote.time).await?;
            self.look_and_read_clock(&submission.into(), Some(&BatchContents::of(&data))).await
        };
        // Only the quote knows the work that a backend will find, and so the whole price.
        let once_read = quote.refusal_under(options.max_fee);
        let refusal = match Box::pin(look).await {
            Ok(_) => once_read,
            Err(error @ (Error::Api(_) | Error::StartNeeded { .. })) => {
                once_read.filter(|it| it.code == error.code()).or(Some(QuotedRefusal {
                    code: error.code().into(),
                    message: error.to_string(),
                    retry_after: error.retry_after(),
                }))
            }
            Err(error) => return Err(error),
        };
        Ok(Quote { refusal, ..quote })
    }
}

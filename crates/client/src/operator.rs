//! An operator's whole job: submit batches in order, and read back proofs that it has checked.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use coppice_market::{
    Abandon, AbandonReceipt, Admission, BatchContents, BatchRecord, BatchTerms, Instruction,
    MOST_EARLY_BATCHES, Quote, Refusal, RefusalCode, Registration, Rewind, Timestamp,
};
use coppice_proof::{
    BatchId, BatchQuery, Blob, CheckError, Epoch, GuestProgram, Profile, RollupName, Sequence,
    Settings, State, Systems, Transactions, Tree,
};
use coppice_protocol::ApiError;
use futures::future::RemoteHandle;
use parking_lot::Mutex;

use crate::finality::{ExpectedProof, in_background};
use crate::lookahead::Lookahead;
use crate::own_batches::{Meant, OwnBatches};
use crate::pipeline::{Pipeline, Place};
use crate::sending::{Acceptance, BatchOptions, HeadStart, Payload};
use crate::signer::sealed;
use crate::trusted_profiles::TrustedProfiles;
use crate::upload_line::SHORT_DEADLINE;
use crate::uploads::WitnessUpload;
use crate::{AgreedRollup, Error, Signer};

/// So many final batches' proofs are kept for a caller that has yet to check them. The oldest goes first.
const MOST_PROOFS_KEPT: usize = 16;

/// The operator of one rollup. Keep it between batches: it asks a majority about the next batch ahead
/// of time, every 10 s for as long as it lives, so that a sealed batch leaves at once.
#[derive(Clone, Debug)]
pub struct Operator {
    signer: Signer,
    registration: Registration,
    /// The name under which the next batch will be submitted.
    next: BatchId,
    trusted: TrustedProfiles,
    lookahead: Lookahead,
    pipeline: Pipeline,
    /// The final batches that were waited for, and what came with each.
    prefetched: Arc<Mutex<BTreeMap<Sequence, (BatchId, Prefetch)>>>,
    own: Arc<Mutex<OwnBatches>>,
}

/// What the check of a final proof needs from the network.
#[derive(Debug)]
struct Prefetch {
    proof: ExpectedProof,
    /// A majority's word on the batch's profile if the caller needs that, and the rollup's epoch at the time.
    profile: RemoteHandle<Option<(Profile, Epoch)>>,
}

/// A final proof that covers exactly the caller's transactions.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedProof {
    /// The proof.
    pub bytes: Bytes,
    /// The state after the batch, which is the next batch's start.
    pub end: State,
    /// The profile under which it was checked. If the rollup has a program, the settings are a majority's
    /// word unless you called [`Operator::pin_program`]. The proof binds their key, and does not show
    /// that [`Settings::program`] has that key.
    pub profile: Profile,
}

impl Operator {
    /// So many calls of [`Operator::submit_as`] get on side by side. Further ones wait for them.
    pub const BATCHES_AT_ONCE: usize = 1 + MOST_EARLY_BATCHES as usize;

    fn new(signer: Signer, registration: Registration, next: BatchId) -> Self {
        let trusted = TrustedProfiles::new(&registration.profile, &[]);
        let lookahead = Lookahead::start(signer.clone(), next);
        let (prefetched, own) = (Arc::default(), Arc::new(Mutex::new(OwnBatches::before(next))));
        let pipeline = Pipeline::default();
        Self { signer, registration, next, trusted, lookahead, pipeline, prefetched, own }
    }

    /// Registers a rollup, or carries on with it if this account already did so on these terms.
    pub async fn register(signer: Signer, registration: Registration) -> Result<Self, Error> {
        let name = registration.name;
        let rollup = match signer.client().agreed_rollup(name).await {
            Err(error) if error.is(RefusalCode::UnknownRollup) => {
                match signer.order(Instruction::Register(registration.clone())).await {
                    Ok(()) => {
                        let next = BatchId::new(name, Sequence(0));
                        return Ok(Self::new(signer, registration, next));
                    }
                    // Another process of this account may have been quicker.
                    Err(taken) if taken.is(RefusalCode::RollupExists) => {
                        match signer.client().agreed_rollup(name).await {
                            Err(error) if error.is(RefusalCode::UnknownRollup) => Err(taken),
                            found => found,
                        }?
                    }
                    Err(error) => return Err(error),
                }
            }
            found => found?,
        };
        if rollup.operator != signer.account() || rollup.registration != registration {
            return Err(ApiError::from(Refusal::RollupExists(name)).into());
        }
        Ok(Self::new(signer, registration, rollup.next))
    }

    /// Carries on with a registered rollup, taking a majority's word for its terms and their changes so far.
    pub async fn open(signer: Signer, name: RollupName) -> Result<Self, Error> {
        let AgreedRollup { registration, next, versions, .. } =
            signer.client().agreed_rollup(name).await?;
        let trusted = TrustedProfiles::new(&registration.profile, &versions);
        Ok(Self { trusted, ..Self::new(signer, registration, next) })
    }

    /// Does as [`Signer::set_terms`], and [accepts](Operator::pin_profile) proofs on these terms.
    pub async fn set_terms(&mut self, from: Sequence, terms: BatchTerms) -> Result<(), Error> {
        let profile = terms.profile(self.registration.profile.depth);
        self.signer.set_terms(self.registration.name, from, terms).await?;
        self.trusted.pin_last(from, profile);
        Ok(())
    }

    /// The rollup's terms as it registered them.
    pub fn registration(&self) -> &Registration {
        &self.registration
    }

    /// The number under which the next batch will be submitted.
    pub fn next_sequence(&self) -> Sequence {
        self.next.sequence
    }

    /// How many times the rollup has abandoned batches. The next batch will name this.
    pub fn epoch(&self) -> Epoch {
        self.next.epoch
    }

    /// Seals `transactions` now, and submits them as the next batch.
    ///
    /// The number moves on only once the batch is accepted, so after any error it is safe to submit
    /// the same transactions again. A full backlog is an error at once, with its
    /// [`Error::retry_after`]: the window is the caller's to spend.
    pub async fn submit(&mut self, transactions: &Transactions) -> Result<Admission, Error> {
        self.submit_with(BatchOptions::default(), transactions).await
    }

    /// Does as [`Operator::submit`]. With a `rewind` the batch starts from that earlier final
    /// state, as after a reorganisation that has undone final batches.
    pub async fn submit_from(
        &mut self,
        rewind: Option<Rewind>,
        transactions: &Transactions,
    ) -> Result<Admission, Error> {
        self.submit_with(BatchOptions { rewind, ..BatchOptions::default() }, transactions).await
    }

    /// Does as [`Operator::submit`], with these options.
    pub async fn submit_with(
        &mut self,
        options: BatchOptions,
        transactions: &Transactions,
    ) -> Result<Admission, Error> {
        self.submit_with_witnesses(options, transactions, &[]).await
    }

    /// Does as [`Operator::submit_with`] for transactions [with a plan](Transactions::with_plan), and
    /// uploads the `witnesses`: one for each leaf, and empty for a leaf that has none.
    ///
    /// The number moves on only once they are all stored, so after any error make the same call
    /// again. A new process resumes an accepted batch with [`Signer::upload_witnesses`].
    pub async fn submit_with_witnesses(
        &mut self,
        options: BatchOptions,
        transactions: &Transactions,
        witnesses: &[Bytes],
    ) -> Result<Admission, Error> {
        let witnesses = witnesses.to_vec();
        let witness =
            move |leaf: u16| witnesses.get(usize::from(leaf)).cloned().unwrap_or_default();
        let planned = transactions.plan().map_or(&[][..], |plan| &plan.leaves);
        for (index, leaf) in (0..).zip(planned) {
            if let Some(named) = leaf.witness.filter(|&it| it != Blob::of(&witness(index))) {
                return Err(ApiError::digest_mismatch(named).into());
            }
        }
        let now = self.signer.client().seal_time().await?;
        let (admission, upload) =
            self.submit_as(self.next, now, options, transactions, witness).await?;
        upload.stored().await?;
        self.next.sequence = self.next.sequence.next();
        Ok(admission)
    }

    /// Does as [`Operator::submit_with_witnesses`] for a batch whose window started at `sealed_at`, but
    /// returns once the batch is accepted. So the next batch can follow while the witnesses are on their way.
    /// `witness` gives one leaf's witness, and is asked only when that is about to be sent.
    pub async fn submit_sealed(
        &mut self,
        sealed_at: Timestamp,
        options: BatchOptions,
        transactions: &Transactions,
        witness: impl Fn(u16) -> Bytes + Send + Sync + 'static,
    ) -> Result<(Admission, WitnessUpload), Error> {
        let admitted = self.submit_as(self.next, sealed_at, options, transactions, witness).await?;
        self.next.sequence = self.next.sequence.next();
        Ok(admitted)
    }

    /// Does as [`Operator::submit_sealed`] for a caller that numbers its batches itself, and leaves
    /// [`Operator::next_sequence`] as it is. A repeat of an accepted `batch` gets its admission again.
    ///
    /// To catch up, make the calls for the next numbers in their order, and await them together. Their batches
    /// are then sent and vetted side by side, and accepted in order. If one fails, so do those behind it.
    /// That needs each batch's start: give [`BatchOptions::start`], unless the plans name the end states or
    /// the proof system is built in.
    pub fn submit_as(
        &self,
        batch: BatchId,
        sealed_at: Timestamp,
        options: BatchOptions,
        transactions: &Transactions,
        witness: impl Fn(u16) -> Bytes + Send + Sync + 'static,
    ) -> impl Future<Output = Result<(Admission, WitnessUpload), Error>> {
        self.submit_at(self.pipeline.join(batch), sealed_at, options, transactions, witness)
    }

    async fn submit_at(
        &self,
        place @ Place { batch, .. }: Place,
        sealed_at: Timestamp,
        options: BatchOptions,
        transactions: &Transactions,
        witness: impl Fn(u16) -> Bytes + Send + Sync + 'static,
    ) -> Result<(Admission, WitnessUpload), Error> {
        let Self { signer, lookahead, .. } = self;
        let (submission, data) = signer.draw_up(options, batch, transactions, sealed_at).await?;
        let window = self.registration.window.into();
        signer.client().upload_line.prepare_for(window);
        let (upload, stage) =
            WitnessUpload::start(signer, (batch, window <= SHORT_DEADLINE), transactions, witness);
        let look_ahead = |it: &Admission| lookahead.expect_successor(submission, it.end);
        let contents = BatchContents::of(&data);
        let payload = |seen: Option<_>, early_start| Payload {
            head_start: seen.map(|seen| HeadStart { seen, early_start, stage: &stage }),
            when_told: &look_ahead,
            passage: Some(&place.own),
            ..Payload::new(data.bytes(), &contents)
        };
        let early = async {
            let profile = self.expected_profile(batch.sequence);
            let (start, seen) = place.until_cleared(signer, profile, (submission, &data)).await?;
            signer.send_early(submission, payload(Some(seen), Some(start))).await
        };
        let admission = match Box::pin(place.early(early)).await {
            Some(admission) => admission,
            None => {
                place.outline(submission, &data);
                let seen = lookahead.take(&submission, signer).await;
                signer.settle_batch(submission, payload(seen, None)).await?
            }
        };
        place.note_accepted();
        stage.send_replace(Acceptance::Agreed);
        look_ahead(&admission);
        self.own.lock().add(batch, options.tree);
        Ok((admission, upload))
    }

    /// What `transactions` would cost as the next batch, when they should be final, and whether they
    /// would be refused. [`Quote::is_at_risk`] says whether they would miss the window. None of them
    /// is sent. To have a backend find their work, use [`crate::Client::quote_transactions`].
    pub async fn quote(&self, transactions: &Transactions) -> Result<Quote, Error> {
        self.quote_with(BatchOptions::default(), transactions).await
    }

    /// Does as [`Operator::quote`], with these options.
    pub async fn quote_with(
        &self,
        options: BatchOptions,
        transactions: &Transactions,
    ) -> Result<Quote, Error> {
        let rollup = self.signer.client().rollup(self.registration.name).await?;
        let profile = rollup.next_profile();
        let transactions = &sealed(transactions, &profile)?;
        let (client, bytes) = (self.signer.client(), transactions.bytes().len() as u64);
        let query = options.query(self.registration.name, bytes);
        let (systems, start) = (self.systems(&profile).await?, options.rewind.map(|it| it.state));
        let quote = client.quote_for(rollup, query, systems, start, transactions).await?;
        self.signer.rehearse(options, self.next, transactions, quote).await
    }

    /// Gives up the batch numbered `from` and every batch after it. The next batch takes that number.
    ///
    /// It fails with [`RefusalCode::AlreadyFinal`] if that batch became final first, and then
    /// abandons nothing. After [`Error::Unreachable`] it is safe to call it again.
    ///
    /// The next batch starts at [`crate::Client::start_of`] the receipt's `next`. If an abandoned batch had
    /// rewound, that rewind is undone. The next batch must then have a [`BatchOptions::rewind`] or a
    /// [`BatchOptions::start`], or it fails with [`Error::StartNeeded`].
    pub async fn abandon(&mut self, from: Sequence) -> Result<AbandonReceipt, Error> {
        let BatchId { rollup, epoch, .. } = self.next;
        let receipt = self.signer.abandon(Abandon { rollup, from, epoch, data: None }).await?;
        self.next = receipt.next;
        self.own.lock().abandon(from);
        self.lookahead.expect_replacement(receipt.next);
        Ok(receipt)
    }

    /// Waits until the batch with this number is final, and fails if it is abandoned meanwhile. It also
    /// fails if another process has abandoned the batch that this operator knows by the number.
    /// The proof comes with that news, so [`Operator::verified_proof`] then has nothing to fetch.
    pub async fn wait_final(&self, sequence: Sequence) -> Result<BatchRecord, Error> {
        let prefetch = self.prefetch(sequence);
        let (client, query) = (self.signer.client(), self.batch(sequence));
        let meant = self.own.lock().meant_by(sequence);
        let epoch = match meant {
            Meant::Exactly(epoch) => Some(epoch),
            Meant::AsOf(epoch) => match client.agreed_batch(query).await?.admission.batch.epoch {
                latest if latest <= epoch => Some(latest),
                _ => return Err(ApiError::abandoned(query.or_epoch(epoch)).into()),
            },
            Meant::Any => None,
        };
        let record = client.wait_final(BatchQuery { epoch, ..query }).await?;
        self.lookahead.retry();
        let mut prefetched = self.prefetched.lock();
        prefetched.insert(sequence, (record.admission.batch, prefetch));
        if prefetched.len() > MOST_PROOFS_KEPT {
            prefetched.pop_first();
        }
        Ok(record)
    }

    fn prefetch(&self, sequence: Sequence) -> Prefetch {
        let (client, query) = (self.signer.client().clone(), self.batch(sequence));
        let is_needed = self.trusted.only(sequence).is_none();
        let proof = client.expect_proof(query);
        let profile = in_background(async move {
            is_needed.then_some(())?;
            let rollup = client.agreed_rollup(query.rollup).await.ok()?;
            // Terms can change until the batch is accepted, and again if it is abandoned.
            (sequence < rollup.next.sequence).then_some(())?;
            Some((client.profile_in(&rollup, sequence).await.ok()?, rollup.next.epoch))
        });
        Prefetch { proof, profile }
    }

    /// Accepts only proofs of `program`, from the batch numbered `from` up to the next pin. It changes
    /// nothing on the network.
    ///
    /// Derive the `key` yourself, with [`program_key`](coppice_proof::ProofSystem::program_key):
    /// a rollup can register one program with the key of another.
    pub fn pin_program(
        &mut self,
        from: Sequence,
        program: &GuestProgram,
        key: &[u8],
    ) -> Result<(), Error> {
        let settings = Settings::with_program(program.blob(), key).map_err(Error::malformed)?;
        let last = self.expected_profile(from);
        self.pin_profile(from, Profile { settings, ..*last });
        Ok(())
    }

    /// Accepts only proofs of this proof system and these settings, from the batch numbered `from` up to
    /// the next pin. It changes nothing on the network.
    pub fn pin_profile(&mut self, from: Sequence, profile: Profile) {
        self.trusted.pin(from, profile);
    }

    /// Fetches a final batch's proof, and checks that it covers `transactions` run from `start`.
    ///
    /// To trust no coordinator, take `start` from your own records, come by this operator through
    /// [`Operator::register`], and set [`crate::Builder::network`].
    pub async fn verified_proof(
        &self,
        sequence: Sequence,
        start: State,
        transactions: &Transactions,
    ) -> Result<VerifiedProof, Error> {
        let systems = self.systems(self.expected_profile(sequence)).await?;
        self.verified_proof_with(systems, sequence, start, transactions).await
    }

    /// Does as [`Operator::verified_proof`] for a rollup whose proof system is a backend, which
    /// the [catalog](crate::Client::catalog) starts.
    pub async fn verified_proof_with(
        &self,
        systems: Systems,
        sequence: Sequence,
        start: State,
        transactions: &Transactions,
    ) -> Result<VerifiedProof, Error> {
        let chosen = transactions.planned_tree().or(self.own.lock().tree(sequence));
        let tree = chosen.unwrap_or(self.registration.profile.depth.tree());
        self.verified_proof_of_tree(systems, tree, sequence, start, transactions).await
    }

    /// Does as [`Operator::verified_proof_with`] for a batch that another process gave its own
    /// [tree](BatchOptions::tree). Like `start`, take `tree` from your own records.
    pub async fn verified_proof_of_tree(
        &self,
        systems: Systems,
        tree: Tree,
        sequence: Sequence,
        start: State,
        transactions: &Transactions,
    ) -> Result<VerifiedProof, Error> {
        let (client, query) = (self.signer.client(), self.batch(sequence));
        let prefetched = self.prefetched.lock().remove(&sequence);
        let (proof, agreed) = match prefetched {
            Some((finalized, Prefetch { proof, profile })) => {
                (proof, profile.await.filter(|(_, epoch)| *epoch >= finalized.epoch))
            }
            None => (client.expect_proof(query), None),
        };
        let profile = match (self.trusted.only(sequence), agreed) {
            (Some(only), _) => only.clone(),
            (None, Some((agreed, _))) => self.accept(sequence, agreed)?,
            (None, None) => {
                self.accept(sequence, client.agreed_profile(query.rollup, sequence).await?)?
            }
        };
        let profile = profile.for_tree(tree);
        let transactions = &sealed(transactions, &profile)?;
        let check = async |batch: BatchId, bytes: Bytes| {
            let (systems, profile) = (systems.clone(), profile.clone());
            let transactions = transactions.clone();
            let check = tokio::task::spawn_blocking(move || {
                let unlisted = |_| {
                    CheckError::Unavailable(format!("start the backend for {}", profile.system))
                };
                let system = systems.get(profile.system).map_err(unlisted)?;
                system.wait_until_started();
                let end =
                    system.check_final(&profile, tree, batch, start, &transactions, &bytes)?;
                Ok(VerifiedProof { bytes, end, profile })
            });
            let checked = check.await.expect("a proof system never panics");
            checked.map_err(|error| Error::of_check(batch, error))
        };
        let from_one = async {
            // Whichever epoch it names, the proof must cover the caller's transactions.
            let (batch, bytes) = proof.take().await?;
            check(batch, bytes).await
        };
        match from_one.await {
            // A proof that passes speaks for itself. A failure may be this coordinator's lie.
            Err(Error::BadProof { .. } | Error::Api(_)) => {
                client.move_on();
                self.accept(sequence, client.agreed_profile(query.rollup, sequence).await?)?;
                let batch = client.agreed_batch(query).await?.admission.batch;
                check(batch, client.agreed_final_proof(batch).await?).await
            }
            answer => answer,
        }
    }

    fn expected_profile(&self, sequence: Sequence) -> &Profile {
        self.trusted.expected(sequence).unwrap_or(&self.registration.profile)
    }

    /// The proof systems, among them that of `profile`, with no backend's program.
    async fn systems(&self, profile: &Profile) -> Result<Systems, Error> {
        Ok(self.signer.client().catalog(&[profile.system]).await?.systems())
    }

    /// The `agreed` profile of a batch, unless the caller does not trust it.
    fn accept(&self, sequence: Sequence, agreed: Profile) -> Result<Profile, Error> {
        match self.trusted.accepts(sequence, &agreed) {
            true => Ok(agreed),
            false => {
                Err(Error::ProfileChanged { batch: self.batch(sequence), profile: agreed.into() })
            }
        }
    }

    fn batch(&self, sequence: Sequence) -> BatchQuery {
        BatchQuery::latest(self.registration.name, sequence)
    }
}

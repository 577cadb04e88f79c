//! A rollup's guest program: registering, changing and fetching it.

use bytes::Bytes;
use coppice_market::{
    BatchContents, BatchTerms, Receipt, Registration, RollupView, TermsVersion, Upload,
    UploadTarget,
};
use coppice_proof::{Blob, GuestProgram, RollupName, Sequence, Settings};
use coppice_protocol::{ApiError, ProgramQuery, SignedRequest, Wire};

use crate::sending::Payload;
use crate::transport::{Stub, decode, download::Meter};
use crate::write::{Pace, pieces};
use crate::{AgreedRollup, Client, Error, Operator, Signer};

impl Client {
    /// The `program` of a rollup's open or future batches. Its digest is checked here.
    pub async fn program(&self, rollup: RollupName, program: Blob) -> Result<GuestProgram, Error> {
        let ask = |meter: Meter, channel| async move {
            let query = ProgramQuery { rollup, digest: program.digest }.to_wire();
            let answer = meter.stub(channel).get_program(tonic::Request::new(query)).await?;
            let sent = Some(GuestProgram::new(decode(answer.into_inner())?));
            sent.filter(|it| it.blob() == program)
                .ok_or_else(|| ApiError::unavailable("it sent another program"))
        };
        self.transport.download(ask).await
    }

    /// Sends a program, and gives a majority's answer. Only a coordinator that lacks it is sent it again.
    pub(crate) async fn upload_and_confirm(
        &self,
        (upload, request): (Upload, &SignedRequest),
        data: &Bytes,
        is_alone: bool,
    ) -> Result<Receipt, Error> {
        let pace = if is_alone { Pace::Alone } else { Pace::Hurried };
        let sent = self.upload_blob((upload, request), data, pace).await;
        if let Err(error @ Error::Unreachable { .. }) = sent {
            return Err(error);
        }
        let confirm = |mut stub: Stub, progress| async move {
            let name = tonic::Request::new(upload.target.rollup().to_wire());
            let rollup: RollupView = decode(stub.get_rollup(name).await?.into_inner())?;
            if is_stored(upload.blob, &rollup.versions) {
                return Ok(Receipt::Applied);
            }
            let pieces = pieces(request.clone(), data.clone(), progress);
            decode(stub.upload_blob(pieces).await?.into_inner())
        };
        self.agreed(data.len(), confirm).await
    }
}

fn is_stored(program: Blob, versions: &[TermsVersion]) -> bool {
    versions.iter().any(|it| it.program == Some(program) && !it.awaits_program)
}

impl Signer {
    /// Has a majority store a `program` that the rollup's settings name. It is safe to repeat, and
    /// sends nothing if the program is stored.
    pub async fn upload_program(
        &self,
        rollup: RollupName,
        program: &GuestProgram,
    ) -> Result<(), Error> {
        let upload = Upload { target: UploadTarget::Program(rollup), blob: program.blob() };
        if is_stored(upload.blob, &self.client().agreed_rollup(rollup).await?.versions) {
            return Ok(());
        }
        let contents = &BatchContents::default();
        let payload = Payload::new(program.bytes(), contents);
        self.settle(upload.into(), Some(payload)).await.map(drop)
    }

    /// Makes `program`, with this `key`, the program of the rollup's batches numbered `from` on, and
    /// uploads it. The rest is as for [`Signer::set_terms`].
    pub async fn set_program(
        &self,
        rollup: RollupName,
        from: Sequence,
        program: &GuestProgram,
        key: &[u8],
    ) -> Result<(), Error> {
        let settings = Settings::with_program(program.blob(), key).map_err(Error::malformed)?;
        let change = |agreed: &AgreedRollup| {
            let terms = BatchTerms { settings: settings.clone(), ..agreed.terms_of_batch(from) };
            Ok::<_, Error>((from, terms))
        };
        self.change_terms(rollup, change).await?;
        self.upload_program(rollup, program).await
    }
}

impl Operator {
    /// Does as [`Operator::register`], and uploads the `program` that the registration's settings
    /// name: see [`Settings::with_program`]. It is safe to repeat.
    pub async fn register_with_program(
        signer: Signer,
        registration: Registration,
        program: &GuestProgram,
    ) -> Result<Self, Error> {
        if registration.profile.settings.program() != Some(program.blob()) {
            return Err(Error::malformed("the registration's settings do not name this program"));
        }
        let name = registration.name;
        let operator = Self::register(signer.clone(), registration).await?;
        // The rollup may have changed its program since an earlier call.
        if signer.client().agreed_rollup(name).await?.names(program) {
            signer.upload_program(name, program).await?;
        }
        Ok(operator)
    }
}

//! A rollup's guest program: registering, changing and fetching it.

use coppice_market::{BatchTerms, Registration, Upload, UploadTarget};
use coppice_proof::{Blob, GuestProgram, RollupName, Sequence, Settings};
use coppice_protocol::{ApiError, ProgramQuery, Wire};

use crate::transport::{decode, download::Meter};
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
        let missing = || async move {
            let versions = self.client().agreed_rollup(rollup).await?.versions;
            let is_stored =
                versions.iter().any(|it| it.program == Some(upload.blob) && !it.awaits_program);
            Ok(Vec::from_iter((!is_stored).then_some(upload)))
        };
        self.upload_all(missing, |_| program.bytes().clone(), |_| {}).await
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

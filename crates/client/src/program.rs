//! A rollup's guest program, up and down.

use bytes::Bytes;
use coppice_market::{Blob, ProgramUpload, Receipt, Registration};
use coppice_proof::RollupName;
use coppice_protocol::Wire;
use futures::stream;

use crate::read::DOWNLOAD_BYTES;
use crate::transport::{Progress, Stub, call, decode};
use crate::write::pieces;
use crate::{Client, Error, Operator, Signer};

impl Client {
    /// A rollup's guest program, on one coordinator's word.
    pub async fn program(&self, rollup: RollupName) -> Result<Bytes, Error> {
        call!(self, get_program, rollup, DOWNLOAD_BYTES).await
    }
}

impl Signer {
    /// Uploads the guest program that a rollup's settings name, and waits until a majority has
    /// synced it. It is safe to repeat.
    pub async fn upload_program(&self, rollup: RollupName, program: Bytes) -> Result<(), Error> {
        let request = self.sign(ProgramUpload { rollup, program: Blob::of(&program) }).await?;
        let upload = |_, mut stub: Stub, progress: Progress| {
            let pieces = pieces(request.clone(), program.clone()).map(move |piece| {
                progress.note();
                piece.to_wire()
            });
            async move { decode(stub.upload_program(stream::iter(pieces)).await?.into_inner()) }
        };
        let (_, _): (_, Receipt) = self.client().transport.hedge(program.len(), upload).await?;
        Ok(())
    }
}

impl Operator {
    /// Does as [`Operator::register`] for a rollup whose settings name a guest `program`, and
    /// uploads that. After any error it is safe to call it again.
    pub async fn register_with_program(
        signer: Signer,
        registration: Registration,
        program: Bytes,
    ) -> Result<Self, Error> {
        let operator = Self::register(signer.clone(), registration).await?;
        signer.upload_program(operator.registration().name, program).await?;
        Ok(operator)
    }
}

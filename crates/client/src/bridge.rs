//! What the coordinators know of a network's bridge, and what it takes to post their next balance sheet.

use coppice_market::{BalanceSheet, BridgeView, Holding, Refusal, SheetPart};
use coppice_proof::{Address, Keccak};
use coppice_protocol::{ApiError, ErrorCode, SheetSignature, SignedSheet, Wire};

use crate::read::read;
use crate::signatures::{Signatures, Signed};
use crate::transport::{Haste, Stub, decode, no_answer};
use crate::{Client, Error};

/// The most bytes in a part.
const PART_BYTES: usize = 72 << 10;

impl Client {
    /// What the market knows of its bridge, if the network was founded with one.
    pub async fn bridge(&self) -> Result<Option<BridgeView>, Error> {
        match self.genesis().await?.bridge {
            Some(_) => read!(self, get_bridge, (), no_answer).await.map(Some),
            None => Ok(None),
        }
    }

    /// The same from each coordinator, asked once, and listed as by [`Client::node_statuses`].
    pub async fn bridge_views(&self) -> Vec<(String, Result<BridgeView, ApiError>)> {
        let ask = |mut stub: Stub| async move { decode(stub.get_bridge(()).await?.into_inner()) };
        self.transport.ask_each(ask).await
    }

    /// What the contract would owe `owner` by a sheet that was cut now.
    pub async fn holding(&self, owner: Address) -> Result<Holding, Error> {
        read!(self, get_holding, owner).await
    }

    /// The sheet that the market has yet to see finalized, with a bare majority of its committee's
    /// signatures. The contract may have it already.
    pub async fn pending_sheet(&self) -> Result<Option<SignedSheet>, Error> {
        let refusal = || ApiError::from(Refusal::NoBridge);
        let contract = self.genesis().await?.bridge.ok_or_else(|| Error::Api(refusal()))?;
        let signatures = &Signatures::new();
        let vote = self.poll((Haste::Usual, 0), |index, _| async move {
            let answer = self.transport.stub(index).get_pending_sheet(()).await?;
            let SheetSignature { sheet, committee, signature } = decode(answer.into_inner())?;
            if let Some(signature) = signature {
                let signer = signature.signer_of_sheet(&contract, &sheet);
                signatures.note(index, sheet, signer.map_err(ApiError::unavailable)?, signature);
            }
            signatures.majority(sheet, committee).await
        });
        match Box::pin(vote).await {
            Ok(Signed { statement, members, signatures }) => {
                Ok(Some(SignedSheet { sheet: statement, committee: members, signatures }))
            }
            Err(error) if error.is(ErrorCode::NotFound) => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// The parts of the pending `sheet`, in the order in which they are published. Each is checked
    /// against its link. It fails with [`ErrorCode::NotFound`] once the sheet is no longer pending.
    pub async fn sheet_parts(&self, sheet: &BalanceSheet) -> Result<Vec<SheetPart>, Error> {
        let (mut parts, mut link) = (Vec::new(), sheet.changes);
        while link != Keccak::ZERO {
            let part = self.agreed(PART_BYTES, |mut stub, _| async move {
                let answer = stub.get_sheet_part(tonic::Request::new(link.to_wire())).await?;
                let part: SheetPart = decode(answer.into_inner())?;
                let is_false = || ApiError::unavailable("it sent another part");
                (part.link() == link).then_some(part).ok_or_else(is_false)
            });
            let part = Box::pin(part).await?;
            link = part.previous;
            parts.push(part);
        }
        parts.reverse();
        Ok(parts)
    }
}

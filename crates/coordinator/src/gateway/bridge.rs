//! What readers are told of the bridge, and this member's signature of the pending sheet.

use coppice_market::{Bridge, BridgeView, Holding, Membership, Refusal, SheetPart};
use coppice_proof::{Address, Keccak};
use coppice_protocol::{ApiError, SheetSignature};

use super::Reads;

impl Reads {
    /// What the market knows of its bridge.
    pub async fn bridge(&self) -> Result<BridgeView, ApiError> {
        self.consult_bridge(Bridge::view).await
    }

    /// What the contract would owe `owner` by a sheet that was cut now.
    pub async fn holding(&self, owner: Address) -> Result<Holding, ApiError> {
        self.consult_bridge(|bridge, _| bridge.holding(owner)).await
    }

    /// The pending sheet, which is signed only once it is an answer: undamaged, confirmed by a majority,
    /// and not barred by the contract.
    pub async fn pending_sheet(&self) -> Result<SheetSignature, ApiError> {
        let pending = self.consult_bridge(|bridge, _| {
            let pending = bridge.pending_sheet()?;
            Some((bridge.contract(), pending.sheet, pending.committee.clone()))
        });
        let (contract, sheet, committee) =
            pending.await?.ok_or_else(|| ApiError::not_found("pending sheet"))?;
        let is_signer = committee.contains(&self.identity.address());
        let signature = is_signer.then(|| self.identity.sign_sheet(&contract, &sheet));
        Ok(SheetSignature { sheet, committee: Vec::from_iter(committee), signature })
    }

    /// The part of the pending sheet that has this `link`.
    pub async fn sheet_part(&self, link: Keccak) -> Result<SheetPart, ApiError> {
        let part = self.consult_bridge(|bridge, _| bridge.pending_sheet()?.part_with(link)).await?;
        part.ok_or_else(|| ApiError::not_found("such part of a pending sheet"))
    }

    async fn consult_bridge<T>(
        &self,
        look: impl FnOnce(&Bridge, &Membership) -> T,
    ) -> Result<T, ApiError> {
        let found = self.log.consult(|market| Some(look(market.bridge()?, market.membership())));
        Ok(found.await?.ok_or(Refusal::NoBridge)?)
    }
}

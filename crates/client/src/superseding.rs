//! When an order in doubt stops standing for the next call with its instruction.
//!
//! A repeat gets the first order's answer. That is the truth about the new call only while nothing
//! has undone the first order. The matches are exhaustive, so a new instruction has to say.

use coppice_market::{Instruction, RefusalCode, RollupView};
use coppice_proof::Address;
use coppice_protocol::{Action, ApiError};

use crate::{Client, Error};

/// Whether the instruction names a state, and not an amount, so that to give it twice does no harm.
pub(crate) fn is_setting(instruction: &Instruction) -> bool {
    use Instruction::*;
    match instruction {
        Faucet | Authorize(_) | AddHotKey(_) | RevokeHotKey(_) => true,
        SetTerms(_) | OfferRollup { .. } | AcceptRollup(_) => true,
        // Nothing undoes a registration.
        Transfer { .. } | CashOut { .. } | Stake(_) | Unbond(_) | Withdraw(_) | Register(_) => {
            false
        }
    }
}

/// Whether things are as a `setting` of this `account` asks, though it has just had this `refusal`.
pub(crate) async fn is_in_force(
    client: &Client,
    account: Address,
    setting: &Instruction,
    refusal: &ApiError,
) -> Result<bool, Error> {
    use Instruction::*;
    let hot_keys = client.agreed_account(account, |it| it.hot_keys());
    Ok(match *setting {
        Faucet => refusal.is(RefusalCode::AlreadyFunded),
        Authorize(only) => hot_keys.await? == only.as_slice(),
        AddHotKey(key) => hot_keys.await?.contains(&key),
        RevokeHotKey(key) => !hot_keys.await?.contains(&key),
        SetTerms(ref change) => {
            let has_terms = |it: RollupView| it.registration.is_in_force(&it.versions, change);
            client.agreed_part_of_rollup(change.rollup, has_terms).await?
        }
        OfferRollup { rollup, to } => {
            let heir = |it: RollupView| {
                if it.operator == account { it.offered_to } else { Some(it.operator) }
            };
            client.agreed_part_of_rollup(rollup, heir).await? == to
        }
        AcceptRollup(name) => {
            client.agreed_part_of_rollup(name, |it| it.operator).await? == account
        }
        Transfer { .. } | CashOut { .. } | Stake(_) | Unbond(_) | Withdraw(_) | Register(_) => {
            false
        }
    })
}

/// Whether the `earlier` order is out of doubt once `later` has been signed. A setting stays in doubt
/// until it is given again, since only the state then says whether anything has undone it.
pub(crate) fn supersedes(later: &Action, earlier: &Action) -> bool {
    use Instruction::{Stake, Unbond};
    let (Action::Order(later), Action::Order(earlier)) = (later, earlier) else { return false };
    // Of two orders under one nonce only one applies, so neither undoes the other.
    later.nonce > earlier.nonce
        && match (&earlier.instruction, &later.instruction) {
            (Stake(moved), Unbond(back)) | (Unbond(moved), Stake(back)) => back >= moved,
            (earlier, later) => earlier == later && is_setting(later),
        }
}

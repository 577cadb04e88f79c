//! When an order in doubt stops standing for the next call with its instruction.
//!
//! A repeat gets the first order's answer. That is the truth about the new call only while nothing
//! has undone the first order. The matches are exhaustive, so a new instruction has to say.

use coppice_market::{Instruction, RefusalCode};
use coppice_protocol::Action;

/// Whether the instruction names a state, and not an amount, so that to give it twice does no harm.
pub(crate) fn is_setting(instruction: &Instruction) -> bool {
    use Instruction::*;
    match instruction {
        Faucet | Authorize(_) | AddHotKey(_) | RevokeHotKey(_) => true,
        SetTerms(_) | OfferRollup { .. } | AcceptRollup(_) => true,
        // Nothing undoes a registration.
        Transfer { .. } | Stake(_) | Unbond(_) | Withdraw(_) | Register(_) => false,
    }
}

/// The refusal that a setting gets if its state holds already.
pub(crate) fn refusal_if_in_force(setting: &Instruction) -> Option<RefusalCode> {
    match setting {
        Instruction::Faucet => Some(RefusalCode::AlreadyFunded),
        Instruction::RevokeHotKey(_) => Some(RefusalCode::UnknownHotKey),
        _ => None,
    }
}

/// Whether, once `later` has been signed, to give the `earlier` order again is a new order.
pub(crate) fn supersedes(later: &Action, earlier: &Action) -> bool {
    use Instruction::*;
    let (Action::Order(later), Action::Order(earlier)) = (later, earlier) else { return false };
    let (is_after, later) = (later.nonce > earlier.nonce, &later.instruction);
    if *later == earlier.instruction {
        return is_after && is_setting(later);
    }
    match earlier.instruction {
        Faucet | Transfer { .. } | Withdraw(_) | Register(_) => false,
        Stake(amount) => matches!(*later, Unbond(back) if back >= amount),
        Unbond(amount) => matches!(*later, Stake(back) if back >= amount),
        Authorize(_) => matches!(later, Authorize(_) | AddHotKey(_) | RevokeHotKey(_)),
        AddHotKey(key) => matches!(later, Authorize(_)) || *later == RevokeHotKey(key),
        RevokeHotKey(key) => matches!(later, Authorize(_)) || *later == AddHotKey(key),
        SetTerms(ref change) => matches!(later, SetTerms(it) if it.rollup == change.rollup),
        OfferRollup { rollup: name, .. } | AcceptRollup(name) => {
            matches!(*later, OfferRollup { rollup, .. } | AcceptRollup(rollup) if rollup == name)
        }
    }
}

//! Who sends a request, and how the request or its verdicts are spoilt.

use coppice_market::*;
use coppice_proof::Address;

use super::genesis::{ACCOUNTS, account};
use crate::dice::Dice;

/// Mostly one of a few, so that one account's moves meet.
pub(super) fn anyone(dice: &mut Dice) -> Address {
    let among = dice.pick(&[4, ACCOUNTS]);
    account(dice.below(among))
}

/// Now and then another key signs, which may or may not be the account's hot key.
pub(super) fn impersonate<T>(signed: Signed<T>, dice: &mut Dice) -> Signed<T> {
    Signed { signer: if dice.one_in(16) { anyone(dice) } else { signed.signer }, ..signed }
}

/// Now and then one verdict is missing, stale, a stranger's or a copy of another.
pub(super) fn tamper<T, F>(mut vetted: Vetted<T, F>, dice: &mut Dice) -> Vetted<T, F> {
    let first = vetted.verdicts[0];
    let last = vetted.verdicts.last_mut().expect("a majority is at least one");
    match dice.below(32) {
        24 => *last = first,
        25 => last.coordinator = account(0),
        26 => last.boot = BootId(7),
        27 => last.expires_at = LeaseTime(dice.edge()),
        28 | 29 => last.received_at = LeaseTime(dice.edge()),
        30 | 31 => vetted.verdicts.truncate(dice.below(3)),
        _ => {}
    }
    Vetted { signed: impersonate(vetted.signed, dice), ..vetted }
}

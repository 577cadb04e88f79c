//! What a transaction offers for its gas, and when that rises. No I/O.
//!
//! An offer rises only on a sign that the last was too low. Waiting is a weak sign, since a provider may
//! take transactions and lose them, so it leads to at most [`MOST_TIPS`] times the going tip. Only a
//! dearer rival in the pool, a base fee above the offer, or a retraction leads further.

/// A transaction that has waited for so many blocks is sent again.
const BLOCKS_BEFORE_RESEND: u64 = 3;
/// How many times the going tip an offer may reach by waiting.
const MOST_TIPS: u128 = 3;
/// The most gas that a transaction may spend on execution (EIP-7825).
const MOST_EXECUTION_GAS: u64 = 1 << 24;

/// In wei for a unit of gas.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Price {
    /// The most that it pays in all.
    pub(crate) fee: u128,
    pub(crate) tip: u128,
}

/// What gas costs at a block.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Going {
    pub(crate) base_fee: u128,
    pub(crate) tip: u128,
}

/// The latest transaction that a pool has weighed. One that was refused for another reason is none.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Offer {
    pub(crate) nonce: u64,
    pub(crate) block: u64,
    pub(crate) price: Price,
    /// The pool has a dearer one under that nonce, which is not this poster's.
    pub(crate) is_outbid: bool,
    /// It must not be mined, so the next has to replace it at once.
    pub(crate) is_retracted: bool,
    /// The pool has refused it, and holds nothing under that nonce, so there is nothing to wait for.
    pub(crate) is_unpooled: bool,
}

impl Price {
    /// The next after the `last` offer, with a fee of at `most` so much.
    pub(crate) fn after(last: Option<Offer>, going: Going, most: u128) -> Self {
        let usual = going.price();
        let Self { fee, tip } = last.map_or(usual, |last| {
            let raised = last.price.raised();
            let was_too_low = last.is_outbid || last.price.fee < going.base_fee;
            if was_too_low || last.is_retracted || raised.tip <= going.tip.saturating_mul(MOST_TIPS)
            {
                Self { fee: raised.fee.max(usual.fee), tip: raised.tip.max(usual.tip) }
            } else {
                last.price
            }
        });
        Self { fee: fee.min(most), tip: tip.min(fee).min(most) }
    }

    /// Whether a pool would take it in place of the `old`.
    pub(crate) fn replaces(self, old: Self) -> bool {
        self.fee >= old.raised().fee && self.tip >= old.raised().tip
    }

    fn raised(self) -> Self {
        let raised = |old: u128| old.saturating_add(old / 4 + 1);
        Self { fee: raised(self.fee), tip: raised(self.tip) }
    }
}

impl Going {
    /// It leaves room for the base fee to double.
    pub(crate) fn price(self) -> Price {
        Price { fee: self.tip.saturating_add(2 * self.base_fee), tip: self.tip }
    }
}

impl Offer {
    pub(crate) fn new(nonce: u64, block: u64, price: Price) -> Self {
        Self { nonce, block, price, is_outbid: false, is_retracted: false, is_unpooled: false }
    }

    /// Whether it may yet be mined as it is, after the block with this `number`.
    pub(crate) fn is_fresh(&self, number: u64) -> bool {
        !self.is_retracted
            && !self.is_unpooled
            && number.abs_diff(self.block) < BLOCKS_BEFORE_RESEND
    }
}

/// The node's `estimate`, and a quarter more where that can be had. An estimate above the cap on
/// execution shows a chain on which new state has gas beyond it (EIP-8037), up to the `block_limit`.
pub(crate) fn gas_limit(estimate: u64, block_limit: u64) -> u64 {
    let most = if estimate > MOST_EXECUTION_GAS { block_limit } else { MOST_EXECUTION_GAS };
    estimate.saturating_add(estimate / 4).min(most).max(estimate)
}

#[cfg(test)]
mod tests {
    use super::*;

    const GOING: Going = Going { base_fee: 1_000, tip: 100 };

    fn after_many(going: Going, is_outbid: bool) -> Price {
        (0..100).fold(GOING.price(), |price, block| {
            Price::after(Some(Offer { is_outbid, ..Offer::new(0, block, price) }), going, 200_000)
        })
    }

    #[test]
    fn only_a_rival_takes_the_tip_over_three_times_the_going_one() {
        assert!((240..=300).contains(&after_many(GOING, false).tip));
        assert_eq!(after_many(GOING, true), Price { fee: 200_000, tip: 200_000 });
    }

    #[test]
    fn an_offer_at_its_bound_is_replaced_when_the_base_fee_passes_it() {
        let price = after_many(GOING, false);
        let last = Some(Offer::new(0, 0, price));
        let next = Price::after(last, Going { base_fee: 40_000, ..GOING }, 200_000);
        assert!(next.replaces(price) && next.fee > 80_000 && next.tip < 400, "{next:?}");
    }

    #[test]
    fn gas_is_never_less_than_the_estimate() {
        let limits = [100_000, 16_000_000, 24_000_000, 59_000_000, 61_000_000]
            .map(|estimate| gas_limit(estimate, 60_000_000));
        assert_eq!(limits, [125_000, 1 << 24, 30_000_000, 60_000_000, 61_000_000]);
    }
}

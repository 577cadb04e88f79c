//! Wherever a bit of the market flips, every read gives the right answer or reports the damage.

use std::panic::{AssertUnwindSafe, catch_unwind};

use coppice_market::*;
use coppice_pages::{CheckedRead, Page, take_damage};
use coppice_proof::Address;

use crate::world::*;

type Read = fn(&Market, &Assignment) -> String;

const READS: [Read; 14] = [
    |market, _| format!("{:?}", (market.rules(), market.membership(), market.now())),
    |market, _| format!("{:?}", (market.headroom(), market.supply(), market.space_reserved())),
    |market, lease| format!("{:?}", market.account(lease.prover())),
    |market, lease| format!("{:?}", market.prover(lease.prover())),
    |market, lease| format!("{:?}", market.prover_report(lease.prover())),
    |market, _| format!("{:?}", market.provers(Address::ZERO, 10)),
    |market, _| format!("{:?}", Vec::from_iter(market.rollups())),
    |market, _| format!("{:?}", market.batch(kestrel(1))),
    |market, _| format!("{:?}", market.tree(kestrel(0))),
    |market, _| format!("{:?}", market.batches_at_risk(None)),
    |market, _| format!("{:?}", Vec::from_iter(market.open_blobs())),
    |market, _| format!("{:?}", market.quote(&QuoteQuery::new(kestrel(0).rollup, 100))),
    |market, lease| format!("{:?}", market.inputs(lease.lease.job)),
    |market, lease| format!("{:?}", market.preview_claim(&signed(lease.prover(), lease.into()))),
];

#[test]
fn no_read_gives_a_wrong_answer_in_silence_whichever_byte_is_damaged() {
    let (prover, mut genesis) = (ADA, genesis(Rules::default().policy));
    genesis.balances.retain(|account, _| [OPERATOR, prover].contains(account));
    let mut world = World::starting_from(&genesis, 2);
    world.join(prover, 1);
    world.submit(kestrel(0)).unwrap();
    world.submit(kestrel(1)).unwrap();
    let won = world.take(prover);
    world.wait(Span::seconds(1));
    world.deliver(&won).unwrap();
    let lease = world.take(prover);

    let answers = READS.map(|read| read(&world.market, &lease));
    let (encoded, mut wrong_answers) = (postcard::to_stdvec(&world.market).unwrap(), 0);
    for place in 0..encoded.len() {
        let mut flipped = encoded.clone();
        flipped[place] ^= 1;
        let Ok(damaged) = postcard::from_bytes::<Market>(&flipped) else { continue };
        let market = Page::with_damage(postcard::from_bytes(&encoded).unwrap(), damaged);
        for (number, (read, right)) in READS.iter().zip(&answers).enumerate() {
            let _read = CheckedRead::begin();
            let answer = catch_unwind(AssertUnwindSafe(|| read(&market, &lease)));
            let is_right = answer.is_ok_and(|it| it == *right);
            assert!(take_damage().is_some() || is_right, "read {number} missed byte {place}");
            wrong_answers += usize::from(!is_right);
        }
        let _read = CheckedRead::begin();
        market.digest();
        assert!(take_damage().is_some(), "a checkpoint missed byte {place}");
    }
    assert!(wrong_answers > 1_000, "only {wrong_answers} answers depended on a damaged byte");
}

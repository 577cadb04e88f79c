//! A sighting counts only for the moments between its logging and its repeat.

use super::edits::{MARKET, each, insert, remove, rename};
use super::tree::{Tree, encode};

/// Those that were stored count for none. They keep their serials, and what readers are told of them.
pub(super) fn step(state: &mut Tree) -> Result<(), String> {
    let inbox = format!("{MARKET}.bridge.inbox");
    insert(state, &format!("{inbox}.moment"), 0)?;
    rename(state, &format!("{inbox}.latest"), "runs")?;
    each(state, &format!("{inbox}.runs.*"), &mut |run| {
        insert(run, "read_after", None::<u64>)?;
        remove(run, "inflows")?;
        insert(run, "inflows", NONE)?;
        *run = Tree::Map(vec![(encode(&"latest"), run.clone())]);
        insert(run, "state_since", 0)?;
        insert(run, "least_time", 0)?;
        insert(run, "inflows_since", NONE)
    })
}

const NONE: &[u64] = &[];

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use coppice_market::*;
    use coppice_proof::{Address, Keccak};
    use coppice_protocol::GenesisFile;
    use serde::Serialize;

    use super::super::run_steps;
    use super::*;

    /// As release 0.4.0 stored it.
    #[derive(Serialize)]
    struct OldSighting {
        coordinator: Address,
        serial: u64,
        time: u64,
        inflows: [Inflow; 1],
        posted: PostedSheet,
        is_frozen: bool,
    }

    #[test]
    fn a_stored_lie_makes_no_majority_with_a_later_one() {
        let [north, east, south] = [1, 2, 3].map(|it| Address([it; 20]));
        let member = |address: Address| {
            let place = format!("oak:{}", address.0[0]);
            Member { address, rpc_url: format!("https://{place}"), peer: format!("{place}0") }
        };
        let mut genesis = GenesisFile::new("bridged", [north, east, south].map(member).into());
        let (address, token) = (Address([8; 20]), Address([9; 20]));
        genesis.bridge = Some(BridgeContract { chain_id: 1, address, token, unit: 1 });
        let market = Market::new(&genesis.market(), &mut Vec::new());
        let short_hash = market.bridge().unwrap().settled_sheet().short_hash();
        let (posted, time) = (PostedSheet { number: 0, short_hash, time: 0 }, 1);
        let lie =
            Inflow { number: 1, previous: Keccak::ZERO, account: east, amount: Amount(5), time };
        let (coordinator, inflows) = (north, [lie]);
        let old = OldSighting { coordinator, serial: 6, time, inflows, posted, is_frozen: false };

        type State = BTreeMap<String, BTreeMap<String, Market>>;
        let mut state =
            Tree::of(&State::from([("snapshot".into(), [("market".into(), market)].into())]));
        let inbox = format!("{MARKET}.bridge.inbox");
        remove(&mut state, &format!("{inbox}.moment")).unwrap();
        remove(&mut state, &format!("{inbox}.runs")).unwrap();
        insert(&mut state, &format!("{inbox}.latest"), BTreeMap::from([(north, old)])).unwrap();
        let mut market = run_steps::<State>(state, &[step]).unwrap()["snapshot"]["market"].clone();

        let mut credits_after = |members: &[Address]| {
            for &member in members {
                let bridge = market.bridge().unwrap();
                let seen = bridge.sighting_by(
                    member,
                    ContractState { time, posted, is_frozen: false },
                    vec![lie],
                );
                let seen = Sighting { read_after: Some(bridge.moment()), ..seen };
                market.apply(Command::Sighting(seen), &mut Vec::new()).unwrap();
            }
            market.bridge().map(|it| (it.inflow_count(), it.next_sighting(north))).unwrap()
        };
        assert_eq!(credits_after(&[east, east, east]), (0, 7));
        assert_eq!(credits_after(&[north, north, east]), (1, 9));
    }
}

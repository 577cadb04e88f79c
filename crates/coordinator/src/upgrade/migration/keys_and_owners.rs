//! In the previous release an account had at most one hot key, and a rollup one operator for good.

use std::collections::BTreeMap;

use ciborium::{Value, cbor};
use coppice_proof::Address;

use super::tree::{MARKET, ROLLUPS, each, insert, read, remove};

pub(super) fn step(state: &mut Value) -> Result<(), String> {
    let mut hot_keys = BTreeMap::new();
    each_by_address(state, "accounts.all", |address, account| {
        let (key, since): (Option<Address>, u64) =
            (read(account, "hot_key")?, read(account, "authorized_at")?);
        hot_keys.extend(key.map(|key| (address, key)));
        remove(account, "hot_key")?;
        remove(account, "authorized_at")?;
        insert(account, "hot_keys", Vec::from_iter(key.map(|key| (key, since))))
    })?;
    // A change of the key marked the machines of the former one as revoked.
    each_by_address(state, "provers.by_address", |address, prover| {
        each(prover, "machines.*.voice", &mut |voice| {
            if voice.as_text() == Some("HotKey") {
                let key = hot_keys.get(&address).ok_or("a machine's hot key is missing")?;
                *voice = cbor!({ "HotKey" => key }).map_err(|error| error.to_string())?;
            }
            Ok(())
        })
    })?;

    let none =
        cbor!({ "offered_to" => null, "former" => [] }).map_err(|error| error.to_string())?;
    each(state, ROLLUPS, &mut |rollup| {
        let operator: Value = read(rollup, "operator")?;
        insert(rollup, "succession", &none)?;
        insert(rollup, "batches.*.payer", &operator)?;
        insert(rollup, "abandoned.*.payer", &operator)
    })
}

/// Edits each value of one of the market's maps whose keys are addresses.
fn each_by_address(
    state: &mut Value,
    map: &str,
    mut edit: impl FnMut(Address, &mut Value) -> Result<(), String>,
) -> Result<(), String> {
    each(state, &format!("{MARKET}.{map}"), &mut |found| {
        let mut entries =
            found.as_map_mut().ok_or_else(|| format!("`{map}` is no map"))?.iter_mut();
        entries.try_for_each(|(key, value)| {
            edit(key.deserialized().map_err(|error| error.to_string())?, value)
        })
    })
}

#[cfg(test)]
mod tests {
    use coppice_market::{Command, Instruction, Order, Signed};
    use coppice_proof::Digest;

    use super::*;
    use crate::upgrade::migration::migrate;

    #[test]
    fn a_hot_key_still_works_and_its_revocation_still_stops_its_machines() {
        let file = &include_bytes!("previous.handover")[size_of::<Digest>()..];
        let (mut state, key): (Value, _) = (ciborium::from_reader(file).unwrap(), Address([7; 20]));
        let hot_key = format!("{MARKET}.accounts.all.*.hot_key");
        remove(&mut state, &hot_key).and(insert(&mut state, &hot_key, key)).unwrap();
        let mut provers = Vec::new();
        each_by_address(&mut state, "provers.by_address", |address, prover| {
            provers.push(address);
            remove(prover, "machines.*.voice").and(insert(prover, "machines.*.voice", "HotKey"))
        })
        .unwrap();

        let mut market = migrate(state).unwrap().snapshot.market;

        market.assert_consistent();
        let account = provers.into_iter().find(|&it| market.prover(it).unwrap().slots > 0).unwrap();
        assert_eq!(market.account(account).hot_keys(), [key]);
        let nonce = market.account(account).next_nonce;
        let request = Order { nonce, id: None, instruction: Instruction::RevokeHotKey(key) };
        let (signer, digest, envelope) = (account, Digest::ZERO, Default::default());
        let order = Signed { account, signer, digest, expires_at: None, envelope, request };
        market.apply(Command::Order(order), &mut Vec::new()).unwrap();
        assert_eq!(market.prover(account).unwrap().slots, 0);
    }
}

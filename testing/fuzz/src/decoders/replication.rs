//! What replicas read from the log, and from a snapshot.

use std::collections::BTreeSet;

use bytes::Bytes;
use coppice_market::{Amount, Command, Inflow, Market, PostedSheet, Sighting};
use coppice_proof::{Digest, Keccak};
use coppice_protocol::log::{NodeSigned, Record, accusers};
use coppice_protocol::{Key, NetworkId, Opener, SlashReport};

use crate::cluster::RECORDING;
use crate::market;

/// An auditor reads a slash's verdicts with the code that replicas use on every record of the log.
/// No change to a record may add an accuser.
pub(crate) fn record(input: &[u8]) {
    let accusers =
        |report: &SlashReport| -> BTreeSet<_> { accusers(report, RECORDING.genesis.id()) };
    let real = RECORDING.slash();
    let found =
        accusers(&SlashReport { verdicts: Some(Bytes::copy_from_slice(input)), ..real.clone() });
    assert!(found.is_empty() || found.is_subset(&accusers(real)));
}

/// The one record that the API shows, and its format byte before each other kind.
pub(crate) fn record_seeds() -> Vec<Vec<u8>> {
    let vetted = RECORDING.slash().verdicts.as_ref().expect("a forgery has verdicts").to_vec();
    let requests = RECORDING.story.requests.iter().map(|request| {
        postcard::to_extend(request, vec![vetted[0], 0]).expect("a request can be encoded")
    });
    let testimonies = (2..4).map(|kind| [&[vetted[0], kind][..], &[0; 90]].concat());
    requests.chain(testimonies).chain([vetted.clone()]).collect()
}

/// Only what a member has signed opens, and no change to that makes money.
pub(crate) fn sighting(input: &[u8]) {
    let commands = Record::recover(input, &Opener::new(NetworkId(Digest::ZERO)));
    assert!(commands.into_iter().flatten().all(|it| it == Command::Sighting(true_sighting())));
}

pub(crate) fn sighting_seeds() -> Vec<Vec<u8>> {
    let signed = NodeSigned::new(&Key::from_seed(b"oak"), NetworkId(Digest::ZERO), true_sighting());
    let record = Record::Sighting(signed).encode();
    assert!(Record::recover(&record, &Opener::new(NetworkId(Digest::ZERO))).is_some());
    vec![record.to_vec()]
}

fn true_sighting() -> Sighting {
    let (coordinator, time) = (Key::from_seed(b"oak").address(), 1_800_000_000);
    let inflow =
        Inflow { number: 1, previous: Keccak::ZERO, account: coordinator, amount: Amount(5), time };
    let posted = PostedSheet { number: 0, short_hash: [1; 27], time };
    let (read_after, inflows) = (Some(7), [inflow].into());
    Sighting { coordinator, serial: 3, read_after, time, inflows, posted, is_frozen: false }
}

/// A snapshot's checksum vouches for its meaning, so only reading and saving it are tried here.
pub(crate) fn snapshot(input: &[u8]) {
    if let Ok(market) = postcard::from_bytes::<Market>(input) {
        assert!(postcard::from_bytes(&save(&market)) == Ok(market));
    }
}

pub(crate) fn snapshot_seeds() -> Vec<Vec<u8>> {
    market::specimens().iter().map(save).collect()
}

fn save(market: &Market) -> Vec<u8> {
    postcard::to_stdvec(market).expect("a market can be saved")
}

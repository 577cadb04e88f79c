//! What replicas read from the log, and from a snapshot.

use std::collections::BTreeSet;

use bytes::Bytes;
use coppice_market::Market;
use coppice_protocol::SlashReport;
use coppice_protocol::log::accusers;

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

//! The public API: every message that either side reads, and signed requests.

use std::fmt::Debug;

use bytes::Bytes;
use coppice_market::*;
use coppice_proof::{BatchId, Digest, JobId, RollupName};
use coppice_protocol::*;
use prost::Message;
use prost_reflect::DynamicMessage;
use tonic::{Code, Status};

use crate::cluster::RECORDING;

/// Whatever is accepted must mean the same after it has been sent on.
fn read_as<W: Message + Default, T: Wire<W> + Clone + Debug + PartialEq>(input: &[u8]) {
    let Some(value) = W::decode(input).ok().and_then(|wire| T::from_wire(wire).ok()) else {
        return;
    };
    let sent_on = value.clone().to_wire().encode_to_vec();
    assert_eq!(T::from_wire(W::decode(&sent_on[..]).expect("we wrote it")), Ok(value));
}

/// The requests and responses of `coordinator.proto`, which hold every other message.
const READERS: &[fn(&[u8])] = &[
    read_as::<proto::Network, GenesisFile>,
    read_as::<proto::NodeStatus, NodeStatus>,
    read_as::<proto::MarketStatus, MarketStatus>,
    read_as::<proto::SignedRequest, SignedRequest>,
    read_as::<proto::Receipt, Receipt>,
    read_as::<proto::AccountQuery, AccountQuery>,
    read_as::<proto::Account, AccountView>,
    read_as::<proto::LedgerQuery, LedgerQuery>,
    read_as::<proto::LedgerPage, LedgerPage>,
    read_as::<proto::LeaseId, LeaseId>,
    read_as::<proto::SlashReport, SlashReport>,
    read_as::<proto::RollupQuery, RollupName>,
    read_as::<proto::Rollup, RollupView>,
    read_as::<proto::RollupsQuery, Option<RollupName>>,
    read_as::<proto::RollupPage, Vec<RollupView>>,
    read_as::<proto::BatchPiece, BatchPiece>,
    read_as::<proto::BatchId, BatchId>,
    read_as::<proto::BatchStatus, BatchView>,
    read_as::<proto::WatchQuery, WatchQuery>,
    read_as::<proto::RollupEvents, Vec<RollupEvent>>,
    read_as::<proto::FinalProof, Bytes>,
    read_as::<proto::Prover, ProverView>,
    read_as::<proto::WorkReport, WorkReport>,
    read_as::<proto::WorkUpdate, WorkUpdate>,
    read_as::<proto::JobId, JobId>,
    read_as::<proto::JobInputs, JobInputs>,
    read_as::<proto::ProofUpload, ProofUpload>,
    read_as::<proto::Cluster, Cluster>,
    read_as::<proto::RecentQuery, RecentQuery>,
    read_as::<proto::EntryPage, EntryPage>,
    read_as::<proto::AtRiskPage, AtRiskPage>,
    read_as::<proto::QuoteQuery, QuoteQuery>,
    read_as::<proto::Quote, Quote>,
    read_as::<proto::SlashPage, SlashPage>,
    read_as::<proto::BatchesQuery, BatchesQuery>,
    read_as::<proto::TreeUpdate, TreeUpdate>,
    read_as::<proto::AttemptsQuery, AttemptsQuery>,
    read_as::<proto::AttemptPage, AttemptPage>,
    read_as::<proto::ProverReport, ProverReport>,
    read_as::<proto::ProversQuery, ProversQuery>,
    read_as::<proto::ProverPage, ProverPage>,
    read_as::<proto::BatchPage, Vec<BatchView>>,
];

pub(crate) fn messages(input: &[u8]) {
    READERS.iter().for_each(|read| read(input));
    let details = Bytes::copy_from_slice(input);
    ApiError::from(Status::with_details(Code::Aborted, "", details)).to_string();
}

pub(crate) fn message_seeds() -> Vec<Vec<u8>> {
    let error = ApiError::from(Refusal::StillUnbonding { retry_after: Span(1) });
    [RECORDING.story.messages.clone(), vec![Status::from(error).details().to_vec()]].concat()
}

/// Anybody can make a key, so the input is tried as a properly signed payload. It is also tried as
/// a whole request, which must not open unless it is one that was really signed.
pub(crate) fn request(input: &[u8]) {
    let (key, network) = (Key::from_seed(b"stranger"), NetworkId(Digest::ZERO));
    let (payload, signer) = (Bytes::copy_from_slice(input), key.address());
    let signature = key.sign(Purpose::REQUEST, network, input);
    let sealed = SignedRequest { network, payload: payload.clone(), signer, signature };
    if let Ok(opened) = sealed.open::<Action>(network) {
        assert_eq!(SignedRequest::decode(opened.envelope), Ok(sealed));
        let again = SignedRequest::new(&key, network, opened.account, opened.request.clone());
        assert_eq!(again.open(network).map(|again| again.request), Ok(opened.request));
    }

    if let Ok(sealed) = SignedRequest::decode(payload)
        && sealed.open::<Action>(sealed.network).is_ok()
    {
        let is_same = |real: &SignedRequest| {
            (real.network, real.signer, &real.payload)
                == (sealed.network, sealed.signer, &sealed.payload)
        };
        assert!(RECORDING.story.requests.iter().any(is_same), "a forged request was opened");
    }
}

pub(crate) fn request_seeds() -> Vec<Vec<u8>> {
    let requests = RECORDING.story.requests.iter();
    requests.flat_map(|request| [request.payload.to_vec(), request.encode().to_vec()]).collect()
}

/// The input is a query string for every read, and every method's answer. Whatever the one is
/// made into, and whatever the other holds, can be spelt as JSON.
pub(crate) fn json(input: &[u8]) {
    let query = String::from_utf8_lossy(input);
    let pairs = query.split('&').filter_map(|pair| pair.split_once('='));
    let fields = Vec::from_iter(pairs.map(|(name, value)| (name.into(), value.into())));
    for method in json::service().methods() {
        let request = json::fill(method.input(), &fields).ok();
        let answer = DynamicMessage::decode(method.output(), input).ok();
        for message in request.iter().chain(&answer) {
            let text = json::Spelt(message).to_string();
            serde_json::from_str::<serde_json::Map<_, _>>(&text).expect("a JSON object");
        }
    }
}

pub(crate) fn json_seeds() -> Vec<Vec<u8>> {
    let queries =
        ["rollup=kestrel&sequence=7&level=1&index=0", "account=0x5a5a&limit=9", "local=true"];
    queries.map(Vec::from).into_iter().chain(message_seeds()).collect()
}

//! Signed requests and errors, as they cross the wire.

use coppice_market::{Amount, Claim, Instruction, Order, Refusal, RefusalCode, Span};
use coppice_proof::Digest;
use coppice_protocol::{
    Action, ApiError, ErrorCode, Key, NetworkId, Purpose, SignedRequest, Wire, proto,
};
use proptest::prelude::*;
use prost::Message;
use tonic::Status;

const NETWORK: NetworkId = NetworkId(Digest::ZERO);
const ORDER: Order = Order { nonce: 7, id: None, instruction: Instruction::Stake(Amount(500)) };

fn order_by(key: &Key) -> SignedRequest {
    SignedRequest::new(key, NETWORK, key.address(), ORDER)
}

fn signed_payload(payload: Vec<u8>) -> SignedRequest {
    let key = Key::from_seed(b"anyone");
    let signature = key.sign(Purpose::REQUEST, NETWORK, &payload);
    SignedRequest { network: NETWORK, payload: payload.into(), signer: key.address(), signature }
}

fn error_of(request: &SignedRequest) -> ApiError {
    request.open::<Action>(NETWORK).expect_err("the request is bad")
}

#[test]
fn a_request_opens_to_what_was_signed_and_keeps_its_envelope_as_evidence() {
    let (owner, hot) = (Key::random(), Key::random());
    let request = SignedRequest::new(&hot, NETWORK, owner.address(), ORDER);

    let signed = request.open::<Order>(NETWORK).unwrap();
    assert_eq!((signed.account, signed.signer), (owner.address(), hot.address()));
    assert_eq!(signed.request, ORDER);
    assert_eq!(SignedRequest::decode(signed.envelope), Ok(request));
}

#[test]
fn a_request_for_another_network_is_refused_even_if_relabelled() {
    let key = Key::random();
    let foreign = SignedRequest::new(&key, NetworkId(Digest::of(b"other")), key.address(), ORDER);
    assert_eq!(error_of(&foreign).code, ErrorCode::WrongNetwork);

    let relabelled = SignedRequest { network: NETWORK, ..foreign };
    assert_eq!(error_of(&relabelled).code, ErrorCode::BadSignature);
}

#[test]
fn a_request_cannot_borrow_another_signer() {
    let borrowed = SignedRequest { signer: Key::random().address(), ..order_by(&Key::random()) };
    assert_eq!(error_of(&borrowed).code, ErrorCode::BadSignature);
}

#[test]
fn an_action_of_the_wrong_kind_is_malformed() {
    let error = order_by(&Key::random()).open::<Claim>(NETWORK).unwrap_err();
    assert_eq!(error.code, ErrorCode::Malformed);
}

#[test]
fn a_padded_payload_is_too_large() {
    assert!(error_of(&signed_payload(vec![0; 4_096])).is(RefusalCode::TooLarge));
}

#[test]
fn a_malformed_field_is_named() {
    let lease: coppice_market::LeaseId = "kestrel/0/0.0/0".parse().unwrap();
    let mut action: proto::Action = Action::Claim(Claim::from(lease)).to_wire();
    let Some(proto::action::Kind::Claim(claim)) = &mut action.kind else { panic!("not a claim") };
    claim.lease.as_mut().unwrap().job.as_mut().unwrap().position.as_mut().unwrap().level = 256;
    let request = proto::Request {
        account: vec![0; 20].into(),
        action: Some(action),
        expires_at: None,
        seen_nonce: None,
    };

    let message = error_of(&signed_payload(request.encode_to_vec())).message;
    assert!(message.starts_with("action.claim.lease.job.position.level: 256 is"), "{message}");
}

/// Release 0.1.0 ignores unknown fields, and knows the actions numbered 1 to 9.
#[test]
fn an_expected_start_is_an_action_that_an_older_coordinator_cannot_take_for_a_submission() {
    #[derive(Message)]
    struct OlderAction {
        #[prost(message, optional, tag = "4")]
        submit: Option<proto::Submission>,
    }
    for start in [None, Some(coppice_proof::State(coppice_proof::Digest::ZERO))] {
        let action = Action::Submit(coppice_market::Submission {
            batch: "kestrel/0".parse().unwrap(),
            data: coppice_market::Blob::of(b"data"),
            sealed_at: Default::default(),
            rewind: None,
            start,
            tree: None,
            max_fee: None,
            label: None,
        });
        let wire: proto::Action = action.clone().to_wire();
        let older = OlderAction::decode(&wire.encode_to_vec()[..]).unwrap();
        assert_eq!(older.submit.is_some(), start.is_none());
        assert_eq!(Action::from_wire(wire), Ok(action));
    }
}

/// Release 0.3.0 would ignore a new field of either action that it knows.
#[test]
fn a_label_is_an_action_that_an_older_coordinator_cannot_take_for_a_submission() {
    #[derive(PartialEq, Message)]
    struct OlderAction {
        #[prost(message, optional, tag = "4")]
        submit: Option<proto::Submission>,
        #[prost(message, optional, tag = "10")]
        submit_extended: Option<proto::ExtendedSubmission>,
    }
    let action = Action::Submit(coppice_market::Submission {
        batch: "kestrel/0".parse().unwrap(),
        data: coppice_market::Blob::of(b"data"),
        sealed_at: Default::default(),
        rewind: None,
        start: None,
        tree: coppice_proof::Tree::new(3),
        max_fee: Some(coppice_market::Amount(7)),
        label: "blocks 1-9".parse().ok(),
    });
    let wire: proto::Action = action.clone().to_wire();
    assert_eq!(OlderAction::decode(&wire.encode_to_vec()[..]), Ok(OlderAction::default()));
    assert_eq!(Action::from_wire(wire.clone()), Ok(action));

    let Some(proto::action::Kind::SubmitLabelled(labelled)) = wire.kind else { panic!() };
    for label in [String::new(), "a".repeat(81), "\x1b[2J".into()] {
        let bad = proto::LabelledSubmission { label, ..labelled.clone() };
        let kind = Some(proto::action::Kind::SubmitLabelled(bad));
        assert!(Action::from_wire(proto::Action { kind }).is_err());
    }
}

#[test]
fn every_error_survives_a_grpc_status() {
    let backlog = Refusal::BacklogFull { limit: 3, retry_after: Span(1_500) };
    let plain = ErrorCode::all().map(|code| ApiError::new(code, "do this"));
    for error in plain.chain([backlog.into()]) {
        assert_eq!(ApiError::from(Status::from(error.clone())), error);
    }
}

#[test]
fn every_code_that_a_client_can_meet_is_documented() {
    use RefusalCode::{Forgotten, NotCoordinator, StaleReading};
    let internal =
        [Forgotten.into(), NotCoordinator.into(), StaleReading.into(), ErrorCode::Unknown];
    let guide = include_str!("../../../docs/api.md");
    for code in ErrorCode::all().filter(|code| !internal.contains(code)) {
        assert!(guide.contains(&format!("`{code}`")), "docs/api.md lacks {code}");
    }
}

#[test]
fn a_broken_connection_is_no_answer() {
    let error = ApiError::from(Status::unknown("connection reset"));
    assert!(error.retryable && error.is(ErrorCode::Unavailable));
}

proptest! {
    #[test]
    fn a_damaged_payload_never_panics(at: prop::sample::Index, byte: u8, cut: prop::sample::Index) {
        let mut payload = order_by(&Key::from_seed(b"anyone")).payload.to_vec();
        *at.get_mut(&mut payload) = byte;
        payload.truncate(cut.index(payload.len()) + 1);

        if let Err(error) = signed_payload(payload).open::<Action>(NETWORK) {
            prop_assert_eq!(error.code, ErrorCode::Malformed);
        }
    }
}

/// `message`, once for each message inside it, with a junk field there that 0.1.0 did not know.
fn with_junk(message: &[u8], shape: &[(u32, u32)]) -> Vec<Vec<u8>> {
    use prost::encoding::{bytes, fixed32};
    let Some((&(first_free, inner), rest)) = shape.split_first() else { return Vec::new() };
    let mut here = message.to_vec();
    fixed32::encode(first_free, &7, &mut here);
    // A second occurrence of a message field is merged into the first.
    let nested = with_junk(&[], rest).into_iter().map(|junk| {
        let mut outer = message.to_vec();
        bytes::encode(inner, &junk, &mut outer);
        outer
    });
    nested.chain([here]).collect()
}

#[test]
fn a_stored_envelope_takes_no_meaning_from_field_numbers_that_were_free_when_it_was_signed() {
    let key = Key::from_seed(b"anyone");
    let claim = Claim::from("kestrel/3@2/0.1/4".parse::<coppice_market::LeaseId>().unwrap());
    let (terms, input_digest) = (Some(Digest::of(b"terms")), Some(Digest::of(b"input")));
    let claim = Claim { terms, input_bytes: Some(9), input_digest, ..claim };
    let payload = SignedRequest::new(&key, NETWORK, key.address(), claim).payload;
    // Request, Action, Claim, LeaseId, JobId, BatchId: the first free number, and the next one's field.
    for payload in with_junk(&payload, &[(4, 2), (10, 3), (6, 1), (3, 1), (3, 1), (4, 0)]) {
        let envelope = signed_payload(payload.clone()).encode();
        let signed = SignedRequest::open_stored::<Claim>(&envelope, NETWORK).unwrap();
        assert_eq!((signed.request, signed.digest), (claim, Digest::of(&payload)));
    }
}

//! An HTTP request, made into a gRPC call that never leaves the process.

use std::sync::Arc;

use axum::extract::{FromRequestParts, Path, Query};
use axum::http::HeaderMap;
use axum::http::request::Parts;
use coppice_protocol::proto::coordinator_server::CoordinatorServer;
use coppice_protocol::{ApiError, MAX_RESPONSE_BYTES, Malformed, json};
use prost::Message;
use prost_reflect::{DynamicMessage, MessageDescriptor, MethodDescriptor};
use tokio::task::spawn_blocking;
use tonic::client::Grpc;
use tonic::codec::{Codec, DecodeBuf, Decoder};
use tonic::{Request, Status, Streaming};
use tonic_prost::ProstEncoder;

use crate::server::service::Service;
use crate::server::web::Failure;

/// An answer of more bytes than this takes milliseconds to spell.
const LONG_ANSWER: u64 = 64 << 10;

pub(super) struct Call {
    service: Arc<Service>,
    pub(super) headers: HeaderMap,
    /// Names and values for the request's fields. Of two with one name, the later counts.
    pub(super) fields: Vec<(String, String)>,
}

impl<S: Send + Sync> FromRequestParts<S> for Call {
    type Rejection = Failure;

    async fn from_request_parts(head: &mut Parts, state: &S) -> Result<Call, Failure> {
        let path = Path::<Vec<_>>::from_request_parts(head, state).await;
        let mut fields = path.map_err(Malformed::new)?.0;
        // The query comes last, since no browser will send a rollup named `..` in a path.
        fields.extend(Query::<Vec<_>>::try_from_uri(&head.uri).map_err(Malformed::new)?.0);
        let service = head.extensions.remove().expect("every request brings its connection's");
        Ok(Call { service, headers: std::mem::take(&mut head.headers), fields })
    }
}

impl Call {
    /// Calls a `method` that has one answer.
    pub(super) async fn ask(self, method: &MethodDescriptor) -> Result<DynamicMessage, ApiError> {
        Ok(self.open(method).await?.message().await?.expect("a call answers or fails"))
    }

    /// The same, in JSON. A long answer is paid for before it is spelt, and is spelt away from the
    /// threads that provers use. Otherwise each new connection would get megabytes of hex for free.
    pub(super) async fn spell(self, method: &MethodDescriptor) -> Result<String, ApiError> {
        let visitor = self.service.visitor.clone();
        let answer = self.ask(method).await?;
        let size = answer.encoded_len() as u64;
        let spell = move || json::Spelt(&answer).to_string();
        if size <= LONG_ANSWER {
            return Ok(spell());
        }
        visitor.charge(2 * size).await;
        // It is charged for again as it is sent.
        visitor.credit(2 * size);
        spawn_blocking(spell).await.map_err(ApiError::unavailable)
    }

    pub(super) async fn open(
        self,
        method: &MethodDescriptor,
    ) -> Result<Streaming<DynamicMessage>, ApiError> {
        self.service.check_headers(&self.headers)?;
        let request = Request::new(json::fill(method.input(), &self.fields)?);
        let path = format!("/{}/{}", method.parent_service().full_name(), method.name());
        let path = path.parse().expect("a method's name is fit for a path");
        let server = CoordinatorServer::from_arc(self.service);
        let mut client = Grpc::new(server).max_decoding_message_size(MAX_RESPONSE_BYTES);
        Ok(client.server_streaming(request, path, Expecting(method.output())).await?.into_inner())
    }

    /// What was asked for, in characters that are safe in a header and on any disk.
    pub(super) fn file_name(&self) -> String {
        let values = Vec::from_iter(self.fields.iter().map(|(_, value)| value.as_str()));
        values.join("-").replace(|letter: char| !letter.is_ascii_alphanumeric(), "-")
    }
}

/// Sends any message, and receives those of one type.
#[derive(Clone)]
struct Expecting(MessageDescriptor);

impl Codec for Expecting {
    type Encode = DynamicMessage;
    type Decode = DynamicMessage;
    type Encoder = ProstEncoder<DynamicMessage>;
    type Decoder = Expecting;

    fn encoder(&mut self) -> Self::Encoder {
        ProstEncoder::new(Default::default())
    }

    fn decoder(&mut self) -> Expecting {
        self.clone()
    }
}

impl Decoder for Expecting {
    type Item = DynamicMessage;
    type Error = Status;

    fn decode(&mut self, bytes: &mut DecodeBuf<'_>) -> Result<Option<DynamicMessage>, Status> {
        let mut message = DynamicMessage::new(self.0.clone());
        message.merge(bytes).expect("the service follows the schema");
        Ok(Some(message))
    }
}

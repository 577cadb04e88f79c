//! One coordinator calling another.
//!
//! This is as bad as the seam allows. Calls overtake each other even within a lane, one that is
//! lost stays silent for ever, and a caller that gives up may cancel its handler half way.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use coppice_coordinator::machine::{self, Lane, Unreachable};
use coppice_proof::Address;
use coppice_worker::Transport;
use rand::Rng;
use tokio::sync::mpsc;
use tokio_util::sync::CancellationToken;

use super::{Kind, Link, Network, Place};

const STUBBORN_SHARE: f64 = 0.25;
/// What a narrow link still carries, as a tunnel on an ordinary network does.
const SHORT_BYTES: usize = 1_400;

/// One node's end of the network.
pub(crate) struct Caller {
    pub(crate) network: Network,
    pub(crate) place: Place,
    pub(crate) address: Address,
    /// The address of the node at each place.
    pub(crate) directory: Arc<[Address]>,
    /// How the built-in worker reaches remote workers, in a run that has them.
    pub(crate) transport: Option<Arc<dyn Transport>>,
}

#[async_trait]
impl machine::Network for Caller {
    async fn call(&self, peer: Address, _: Lane, message: Bytes) -> Result<Bytes, Unreachable> {
        let number = self.directory.iter().position(|address| *address == peer);
        let link = (self.place, Place::Node(number.ok_or(Unreachable("who is that?".into()))?));
        // The sender that stays here keeps news of a lost call from outrunning the network.
        let (answers, mut answer) = mpsc::unbounded_channel();
        let call = Call { link, answers: answers.clone(), given_up: CancellationToken::new() };
        let mut waiting = Waiting { network: &self.network, call: Some(call.clone()) };
        let sender = self.address;
        self.network
            .post(link, message.len(), move |network| call.arrive(network, sender, message));
        let answer = answer.recv().await.expect("a sender is still here");
        waiting.call = None;
        answer
    }

    fn transport(&self) -> Option<Arc<dyn Transport>> {
        self.transport.clone()
    }
}

#[derive(Clone)]
struct Call {
    link: Link,
    answers: mpsc::UnboundedSender<Result<Bytes, Unreachable>>,
    given_up: CancellationToken,
}

impl Call {
    fn arrive(self, network: &Network, sender: Address, message: Bytes) {
        let thief = network.0.lock().thieves.get(&self.link.1).cloned();
        if let Some((Some(thief), runtime)) = thief.map(|(it, runtime)| (it.upgrade(), runtime)) {
            let network = network.clone();
            let answer =
                async move { self.answer(&network, thief.answer_peer(sender, message).await) };
            return drop(runtime.spawn(answer));
        }
        let Some(listener) = network.listener(self.link.1) else {
            return self.answer(network, Err(Unreachable("connection refused".into())));
        };
        let message = match &network.0.lock().censor {
            Some(censor) if censor.place == self.link.1 => censor.screen(message),
            _ => Some(message),
        };
        let (Some(message), network) = (message, network.clone()) else { return };
        listener.runtime.spawn(async move {
            tokio::select! {
                biased;
                answer = listener.node.answer_peer(sender, message) => self.answer(&network, answer),
                () = self.given_up.cancelled() => {}
            }
        });
    }

    fn answer(&self, network: &Network, answer: Result<Bytes, Unreachable>) {
        let (answers, length) = (self.answers.clone(), answer.as_ref().map_or(0, Bytes::len));
        network.post((self.link.1, self.link.0), length, move |_| drop(answers.send(answer)));
    }
}

/// Tells the other end if the caller gives up.
struct Waiting<'a> {
    network: &'a Network,
    call: Option<Call>,
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        if let Some(Call { link, given_up, .. }) = self.call.take() {
            self.network.send(link, Kind::Fleeting, move |_| given_up.cancel());
        }
    }
}

impl Network {
    fn post(&self, link: Link, length: usize, arrive: impl FnOnce(&Network) + Send + 'static) {
        let mut wires = self.0.lock();
        let mark = [wires.horizon.as_millis() as u64, length as u64].map(u64::to_le_bytes);
        wires.trace.update(mark.as_flattened());
        if length > SHORT_BYTES && wires.narrow_links.values().any(|it| it.contains(&link)) {
            return;
        }
        let is_stubborn = wires.draws.random_bool(STUBBORN_SHARE);
        drop(wires);
        self.send_bytes(
            link,
            if is_stubborn { Kind::Stubborn } else { Kind::Fleeting },
            length,
            arrive,
        );
    }
}

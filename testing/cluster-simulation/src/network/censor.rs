//! A node that tampers with what the others propose to it.

use bytes::Bytes;
use coppice_proof::Address;
use coppice_protocol::NetworkId;
use memchr::memmem;

use super::Place;

/// The version of the peers' protocol, the topic, the version of consensus, and its kind of request.
const PROPOSAL: [u8; 4] = [1, 0, 1, 2];

pub(crate) struct Censor {
    pub(crate) place: Place,
    pub(crate) victims: Vec<Address>,
    /// It spoils each command that names a victim, and logs the rest. Otherwise it drops them all.
    pub(crate) alters: bool,
}

impl Censor {
    /// What the censor's own code gets to see of a `message`, if anything.
    pub(super) fn screen(&self, message: Bytes) -> Option<Bytes> {
        if !message[size_of::<NetworkId>()..].starts_with(&PROPOSAL) {
            return Some(message);
        }
        let mentions =
            self.victims.iter().flat_map(|it| memmem::find_iter(&message, it.as_bytes()));
        let mut altered = message.to_vec();
        mentions.for_each(|place| altered[place] = !message[place]);
        if altered == message {
            return Some(message);
        }
        tracing::debug!("a proposal is censored");
        self.alters.then(|| altered.into())
    }
}

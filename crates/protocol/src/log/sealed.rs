//! What coordinators sign outside their streams, so that it can be shown by itself.

use coppice_proof::Address;
use serde::{Deserialize, Serialize};

use crate::{Key, NetworkId, Purpose, Signature, codec};

/// Something that a coordinator says under its own name.
pub trait Testimony: Serialize {
    /// Keeps its signature from passing for any other kind.
    const PURPOSE: Purpose;

    /// Whose word it claims to be.
    fn coordinator(&self) -> Address;
}

/// Testimony with its signature. The only way to the contents is to check it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sealed<T> {
    testimony: T,
    signature: Signature,
}

impl<T: Testimony> Sealed<T> {
    /// Signs `testimony` for this `network` alone.
    pub fn new(key: &Key, network: NetworkId, testimony: T) -> Sealed<T> {
        let signature = key.sign(T::PURPOSE, network, &codec::encode(&testimony));
        Sealed { testimony, signature }
    }

    /// The testimony, if whoever it names signed it. Whether that is a coordinator at all is for
    /// the market to say.
    pub fn open(self, network: NetworkId) -> Option<T> {
        let payload = codec::encode(&self.testimony);
        let signer = self.signature.recover(T::PURPOSE, network, &payload).ok()?;
        (signer == self.testimony.coordinator()).then_some(self.testimony)
    }
}

//! Opens requests, and recovers each one's signer only once.
//!
//! A coordinator meets a delivery when it vets it, again in the log, and once more for every
//! resend. Recovering a signer costs some fifty times as much as remembering that it was done.

use std::num::NonZero;

use coppice_market::Signed;
use coppice_proof::Digest;
use lru::LruCache;
use parking_lot::Mutex;

use crate::{Action, ApiError, NetworkId, SignedRequest};

/// Seconds' worth at the highest load. A request that has been forgotten is simply checked again.
const REMEMBERED: NonZero<usize> = NonZero::new(1 << 15).expect("it is not zero");

/// Always gives the same answer as [`SignedRequest::open`].
#[derive(Debug)]
pub struct Opener {
    network: NetworkId,
    /// The digests of whole envelopes, signer and signature included, that proved to be genuine.
    genuine: Mutex<LruCache<Digest, ()>>,
}

impl Opener {
    /// Opens the requests of one network.
    pub fn new(network: NetworkId) -> Opener {
        Opener { network, genuine: Mutex::new(LruCache::sparse(REMEMBERED)) }
    }

    /// The network whose requests it opens.
    pub fn network(&self) -> NetworkId {
        self.network
    }

    /// See [`SignedRequest::open`].
    pub fn open(&self, sealed: &SignedRequest) -> Result<Signed<Action>, ApiError> {
        let envelope = sealed.encode();
        let fingerprint = Digest::of(&envelope);
        if !self.genuine.lock().contains(&fingerprint) {
            sealed.authenticate(self.network)?;
            self.genuine.lock().put(fingerprint, ());
        }
        sealed.read(envelope)
    }
}

#[cfg(test)]
mod tests {
    use coppice_market::{Claim, LeaseId};

    use super::*;
    use crate::Key;

    #[test]
    fn a_genuine_request_vouches_for_no_altered_copy() {
        let (oak, ash) = (Key::from_seed(b"oak"), Key::from_seed(b"ash"));
        let network = NetworkId(Digest::ZERO);
        let claim = |lease: &str| {
            let claim = Claim::from(lease.parse::<LeaseId>().unwrap());
            SignedRequest::new(&oak, network, oak.address(), claim)
        };
        let (genuine, other) = (claim("kestrel/0/0.0/0"), claim("kestrel/0/0.1/0"));
        let opener = Opener::new(network);
        assert!(opener.open(&genuine).is_ok() && opener.open(&other).is_ok());

        for altered in [
            SignedRequest { signer: ash.address(), ..genuine.clone() },
            SignedRequest { payload: other.payload.clone(), ..genuine.clone() },
            SignedRequest { signature: other.signature, ..genuine.clone() },
            SignedRequest { network: NetworkId(Digest::of(b"other")), ..genuine.clone() },
        ] {
            assert!(opener.open(&altered).is_err());
            assert!(opener.open(&altered).is_err(), "a refusal is not remembered as a success");
        }
    }
}

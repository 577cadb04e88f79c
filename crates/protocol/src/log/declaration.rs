//! The quorum certificate with which a registration enters the log.

use coppice_market::{Command, Declared, Instruction};
use coppice_proof::{Address, Declaration, Digest, Profile};
use serde::{Deserialize, Serialize};

use super::{MAX_SIGNERS, Request, Sealed, Testimony};
use crate::{Opener, Purpose, SignedRequest};

/// One coordinator's word on what its proof system declares for a profile.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeclarationVote {
    coordinator: Address,
    subject: Digest,
}

impl DeclarationVote {
    /// The vote of `coordinator` that this is the `declaration` for `profile`.
    pub fn new(coordinator: Address, profile: &Profile, declaration: &Declaration) -> Self {
        Self { coordinator, subject: subject(profile, declaration) }
    }

    /// Whether it is the vote that [`DeclarationVote::new`] makes of the same arguments.
    pub fn is(&self, coordinator: Address, profile: &Profile, declaration: &Declaration) -> bool {
        (self.coordinator, self.subject) == (coordinator, subject(profile, declaration))
    }
}

impl Testimony for DeclarationVote {
    const PURPOSE: Purpose = Purpose("Coppice declaration v1\n");

    fn coordinator(&self) -> Address {
        self.coordinator
    }
}

fn subject(profile: &Profile, declaration: &Declaration) -> Digest {
    Digest::of_value("declaration", &(profile, declaration))
}

/// An order to register a rollup, with the votes on its declaration.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CertifiedRegistration {
    /// The order.
    pub request: SignedRequest,
    /// What the voters' proof systems declare for its profile.
    pub declaration: Declaration,
    /// One that is badly signed, or is for something else, does not spoil the others.
    pub votes: Vec<Sealed<DeclarationVote>>,
}

impl CertifiedRegistration {
    pub(super) fn recover(self, opener: &Opener) -> Option<Command> {
        let Self { request, declaration, votes } = self;
        let Request::Order(signed) = Request::open(&request, opener).ok()? else { return None };
        let Instruction::Register(registration) = &signed.request.instruction else { return None };
        let subject = subject(&registration.profile, &declaration);
        let votes = votes.into_iter().take(MAX_SIGNERS).filter_map(|it| it.open(opener.network()));
        let voters = votes.filter(|it| it.subject == subject).map(|it| it.coordinator).collect();
        Some(Command::Register(Declared { signed, declaration, voters }))
    }
}

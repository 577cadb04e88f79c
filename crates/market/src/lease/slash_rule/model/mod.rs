//! A model of arrivals, frontiers and gaps, explored whole by stateright.
//!
//! One lease has one valid request. The model tries every order of its arrivals, of arrivals and
//! readings reaching the log, and of a bounded number of faults. The log is judged by the real
//! [`SlashRule`], [`Frontiers`] and [`Arrivals`]. Each weaker design must be seen to fail.
//!
//! - A *censor* needs no step of its own: an arrival may stay out of the log for any time, while readings get in.
//! - The *liar* gives no arrival, and says that it has passed every moment.
//! - While some member has lost the request and has not recovered, only a minority has failed.
//!   At other times any number may be down.
//!
//! `WHOLE_MODEL=1` allows each network one more stop, which takes minutes and some gigabytes.

mod world;

use stateright::{Checker, HasDiscoveries, Model, Path, Property};

use self::world::{Step, World};

const SAFE: &str = "a request that a majority received is never slashed";
const STRICT: &str = "a staller is slashed once the members that are up have spoken";
const SLASHES: &str = "a request that only a minority received is slashed";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Design {
    Real,
    FrontierPassesUnloggedArrivals,
    /// A process that restarts forgets its requests, and reports no gap.
    NoJournal,
    NoGapAfterReboot,
    /// A lost disk is reported as a mere reboot.
    NoCertainLoss,
    /// A gap is covered after a fixed time, whatever the frontiers say.
    GapsTimeOut,
    NoFormerQuorums,
    NoHandOver,
    HandOverWithUncoveredGap,
    /// A revocation ends the time for a request, even if the key is authorized again.
    RevocationIsFinal,
}

#[derive(Clone, Copy, Debug)]
struct Network {
    design: Design,
    members: &'static [u8],
    /// Whom the members may change to.
    next_members: Option<&'static [u8]>,
    /// The nodes that the request may reach, that may fail, and whose readings may lag.
    holders: &'static [u8],
    liar: Option<u8>,
    /// How often a node may stop, and how often the signer's key may be revoked or authorized again.
    stops: u8,
    key_changes: u8,
}

impl Model for Network {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World::new(self)]
    }

    fn actions(&self, _: &World, steps: &mut Vec<Step>) {
        steps.extend(Step::all(self));
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        world.after(step, self)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFE, |it, world: &World| {
                !(world.is_protected() && world.is_slashed(it))
            }),
            Property::always(STRICT, |it, world: &World| {
                it.design != Design::Real || !world.is_plain_stall(it) || world.is_slashed(it)
            }),
            Property::sometimes(SLASHES, |it, world: &World| {
                world.has_arrival() && world.is_slashed(it)
            }),
        ]
    }
}

/// The steps to an unjust slash, if there are any.
fn explore(network: Network) -> Option<Vec<Step>> {
    let stops = network.stops + u8::from(std::env::var_os("WHOLE_MODEL").is_some());
    let network = Network { stops, ..network };
    let checker = network.checker().finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
    println!("{network:?}: {} states", checker.unique_state_count());
    let failure = checker.discovery(SAFE).map(Path::into_actions);
    if failure.is_none() {
        assert_eq!(checker.discovery(STRICT).map(Path::into_actions), None, "{STRICT}");
        checker.assert_any_discovery(SLASHES);
    }
    failure
}

const THREE: Network = Network {
    design: Design::Real,
    members: &[0, 1, 2],
    next_members: None,
    holders: &[0, 1],
    liar: None,
    stops: 1,
    key_changes: 0,
};
const REVOKING: Network = Network { key_changes: 3, ..THREE };
const FIVE: Network = Network { members: &[0, 1, 2, 3, 4], holders: &[0, 1, 2], ..THREE };
const REPLACING: Network = Network { next_members: Some(&[1, 2, 3]), ..THREE };
const GROWING: Network = Network { members: &[0], next_members: Some(&[0, 1, 2]), ..THREE };

#[test]
fn the_rule_holds_through_restarts_reboots_and_lost_disks() {
    assert_eq!(explore(Network { stops: 2, ..THREE }), None);
}

#[test]
fn the_rule_holds_among_five_with_a_liar() {
    assert_eq!(explore(Network { liar: Some(4), ..FIVE }), None);
}

#[test]
fn the_rule_holds_while_the_signer_s_key_comes_and_goes() {
    assert_eq!(explore(REVOKING), None);
}

#[test]
fn the_rule_holds_through_a_change_of_members() {
    assert_eq!([REPLACING, GROWING].map(explore), [None, None]);
}

#[test]
fn the_rule_holds_while_a_liar_endorses_a_change_of_members() {
    assert_eq!(explore(Network { liar: Some(2), ..REPLACING }), None);
}

#[test]
fn every_weaker_rule_slashes_a_punctual_proof() {
    for (design, network) in [
        (Design::FrontierPassesUnloggedArrivals, THREE),
        (Design::NoJournal, THREE),
        (Design::NoGapAfterReboot, THREE),
        (Design::NoCertainLoss, THREE),
        (Design::GapsTimeOut, THREE),
        (Design::NoFormerQuorums, REPLACING),
        (Design::NoHandOver, REPLACING),
        (Design::HandOverWithUncoveredGap, REPLACING),
        (Design::RevocationIsFinal, REVOKING),
    ] {
        assert!(explore(Network { design, ..network }).is_some(), "{design:?} is safe");
    }
}

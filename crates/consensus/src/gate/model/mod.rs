//! A model of Raft with the boot gate, explored by stateright.
//!
//! It begins with a settled cluster and tries every order of a bounded number of writes,
//! elections, membership changes, crashes, power cuts, lost disks and moves. Surveys are judged by the
//! real [`conclude`](super::survey::conclude). Each weaker gate must be seen to fail.
//!
//! A call and its answer are one step, so messages that outlive their sender are left to the
//! simulated clusters in `tests/`. Each search stops early unless `WHOLE_MODEL=1` is set; to
//! finish them all takes minutes and some gigabytes.

mod moves;
mod newcomers;
mod partial;
mod raft;
mod recovery;
mod restarts;

use stateright::{Checker, HasDiscoveries, Model, Path, Property};

use self::moves::MoveStep;
use self::raft::{Nodes, RaftStep, World};
use self::recovery::RecoveryStep;

const QUICK_STATES: usize = 500_000;
const SAFE: &str = "nothing committed is lost or contradicted";
const RECOVERS: &str = "after the last fault, all pass the gate and commit";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Design {
    Real,
    NoGate,
    NoVoteFloor,
    OneRound,
    /// A survey waits for no learner, whether or not it is next to vote.
    NoMarkOnNewcomer,
    /// These three are weaker watermarks. The last is a machine that is restored with its memory,
    /// while no peer that has seen it since is in reach.
    WatermarkWithoutVote,
    WatermarkWhileRecovering,
    WatermarkRestoredWithDisk,
    /// The real gate, on machines that are restored with their memory while those peers are in reach.
    RestoredInSight,
    /// These two are weaker against a key that goes back to its first machine.
    NoIncarnations,
    AttesterWithoutMerge,
    /// These two are weaker partial surveys.
    NoFence,
    NoCheckOfSeenVote,
    /// The real gate, with more old disks than it was told to allow for.
    TooManyOldDisks,
}

/// How many more times each thing may happen.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Budget {
    writes: u8,
    campaigns: u8,
    crashes: u8,
    lost_disks: u8,
    power_cuts: u8,
    second_surveys: u8,
    /// Of a process, on a machine that stays up. It may come back on another disk, out of `lost_disks`.
    restarts: u8,
    /// Of a key, to an empty machine. It may go back at any time.
    moves: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Shape {
    Fixed(usize),
    /// Three voters, of which node 0 is replaced by node 3.
    Replacing,
    /// Three voters, which node 3 joins.
    Adding,
    /// Fixed, with partial surveys. The `absent` nodes answer none of those, but may be running.
    Partial {
        size: usize,
        absent: Nodes,
        old_disks: u8,
    },
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Raft(RaftStep),
    Recovery(RecoveryStep),
    Move(MoveStep),
}

#[derive(Clone, Copy, Debug)]
struct Cluster {
    design: Design,
    shape: Shape,
    budget: Budget,
}

impl Cluster {
    /// Takes these steps, from a start at which node 2 leads. Each must be one that a search tries.
    fn replay(&self, steps: Vec<Step>) -> World {
        let start = World::settled(self.shape, 2, self.budget);
        steps.into_iter().fold(start, |world, step| {
            let next = self.next_steps(&world).into_iter().find(|(tried, _)| *tried == step);
            next.unwrap_or_else(|| panic!("{step:?} is not possible")).1
        })
    }
}

impl Model for Cluster {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        // Probes go in order of id, so it matters whether the leader is asked early or late.
        [0, 2].map(|leader| World::settled(self.shape, leader, self.budget)).into()
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        steps.extend(world.raft_steps().map(Step::Raft));
        steps.extend(world.recovery_steps().map(Step::Recovery));
        steps.extend(world.move_steps().map(Step::Move));
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut next = world.clone();
        match step {
            Step::Raft(step) => next.take_raft_step(step, self.design)?,
            Step::Recovery(step) => next.take_recovery_step(step, self.design)?,
            Step::Move(step) => next.take_move_step(step, self.design)?,
        }
        if self.design == Design::RestoredInSight {
            next.note_observations(step);
        }
        next.hold_back(world);
        next.open_gates();
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFE, |_, world: &World| !world.violated),
            Property::sometimes(RECOVERS, |_, world: &World| world.has_recovered()),
        ]
    }
}

/// Returns the steps that lose an entry, if it finds any.
fn explore(design: Design, shape: Shape, budget: Budget) -> Option<Vec<Step>> {
    let most_states =
        if std::env::var_os("WHOLE_MODEL").is_some() { usize::MAX } else { QUICK_STATES };
    let threads = std::thread::available_parallelism().map_or(2, |cores| cores.get().min(8));
    let checker = Cluster { design, shape, budget }.checker().threads(threads);
    let checker = checker.target_state_count(most_states).finish_when(HasDiscoveries::AnyFailures);
    let checker = checker.spawn_dfs().join();
    println!("{design:?}, {shape:?}, {budget:?}: {} states", checker.unique_state_count());
    let failure = checker.discovery(SAFE).map(Path::into_actions);
    if failure.is_none() && checker.state_count() < most_states {
        checker.assert_any_discovery(RECOVERS);
    }
    failure
}

const THREE: Shape = Shape::Fixed(3);
const LOST_DISK: Budget = Budget {
    writes: 1,
    campaigns: 1,
    crashes: 0,
    lost_disks: 1,
    power_cuts: 0,
    second_surveys: 0,
    restarts: 0,
    moves: 0,
};
const REPLACING: Budget = Budget { writes: 0, campaigns: 2, ..LOST_DISK };
const TWO_LOST_DISKS_AND_A_CRASH: Budget = Budget { crashes: 1, lost_disks: 2, ..LOST_DISK };

#[test]
fn without_the_gate_a_lost_disk_loses_a_committed_entry() {
    assert!(explore(Design::NoGate, THREE, LOST_DISK).is_some());
}

#[test]
fn without_the_vote_floor_a_forgotten_vote_lets_a_deposed_leader_commit() {
    assert!(explore(Design::NoVoteFloor, THREE, LOST_DISK).is_some());
}

/// The search took 3.6 million states to find these steps, so they are replayed instead.
#[test]
fn one_round_of_probes_misses_an_entry_that_moves() {
    use Step::{Raft, Recovery};
    let replicate = |leader, to| Raft(RaftStep::Replicate { leader, to });
    let roll_back = |id| Recovery(RecoveryStep::LoseDisk { id, keep: 1 });
    let probe = |by| Recovery(RecoveryStep::Probe { by, answered: true });
    let steps = [
        // Node 0 acknowledges an entry, forgets it, and asks node 1, which does not have it yet.
        vec![Raft(RaftStep::Write(2)), replicate(2, 0), roll_back(0), probe(0)],
        // Node 1's copy commits it. The leader crashes before its own sync, and is asked next.
        vec![replicate(2, 1), Recovery(RecoveryStep::Crash(2)), probe(0)],
        // Node 0 is through the gate, so another disk may go. It holds the only copy.
        vec![roll_back(1), probe(1), probe(1), Raft(RaftStep::Campaign(1))],
        vec![Raft(RaftStep::Vote { by: 0, candidate: 1 }), replicate(1, 0), replicate(1, 1)],
    ];
    let cluster =
        Cluster { design: Design::OneRound, shape: THREE, budget: TWO_LOST_DISKS_AND_A_CRASH };
    assert!(cluster.replay(steps.concat()).violated);

    // A short search would not notice the real gate going back to one round, so it is shown the same
    // entry on the move. The leader that crashes between its answers must be asked afresh.
    let cluster = Cluster { design: Design::Real, ..cluster };
    let moving = vec![replicate(2, 1), probe(0), Recovery(RecoveryStep::Crash(2)), probe(0)];
    let world = cluster.replay([steps[0].clone(), moving].concat());
    assert_eq!(cluster.next_state(&world, probe(0)), None, "the survey must not end");
}

/// An earlier gate asked only the members of the memberships that were reported to it. The search
/// took 51 million states to find that the one that mattered may be reported by nobody.
#[test]
fn a_leaver_is_awaited_though_every_answer_has_dropped_it() {
    use Step::{Raft, Recovery};
    let change = |leader| vec![Raft(RaftStep::ChangeMembership(leader))];
    let send = |leader, to: &[usize]| {
        to.iter().map(|&to| Raft(RaftStep::Replicate { leader, to })).collect()
    };
    let vote = |by, candidate| {
        vec![Raft(RaftStep::Campaign(candidate)), Raft(RaftStep::Vote { by, candidate })]
    };
    let probe = |answered| Recovery(RecoveryStep::Probe { by: 1, answered });
    let steps = [
        // Two leaders in turn write the entry that drops node 0, and neither sends it to anybody.
        [change(2), send(2, &[1, 2, 3]), change(2), send(2, &[2, 3]), change(2)].concat(),
        [vote(1, 3), send(3, &[0, 1, 3]), change(3)].concat(),
        // Node 0 campaigns. Node 1 votes for it, forgets, and then does not hear from it.
        [vote(1, 0), vec![Recovery(RecoveryStep::LoseDisk { id: 1, keep: 0 })]].concat(),
        [false, true, true, false, true].map(probe).into(),
    ];
    let cluster = Cluster { design: Design::Real, shape: Shape::Replacing, budget: REPLACING };
    let world = cluster.replay(steps.concat());
    assert_eq!(cluster.next_state(&world, probe(true)), None, "the survey must not end");
}

#[test]
fn the_gate_survives_forgotten_votes_in_rival_campaigns() {
    assert_eq!(explore(Design::Real, THREE, Budget { campaigns: 2, ..LOST_DISK }), None);
}

#[test]
fn the_gate_survives_two_lost_disks_and_a_crash() {
    assert_eq!(explore(Design::Real, THREE, TWO_LOST_DISKS_AND_A_CRASH), None);
}

#[test]
fn the_gate_survives_a_power_cut_to_all_and_a_lost_disk() {
    let budget = Budget { power_cuts: 1, second_surveys: 1, ..LOST_DISK };
    assert_eq!(explore(Design::Real, THREE, budget), None);
}

#[test]
fn the_gate_survives_a_lost_disk_while_a_node_is_replaced() {
    assert_eq!(explore(Design::Real, Shape::Replacing, REPLACING), None);
}

#[test]
fn the_gate_survives_a_lost_disk_among_five() {
    assert_eq!(explore(Design::Real, Shape::Fixed(5), LOST_DISK), None);
}

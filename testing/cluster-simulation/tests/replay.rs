//! A seed is a complete account of its run.

use coppice_cluster_simulation::simulate;

/// The runs share a process, so task ids, addresses and hash keys all differ between them.
#[test]
fn a_seed_replays_exactly_and_another_does_not() {
    // The last seed's digest also depends on the ids that the provers draw for their orders.
    let [first, again, other, wider, wider_again] = std::thread::scope(|threads| {
        [0, 0, 1, 80_000_000, 80_000_000]
            .map(|seed| threads.spawn(move || simulate(seed, false)))
            .map(|run| run.join().unwrap())
    });
    assert_eq!(first.violations, []);
    assert_eq!(first, again);
    assert_eq!(wider, wider_again);
    assert_ne!(first.digest, other.digest);
}

//! Seeds that show a bug which is not fixed yet.
//!
//! Any change to a node can deal the seeds anew. If one of these then passes, and the bug is not
//! fixed, look for another seed that shows it.

use coppice_cluster_simulation::simulate;

// Known issue: a node that is cut off while it catches up takes a key as its leader that is removed meanwhile.
#[test]
#[should_panic(expected = "follows a removed key")]
fn a_node_that_has_yet_to_catch_up_follows_no_removed_key() {
    assert_eq!(simulate(9_001_608, false).violations, []);
}

//! Seeds that show a bug which is not fixed yet.
//!
//! Any change to a node can deal the seeds anew. If one of these then passes, and the bug is not
//! fixed, look for another seed that shows it.

use coppice_cluster_simulation::simulate;

// Known issue: a sole member and its newcomer both reboot while the change is joint, and elect nobody.
#[test]
#[should_panic(expected = "is out of service")]
fn a_network_that_grows_from_one_member_to_two_serves_after_both_have_rebooted() {
    assert_eq!(simulate(9_003_325, false).violations, []);
}

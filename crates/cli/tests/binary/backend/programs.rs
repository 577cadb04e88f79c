//! A rollup brings its own guest program, which the network keeps for good and provers fetch.

use coppice_lab::conformance::Example;
use coppice_proof::Blob;

use crate::network::{Network, backend_flag};
use crate::user::{BAD_INPUT, REFUSED, User, eventually};

/// The command that registers a rollup whose settings name the operator's file `guest`.
fn register(operator: &User) -> String {
    let guest = "a guest program ".repeat(200_000);
    let settings = Example::settings(Blob::of(guest.as_bytes()));
    operator.write("guest", guest);
    operator.run("seq 10 > batch.txt");
    format!("coppice rollup register real --system example --depth 1 --settings {settings:?}")
}

fn prove_with_a_new_prover(network: &Network, operator: &User) {
    let (owner, backend) = (network.newcomer(), backend_flag("flaw"));
    let _prover = owner.start(&format!("coppice prover run --stake 5000000{backend}"));
    let proved = operator.json(&format!("coppice batch submit --wait batch.txt{backend}"));
    assert_eq!(proved["checked"], true);
}

#[test]
fn a_rollup_takes_no_batch_until_the_program_that_it_named_has_come() {
    let network = Network::with_backend(1, &[]);
    let operator = network.newcomer();
    let register = register(&operator);
    operator.fails(&register, BAD_INPUT, "program_missing");
    operator.fails(&format!("{register} --program batch.txt"), REFUSED, "unknown_program");
    operator.fails("coppice batch submit batch.txt", REFUSED, "program_missing");

    operator.run(&format!("{register} --program guest"));
    assert_eq!(operator.run("coppice ledger list default").matches("program fee").count(), 1);
    prove_with_a_new_prover(&network, &operator);
    assert_eq!(operator.json("coppice audit")["slashes"], 0);
}

#[test]
fn a_program_outlives_the_disks_of_all_who_voted_for_it() {
    let mut network = Network::with_backend(3, &[]);
    let operator = network.newcomer();
    let wait_until_whole = || {
        eventually("every node is whole", || {
            let status = operator.attempt("coppice status --json").stdout;
            let status = String::from_utf8_lossy(&status).replace([' ', '\n'], "");
            ["\"ready\":true", "\"repairing\":null"].map(|it| status.matches(it).count()) == [3, 3]
        });
    };
    wait_until_whole();
    network.nodes.pop();
    operator.run(&format!("{} --program guest", register(&operator)));
    network.nodes.push(network.start_node(2));

    for voter in [0, 1] {
        wait_until_whole();
        network.nodes.remove(0);
        network.founder.run(&format!("rm -r data-{voter}"));
        network.nodes.push(network.start_node(voter));
    }
    wait_until_whole();
    network.nodes.remove(0);
    prove_with_a_new_prover(&network, &operator);
}

//! A daemon that restarts gets back the name whose leases it can prove.

use nix::sys::signal::Signal;

use crate::farm::{owner, start};
use crate::network::{Network, backend_flag};
use crate::prover::{HOPELESS, ONE_LONG_JOB};
use crate::user::{Terminal, User, eventually};

/// A backend with the flaw `never-finishes` holds this job until its lease ends.
const ONE_BACKEND_JOB: &str = "coppice rollup register real --system example --depth 0 \
    && echo poison > batch.txt && coppice batch submit batch.txt";
/// In milliseconds, so that no lease ends within a test.
const LONG_LEASES: (&str, u64) = ("lease_allowance", 600_000);

fn with_two_systems() -> (Network, User) {
    let network = Network::with_backend(1, &[HOPELESS, LONG_LEASES]);
    let owner = owner(&network);
    owner.write("flaw", "never-finishes");
    (network, owner)
}

fn both_systems() -> String {
    format!("--stand-in{}", backend_flag("flaw"))
}

fn until_held(owner: &User, leases: usize) {
    eventually("the leases are held", || {
        let held = &owner.json("coppice prover status")["prover"]["assignments"];
        (0..leases).all(|lease| held[lease]["expires_at"].is_u64())
    });
}

/// Waits for the note that a daemon has taken this `name`, and gives its path.
fn note_of(owner: &User, name: &str) -> String {
    let path = format!(".coppice/names/{}-{name}", owner.run("coppice wallet address"));
    eventually("the name is noted", || owner.path(&path).metadata().is_ok_and(|it| it.len() > 0));
    path
}

#[track_caller]
fn resume(owner: &User, flags: &str, name: &str) -> Terminal {
    let (daemon, taken) = start(owner, flags);
    assert_eq!(taken, name);
    eventually("it resumes", || daemon.log().contains("took up a lease"));
    daemon
}

/// The second could prove the first one's lease. But then nobody could prove its own.
#[test]
fn daemons_whose_proof_systems_overlap_keep_their_names_in_either_order() {
    let (network, owner) = with_two_systems();
    let (mut first, first_name) = start(&owner, "");
    network.newcomer().run(ONE_LONG_JOB);
    until_held(&owner, 1);
    let (mut second, second_name) = start(&owner, &both_systems());
    network.newcomer().run(ONE_BACKEND_JOB);
    until_held(&owner, 2);
    for (daemon, name) in [(&mut first, &first_name), (&mut second, &second_name)] {
        note_of(&owner, name);
        daemon.stop(Signal::SIGKILL);
    }

    let _second = resume(&owner, &both_systems(), &second_name);
    resume(&owner, "", &first_name);
}

/// The neighbour's note lists just the systems that it now runs, but that name is in use.
#[test]
fn a_daemon_that_has_dropped_a_backend_saves_its_other_lease() {
    let (network, owner) = with_two_systems();
    let (mut crashed, name) = start(&owner, &format!("--slots 2 {}", both_systems()));
    network.newcomer().run(ONE_BACKEND_JOB);
    network.newcomer().run(ONE_LONG_JOB);
    until_held(&owner, 2);
    let (_neighbour, other_name) = start(&owner, "--refuse demo");
    note_of(&owner, &other_name);

    crashed.stop(Signal::SIGKILL);
    resume(&owner, "", &name);
}

/// As on a frozen file system, the note can be read, and a write to it never ends.
#[test]
fn a_daemon_takes_up_its_lease_though_the_note_of_its_name_hangs() {
    let network = Network::with_rules(1, &[HOPELESS]);
    let owner = owner(&network);
    let (mut crashed, name) = start(&owner, "");
    network.newcomer().run(ONE_LONG_JOB);
    until_held(&owner, 1);
    let note = note_of(&owner, &name);

    crashed.stop(Signal::SIGKILL);
    owner.run(&format!("rm {note} && mkfifo {note}"));
    let _answers_reads = owner.start(&format!("sh -c 'while : > {note}; do sleep 0.1; done'"));
    resume(&owner, "", &name);
}

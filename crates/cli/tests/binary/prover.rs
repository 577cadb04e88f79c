//! A prover's owner.

use nix::sys::signal::Signal;

use crate::network::{Network, flags};
use crate::user::{BAD_INPUT, FAILED, REFUSED, Terminal, User, eventually, send};

#[test]
fn a_prover_stakes_earns_with_a_hot_key_and_takes_its_money_home() {
    let network = Network::start(1);
    let (owner, operator) = (network.newcomer(), network.newcomer());
    owner.fails("coppice prover run", REFUSED, "insufficient_stake");
    owner.fails("coppice stake deposit 99000000", REFUSED, "insufficient_funds");
    owner.run("coppice stake deposit && coppice wallet new hot");

    let hot = "--account hot --owner default";
    owner.fails(&format!("coppice prover run {hot}"), REFUSED, "not_authorized");
    owner.run("coppice wallet authorize hot");
    let rewards = owner.start("coppice ledger follow default --from 0");
    let mut prover = owner.start(&format!("coppice prover run {hot}"));
    operator.run("coppice rollup register demo --depth 1; seq 10 > batch.txt");
    operator.run("coppice batch submit --wait batch.txt");

    rewards.read_until("reward for demo/0/1.0");
    assert_eq!(prover.stop(Signal::SIGTERM), Some(0));
    assert!(prover.log().contains("won"), "{}", prover.log());
    let status = owner.json("coppice prover status");
    assert_eq!(status["prover"]["standing"], "stopped");
    assert_eq!(status["prover"]["tally"]["won"], 3);
    let earned = status["prover"]["tally"]["rewards"].as_u64().unwrap();
    assert_eq!(owner.run("coppice ledger list default").matches("reward for").count(), 3);

    owner.fails("coppice stake withdraw", REFUSED, "not_unbonded");
    owner.fails(&format!("coppice stake unbond {hot}"), REFUSED, "owner_only");
    owner.run("coppice stake unbond");
    owner.fails(&format!("coppice stake withdraw {hot}"), REFUSED, "owner_only");
    owner.run("coppice stake withdraw --wait");
    let account = owner.json("coppice stake show");
    assert_eq!(
        (&account["balance"], &account["stake"]),
        (&(10_000_000 + earned).into(), &0.into())
    );
}

#[test]
fn a_part_of_the_stake_that_leaves_is_neither_locked_nor_staked_again() {
    let network = Network::with_rules(1, &[("unbonding_delay", 1_000)]);
    let owner = network.newcomer();
    let daemon = owner.start("coppice prover run --stake 5000000 --machine gpu-7");
    eventually("it is announced", || daemon.log().contains("announced"));
    owner.run("coppice stake unbond 2000000");
    eventually("it has seen that", || daemon.log().contains("is not staked again"));
    owner.run("coppice stake withdraw 1000000 --wait");
    owner.fails("coppice stake unbond 1", BAD_INPUT, "withdraw_first");
    owner.run("coppice stake withdraw");

    // A drain has it look at its stake once more.
    owner.run("coppice prover drain gpu-7");
    eventually("it is drained", || daemon.log().contains("it was drained"));
    let account = owner.json("coppice stake show");
    assert_eq!([&account["stake"], &account["balance"]], [3_000_000, 7_000_000]);
}

#[test]
fn a_node_and_a_daemon_go_on_though_their_logs_cannot_be_written() {
    let mut network = Network::start(1);
    network.nodes.clear();
    let _node = network.founder.start(&format!("coppice node {} 2> /dev/full", flags(0)));
    network.founder.run("coppice status --wait");
    let owner = network.newcomer();
    let _prover = owner.start("coppice prover run --stake 1000000 > /dev/full 2>&1");
    owner.run("coppice rollup register demo --depth 1; seq 10 > batch.txt");
    owner.run("coppice batch submit --wait batch.txt");
}

#[test]
fn a_daemon_that_starts_during_an_outage_waits_for_its_end() {
    let mut network = Network::start(1);
    let owner = network.newcomer();
    network.nodes.clear();
    let prover = owner.start("coppice prover run --stake 1000000 --timeout 1s");
    eventually("its patience has run out", || prover.log().contains("still trying"));
    let _node = network.start_node(0);
    prover.read_until("Proving for");
}

/// The first process of a container gets no signal for which it does not listen.
#[test]
fn a_daemon_that_waits_at_its_start_heeds_a_signal() {
    let mut network = Network::start(1);
    let owner = network.newcomer();
    let other = format!("coppice prover run --network {}", "07".repeat(32));
    assert!(owner.start(&other).end().is_some_and(|status| status != 0));
    network.nodes.clear();
    let mut prover = owner.start("coppice prover run --timeout 1s");
    eventually("its patience has run out", || prover.log().contains("still trying"));
    assert_eq!(prover.stop(Signal::SIGTERM), Some(FAILED), "its last home may have been lost");
    assert!(prover.log().contains("whether an earlier run has left leases"));
}

#[test]
fn a_restarted_daemon_finds_its_network_without_its_url_or_says_that_leases_may_be_left() {
    let mut network = Network::start(3);
    let owner = network.newcomer();
    let run = format!("coppice prover run --stake 1000000 --rpc-url {}", network.urls[2]);
    let first = owner.start(&run);
    first.read_until("Proving for");
    let notes = "ls ${COPPICE_HOME:-~/.coppice}/last-networks | grep -x '[0-9a-fx]*' || true";
    eventually("its network is noted", || !owner.run(notes).is_empty());
    drop((first, network.nodes.pop()));
    owner.start(&run).read_until("Proving for");

    network.nodes.clear();
    let mut prover = owner.start(&format!("{run} --timeout 1s"));
    eventually("its patience has run out", || prover.log().contains("still trying"));
    assert_eq!(prover.stop(Signal::SIGTERM), Some(FAILED));
}

/// The home is as an earlier release leaves it, with notes of the members and none of the daemon's own.
#[test]
fn a_daemon_whose_url_is_down_finds_its_lease_by_the_notes_of_any_client() {
    let mut network = Network::with_rules(3, &[HOPELESS]);
    let owner = network.newcomer();
    let run = format!("coppice prover run --stake 1000000 --rpc-url {}", network.urls[2]);
    let first = owner.start(&run);
    owner.run(ONE_LONG_JOB);
    let lease = || owner.json("coppice prover status")["prover"]["assignments"][0].clone();
    eventually("the prover holds a lease", || lease()["expires_at"].is_u64());
    drop((first, network.nodes.pop()));
    owner.run("rm -rf .coppice/last-networks");
    let second = owner.start(&run);
    eventually("it has its lease", || second.log().contains("took up a lease"));
}

#[test]
fn a_daemon_stakes_only_on_the_network_that_its_url_names() {
    let (mut first, second) = (Network::start(3), Network::start(1));
    let (owner, url) = (first.newcomer(), first.urls[2].clone());
    let on_second = format!("--rpc-url {}", second.urls[0]);
    owner.run(&format!("coppice wallet faucet {on_second}"));
    owner.run("coppice wallet new other && coppice wallet faucet --account other");
    let run = |flags| owner.start(&format!("coppice prover run --rpc-url {url} {flags}"));
    let mut daemon = run("--stake 1000000");
    eventually("it is announced", || daemon.log().contains("announced"));
    assert_eq!(daemon.stop(Signal::SIGTERM), Some(0));
    first.nodes.pop();

    let stranger = run("--stake 1000000 --account other --timeout 3s");
    let daemon = run("--stake 2000000");
    eventually("it works where it did", || daemon.log().contains("announced"));
    assert_eq!(owner.json("coppice stake show")["stake"], 1_000_000);
    eventually("the other account waits", || stranger.log().contains("still trying"));
    assert_eq!(owner.json("coppice stake show --account other")["stake"], 0);
    drop(stranger);

    let place = |url: &str| url.trim_start_matches("https://").to_owned();
    let _forwarder = forward(place(&url), place(&second.urls[0]));
    let stake = |flags: &str| owner.json(&format!("coppice stake show {flags}"))["stake"].take();
    eventually("it has followed its URL", || stake(&on_second) == 2_000_000);
    assert_eq!(stake(&format!("--rpc-url {}", first.urls[0])), 1_000_000);
}

#[test]
fn a_daemon_whose_url_is_down_restores_its_stake_and_later_raises_it_under_a_lease() {
    let mut network = Network::with_rules(3, &[HOPELESS]);
    let (owner, url) = (network.newcomer(), network.urls[2].clone());
    let run = |flags| owner.start(&format!("coppice prover run --rpc-url {url} {flags}"));
    let mut daemon = run("--stake 1000000");
    eventually("it is announced", || daemon.log().contains("announced"));
    assert_eq!(daemon.stop(Signal::SIGTERM), Some(0));
    owner.run("coppice stake unbond 900000");
    let node = network.nodes.pop().unwrap();
    send(node.id(), Signal::SIGSTOP);

    let daemon = run("--stake 2000000");
    let stake = || owner.json("coppice stake show")["stake"].take();
    eventually("it has its earlier stake", || stake() == 1_000_000);
    owner.run(ONE_LONG_JOB);
    let lease = || owner.json("coppice prover status")["prover"]["assignments"][0].clone();
    eventually("the prover holds a lease", || lease()["expires_at"].is_u64());
    send(node.id(), Signal::SIGCONT);
    eventually("it has its new stake", || stake() == 2_000_000);
    assert_eq!(daemon.log().matches("announced").count(), 1, "it has never left");
}

#[test]
fn a_daemon_whose_url_is_down_exits_for_a_mistake_in_its_settings() {
    let mut network = Network::start(3);
    let (owner, url) = (network.newcomer(), network.urls[2].clone());
    let run = |flags| owner.start(&format!("coppice prover run --rpc-url {url} {flags}"));
    let mut daemon = run("--stake 1000000");
    eventually("it is announced", || daemon.log().contains("announced"));
    assert_eq!(daemon.stop(Signal::SIGTERM), Some(0));
    let status = run("--backend absent=/bin/false").end();
    assert!(status > Some(0));
    network.nodes.pop();
    assert_eq!(run("--backend absent=/bin/false").end(), status);
}

/// Passes connections on, for as long as the result is kept.
fn forward(from: String, to: String) -> tokio::runtime::Runtime {
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_io().build().unwrap();
    let listener = runtime.block_on(tokio::net::TcpListener::bind(from)).unwrap();
    runtime.spawn(async move {
        while let Ok((mut near, _)) = listener.accept().await {
            let mut far = tokio::net::TcpStream::connect(&to).await.unwrap();
            tokio::spawn(async move { tokio::io::copy_bidirectional(&mut near, &mut far).await });
        }
    });
    runtime
}

/// Makes a second of declared work into minutes of real hashing, so that no job gets finished.
pub(crate) const HOPELESS: (&str, u64) = ("hashes_per_second", 10_000_000_000);

pub(crate) const ONE_LONG_JOB: &str = "coppice rollup register demo --depth 0 --leaf-work 100s \
    && seq 10 > batch.txt && coppice batch submit batch.txt";

#[test]
fn a_lease_holds_its_bond_and_its_prover_until_a_second_signal() {
    let network = Network::with_rules(1, &[HOPELESS, ("unbonding_delay", 3_600_000)]);
    let owner = network.newcomer();
    let mut prover = owner.start("coppice prover run --stake 1000000");
    network.newcomer().run(ONE_LONG_JOB);

    let status = || owner.json("coppice prover status")["prover"].clone();
    eventually("the prover holds a lease", || status()["assignments"][0]["expires_at"].is_u64());
    owner.fails("coppice stake unbond 1000000", REFUSED, "stake_bonded");
    owner.run("coppice stake unbond 1");
    let withdrawal = owner.start("coppice stake withdraw --wait");
    eventually("the reason is given before the wait", || {
        withdrawal.log().contains("any bond is held")
    });

    send(prover.id(), Signal::SIGTERM);
    eventually("the prover takes no more jobs", || status()["slots"] == 0);
    eventually("it heeds another signal", || prover.log().contains("signal again"));
    assert_eq!(prover.stop(Signal::SIGTERM), Some(FAILED));
}

/// A lease lasts long enough to be seen on a loaded machine.
pub(crate) const SHORT_LEASES: [(&str, u64); 4] =
    [HOPELESS, ("speedup", 100), ("lease_allowance", 20_000), ("slash_delay", 500)];

/// A daemon that runs gives a job back before expiry, and is slashed only if another proves it. So it
/// runs only between looks, and however long a look takes, it is frozen when the leases are seen.
pub(crate) fn freeze_once_it_holds(leases: usize, prover: &Terminal, owner: &User) {
    eventually("the prover holds its leases", || {
        send(prover.id(), Signal::SIGCONT);
        std::thread::sleep(std::time::Duration::from_millis(300));
        send(prover.id(), Signal::SIGSTOP);
        let view = owner.json("coppice prover status")["prover"].take();
        let list = |name: &str| view[name].as_array().into_iter().flatten();
        let held = list("assignments").filter(|it| it["expires_at"].is_u64()).count();
        let slashed = view["tally"]["expired"].as_u64().unwrap_or(0) as usize;
        held + list("expired_bonds").count() + slashed == leases
    });
}

#[test]
fn a_prover_that_misses_its_expiry_can_read_why_it_was_slashed() {
    let network = Network::with_rules(1, &SHORT_LEASES);
    let (prover, owner) = network.prover();
    network.newcomer().run(ONE_LONG_JOB);
    freeze_once_it_holds(1, &prover, &owner);

    let entries = owner.start("coppice ledger follow default --from 0").read_until("slash for");
    let lease = entries.last().unwrap().rsplit(' ').next().unwrap();
    assert_eq!(owner.json(&format!("coppice ledger slash {lease}"))["evidence"]["kind"], "expiry");
    send(prover.id(), Signal::SIGCONT);
}

#[test]
fn a_prover_that_misses_its_expiries_loses_no_more_than_its_limit() {
    let network = Network::with_rules(1, &SHORT_LEASES);
    let owner = network.newcomer();
    // Each bond is 100,000.
    let prover = owner.start("coppice prover run --stake 5000000 --slots 4 --max-at-risk 250000");
    network.newcomer().run(&ONE_LONG_JOB.replace("--depth 0", "--depth 2"));
    freeze_once_it_holds(2, &prover, &owner);
    let slashed = || owner.json("coppice prover status")["prover"]["tally"]["slashed"].take();
    eventually("both leases are slashed", || slashed() == 200_000);
    send(prover.id(), Signal::SIGCONT);

    eventually("it passes for its losses", || prover.log().contains("200000 lost, would pass"));
    let status = owner.json("coppice prover status");
    assert_eq!(status["prover"]["tally"]["slashed"], 200_000);
    assert_eq!(status["latest_slashes"].as_array().unwrap().len(), 2);
}

#[test]
fn a_calibrated_prover_passes_on_what_it_could_not_finish() {
    let network = Network::start(1);
    let owner = network.stranger();
    owner.run("coppice prover init --slots 1");
    owner.fails("coppice prover init", BAD_INPUT, "exists");
    let measured = owner.read(".coppice/prover.toml");
    let (settings, _) = measured.rsplit_once("[paces]").unwrap();
    owner.write(".coppice/prover.toml", format!("{settings}[paces]\nstand-in = 50"));

    let prover = owner.start("coppice prover run");
    network.newcomer().run(ONE_LONG_JOB);
    eventually("it passes", || prover.log().contains("it would take this machine about 5000"));
    assert_eq!(owner.json("coppice prover status")["prover"]["tally"]["slashed"], 0);
}

#[test]
fn an_operator_caps_its_fee_and_a_prover_sets_a_floor_and_refuses_a_rollup() {
    let network = Network::with_rules(1, &[("lease_allowance", 3_600_000)]);
    let user = network.newcomer();
    user.run("coppice rollup register wanted --depth 0 && seq 10 > batch.txt");
    user.run("coppice rollup register refused --depth 0");
    let submit = "coppice batch submit batch.txt --rollup";
    let quote = user.json(&format!("{submit} refused --dry-run"));
    let exact = quote["fee"].as_u64().unwrap() + quote["handling_fee"].as_u64().unwrap();
    for flag in ["", "--dry-run"] {
        let line = format!("{submit} refused --max-fee {} {flag}", exact - 1);
        assert!(
            user.fails(&line, crate::user::REFUSED, "fee_too_high").contains(&exact.to_string())
        );
    }
    user.run(&format!("{submit} refused --max-fee {exact}"));

    let says = |text| {
        String::from_utf8_lossy(&user.attempt("coppice prover status").stdout).contains(text)
    };
    let run = "coppice prover run --machine oak --stake 5000000 --refuse refused --min-price";
    let dear = user.start(&format!("{run} 1001"));
    eventually("it is priced out", || says("below 1001"));
    drop(dear);
    let _fair = user.start(&format!("{run} 1000"));
    user.run(&format!("{submit} wanted --wait"));
    assert_eq!(user.json("coppice rollup show refused")["next_final"], 0);
}

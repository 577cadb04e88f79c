//! The commands that run for ever, when they start before their Ethereum node.

use nix::sys::signal::Signal;
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};

use super::network::Bridged;
use crate::user::{BAD_INPUT, eventually};

#[test]
fn a_relay_a_watcher_and_a_settler_wait_for_a_node_that_is_down_as_they_start() {
    let Some(network) = Bridged::start_without_a_relay(3) else { return };
    let (operator, late) = (network.depositor(100_000_000), network.site.dead_url());
    operator.run("coppice rollup register kestrel --depth 0 --leaf-work 10ms");
    let contract = operator.json("coppice rollup deploy kestrel")["contract"].take();
    let settle = format!("rollup settle kestrel --contract {contract} --follow");
    let start = |line| network.site.founder.start(&format!("coppice {line} --ethereum-url {late}"));
    let [relay, watcher, mut stopped] = ["bridge relay", "bridge watch", "bridge relay"].map(start);
    // The founder's wallet is not the settler's, which only the contract can show.
    let mut settler = start(&settle);
    for command in [&relay, &watcher, &stopped, &settler] {
        eventually("it says why it waits", || command.log().contains("will try again"));
    }
    assert_eq!(stopped.stop(Signal::SIGTERM), Some(0));

    let place = |url: &str| url.trim_start_matches("http://").to_owned();
    let (late, anvil) = (place(&late), place(&network.site.chain.url().to_string()));
    let listener = network.wait(TcpListener::bind(late)).unwrap();
    network.site.runtime.spawn(async move {
        while let Ok((mut near, _)) = listener.accept().await {
            let mut far = TcpStream::connect(&anvil).await.unwrap();
            tokio::spawn(async move { copy_bidirectional(&mut near, &mut far).await });
        }
    });
    relay.read_until("Relaying to the bridge");
    watcher.read_until("adds up");
    assert_eq!(settler.end(), Some(BAD_INPUT), "{}", settler.log());
}

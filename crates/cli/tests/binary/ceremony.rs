//! Five parties found a network, and only public things pass between them.

use coppice_lab::live::cluster::PortBlock;

use crate::user::{BAD_INPUT, User};

#[test]
fn five_founders_share_only_cards_and_notice_a_doctored_genesis_file() {
    let (founders, ports) = ([(); 5].map(|()| User::new()), PortBlock::reserve(10).unwrap());
    let mut line = "coppice genesis new --name five --faucet 1000".to_owned();
    for (founder, port) in founders.iter().zip((ports.first()..).step_by(2)) {
        let ports = format!("--port {port} --peer-port {}", port + 1);
        let card = founder.run(&format!("coppice coordinator init . --host 127.0.0.1 {ports}"));
        line += &format!(" --coordinator {card}");
    }

    let mut clerk = User::new();
    let announced = clerk.json(&line);
    let genesis = clerk.read("genesis.toml");
    let id = announced["network"].as_str().unwrap();
    let found = format!("coppice genesis found --config node.toml --network {id}");
    founders[0].write("genesis.toml", genesis.replace("faucet = 1000", "faucet = 1001"));
    founders[0].fails(&found, BAD_INPUT, "wrong_network");

    let _nodes = founders.each_ref().map(|founder| {
        founder.write("genesis.toml", &genesis);
        founder.run(&found);
        founder.start("coppice node --config node.toml")
    });
    clerk.export("COPPICE_RPC_URL", announced["rpc_urls"][0].as_str().unwrap());
    clerk.run("coppice wallet new && coppice wallet faucet");

    let settings =
        founders[0].run("COPPICE_RETENTION=2m coppice node --config node.toml --print-config");
    assert!(settings.contains(r#"retention = "2m""#), "{settings}");
}

//! What a founding with a bridge refuses.

use coppice_ethereum::LocalChain;
use serde_json::json;

use super::network::Site;
use crate::user::{BAD_INPUT, eventually};

#[test]
fn no_play_money_and_no_other_contract_gets_into_a_founding() {
    let Some(site) = Site::new() else { return };
    let (founder, new, found) = (&site.founder, site.genesis_new(3), Site::found(0));
    (0..3).for_each(|node| site.init(node, ""));
    for money in ["--faucet 5", "--fund $(coppice wallet address)=5"] {
        founder.fails(&format!("{new} {money}"), BAD_INPUT, "usage");
    }
    assert!(founder.fails(&site.genesis_new(2), BAD_INPUT, "bad_genesis").contains("three"));
    let no_token = new.replace(&site.token.to_string(), "$(coppice wallet address)");
    founder.fails(&no_token, BAD_INPUT, "no_contract");
    assert!(!founder.path("genesis.toml").exists());

    founder.run(&new);
    let file = founder.json("coppice genesis show genesis.toml")["genesis"].take();
    assert_eq!(file["bridge"]["unit"], 10_u64.pow(12));
    assert!(file["rules"]["unbonding_delay"].as_u64() >= Some(2 * 24 * 3_600_000));
    assert!(founder.fails(&found, BAD_INPUT, "no_contract").contains("bridge deploy"));
    site.deploy("--freeze-after 3h");
    assert!(founder.fails(&found, BAD_INPUT, "wrong_contract").contains("timeout is 3h"));

    founder.run(&format!("rm genesis.toml && {new} && cp genesis.toml agreed.toml"));
    site.deploy("");
    for (edit, flaw) in [
        ("s/^price = [0-9]*/price = 7/", "is another network's"),
        ("s/^unit = [0-9]*/unit = 1/", "has another unit"),
    ] {
        founder.run(&format!("sed '{edit}' agreed.toml > genesis.toml"));
        assert!(founder.fails(&found, BAD_INPUT, "wrong_contract").contains(flaw), "{edit}");
    }
    founder.run("sed 's/^chain_id = [0-9]*/chain_id = 1/' agreed.toml > genesis.toml");
    founder.fails(&found, BAD_INPUT, "wrong_chain");
    founder.run("cp agreed.toml genesis.toml && sed -i '/^ethereum/d' node-1/node.toml");
    assert!(founder.fails(&Site::found(1), BAD_INPUT, "bad_config").contains("`ethereum`"));
    assert!(!founder.path("node-0/data").exists() && !founder.path("node-1/data").exists());

    let guardian = founder.run("coppice wallet address");
    assert!(founder.run(&found).contains(&format!("guardian {guardian}, dispute period 1h")));
    let bridge = founder.json("coppice genesis show genesis.toml")["genesis"]["bridge"].take();
    founder.run(&format!("coppice bridge freeze --for-good --bridge {}", bridge["address"]));
    assert!(founder.fails(&Site::found(2), BAD_INPUT, "wrong_contract").contains("frozen"));
}

#[test]
fn a_bridge_that_a_reorg_could_yet_replace_founds_nothing() {
    let Some(site) = Site::new() else { return };
    let (founder, found) = (&site.founder, Site::found(0));
    (0..3).for_each(|node| site.init(node, ""));
    founder.run(&site.genesis_new(3));
    let mine = |blocks| site.runtime.block_on(site.chain.mine(blocks)).unwrap();
    let ask = |method, values| site.runtime.block_on(site.chain.request(method, values)).unwrap();
    ask("evm_setIntervalMining", json!([0]));
    let _deployer =
        founder.start("coppice bridge deploy genesis.toml --guardian $(coppice wallet address)");
    eventually("the deployment is sent", || ask("txpool_status", json!([]))["pending"] == "0x1");
    mine(1);
    assert!(founder.fails(&found, BAD_INPUT, "no_contract").contains("not finalized"));
    mine(LocalChain::FINALITY);
    founder.run(&found);
}

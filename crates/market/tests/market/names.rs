//! A rollup may have nearly any name, but none that passes for another's.

use coppice_market::*;
use coppice_proof::RollupName;

use crate::world::*;

fn register(world: &mut World, name: &str) -> Answer {
    let name = name.parse().expect("a valid name");
    world.order(ADA, Instruction::Register(registration(name, 0)))
}

#[test]
fn a_name_that_looks_like_a_registered_one_is_taken() {
    let mut world = World::new(Policy::Timeout, 0);
    for twin in [
        "kestrel",
        "k\u{435}strel",
        "kestreI",
        "kestre1",
        "kes\u{200b}trel",
        "kestrel\u{fe0f}",
        " kestrel ",
        "kestrel\u{a0}",
        "kestrel\u{3000}",
        "\u{1d5c4}estrel",
    ] {
        let taken = Err(Refusal::RollupExists(kestrel(0).rollup));
        assert_eq!(register(&mut world, twin), taken, "{twin:?}");
    }
    assert!("\u{202e}lertsek".parse::<RollupName>().is_err(), "it would be shown backwards");
}

#[test]
fn names_that_can_be_told_apart_are_free_in_any_script() {
    let mut world = World::new(Policy::Timeout, 0);
    let words = "Kestrel KESTREL kestrel2 hot hot_0 l1 L1 l2 zk.sync größe grösse сокол 数据 🔥 🐢";
    let group = (0..120).map(|number| format!("hot-{number}"));
    for name in words.split(' ').map(String::from).chain(["kes trel".into()]).chain(group) {
        assert_eq!(register(&mut world, &name), Ok(Receipt::Applied), "{name}");
    }
}

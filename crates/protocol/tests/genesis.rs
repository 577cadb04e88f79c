//! The genesis file, as its author meets it.

use coppice_market::{Amount, Proposal, VERSION};
use coppice_protocol::{Anchor, GenesisFile, Key, Wire, proto};

const SMALLEST: &str = r#"
version = 1
name = "grove"

[[coordinators]]
address = "0x2c7536e3605d9c16a7a3d7b1898e529396a65c23"
rpc_url = "http://oak.example:7400"
peer = "oak.example:7500"
"#;

#[test]
fn the_id_follows_the_values_and_not_the_layout() {
    let mut file = GenesisFile::from_toml(SMALLEST).unwrap();
    assert_eq!(GenesisFile::from_toml(&file.to_toml()).unwrap().id(), file.id());

    let before = file.id();
    file.balances.insert(Key::random().address(), Amount(u64::MAX));
    assert_ne!(file.id(), before);
    assert_eq!(GenesisFile::from_toml(&file.to_toml()).unwrap(), file);
}

#[test]
fn a_bridge_is_part_of_the_id_and_of_every_form_of_the_file() {
    let mut plain = GenesisFile::from_toml(SMALLEST).unwrap();
    let first = plain.coordinators[0].clone();
    let card = |it| coppice_market::Member { address: [it; 20].into(), ..first.clone() };
    plain.coordinators.extend([1, 2].map(card));
    let table = "[bridge]\nchain_id = 31337\nunit = 1000000000000\n\
        address = \"0x5FbDB2315678afecb367f032d93F642f64180aa3\"\n\
        token = \"0xe7f1725E7734CE288F8367e1Bb143E90bb3F0512\"\n";
    let text = plain.to_toml() + table;
    let file = GenesisFile::from_toml(&text).unwrap();
    assert!(!plain.to_toml().contains("bridge") && plain.market().bridge.is_none());
    assert_eq!(file.market().bridge.unwrap().network, file.id().0);
    assert_ne!(file.id(), plain.id());
    assert_ne!(file.id(), GenesisFile::from_toml(&text.replace("31337", "1")).unwrap().id());
    assert!(table.lines().all(|line| file.to_toml().contains(line)));
    assert_eq!(GenesisFile::from_toml(&file.to_toml()).unwrap(), file);
    let served: proto::Network = file.clone().to_wire();
    assert_eq!(GenesisFile::from_wire(served).unwrap(), file);

    for (wrong, complaint) in [
        (format!("faucet = 5\n{text}"), "remove `faucet`"),
        (format!("{SMALLEST}{table}"), "at least three"),
        (format!("fawcet = 5\n{text}"), "fawcet"),
        (format!("{text}cap = 5\n"), "cap"),
        (text.replace("0x5Fb", "0x5fb"), "checksum"),
    ] {
        let error = GenesisFile::from_toml(&wrong).unwrap_err().to_string();
        assert!(error.contains(complaint), "{error}");
    }
}

#[test]
fn make_good_is_a_key_and_a_part_of_the_id_only_if_it_is_not_the_default() {
    let with =
        |rules: &str| GenesisFile::from_toml(&format!("{SMALLEST}[rules]\n{rules}")).unwrap();
    let (usual, short) = (with(""), with("make_good = 7"));
    assert_eq!((usual.rules.make_good.0, short.rules.make_good.0), (300_000, 7));
    assert_eq!(with("make_good = 300000").id(), usual.id());
    assert_ne!(short.id(), usual.id());
    assert_eq!(GenesisFile::from_toml(&short.to_toml()).unwrap(), short);
    let sped_up = with("speedup = 10");
    assert_eq!(sped_up.rules.make_good.0, 30_000);
    assert!([usual, sped_up].iter().all(|it| !it.to_toml().contains("make_good")));
}

#[test]
fn only_a_network_of_the_present_format_begins_with_spans_and_no_key_says_so() {
    let old = GenesisFile::from_toml(SMALLEST).unwrap();
    let new = GenesisFile { version: GenesisFile::new("", Vec::new()).version, ..old.clone() };
    let third = GenesisFile { version: 3, ..old.clone() };
    assert_eq!([&old, &third, &new].map(|it| it.market().rules.max_span_height), [0, 0, 5]);
    let highest = [&old, &third, &new].map(|it| it.market().rules.highest_price().0);
    assert_eq!(highest, [1_000, 1_000, 1_666]);
    assert!(new.id() == old.id() && !new.to_toml().contains("max_span_height"));
    assert_eq!(new.market().span_systems, [coppice_proof::StandIn::recursive_name()].into());
}

#[test]
fn a_work_scale_is_a_key_and_a_part_of_the_id_only_if_it_is_set() {
    let with = |key: &str| GenesisFile::from_toml(&format!("{SMALLEST}[rules.work_scale]\n{key}"));
    let (usual, scaled) = (with("").unwrap(), with("stand-in = 10000").unwrap());
    assert_eq!(usual.id(), GenesisFile::from_toml(SMALLEST).unwrap().id());
    assert!(scaled.id() != usual.id() && !usual.to_toml().contains("work_scale"));
    assert_eq!(scaled.market().rules.work_scale_of("stand-in".parse().unwrap()), 10_000);
    assert_eq!(GenesisFile::from_toml(&scaled.to_toml()).unwrap(), scaled);
    assert!(with("openvm = 10000").unwrap_err().to_string().contains("no proof system"));
}

#[test]
fn a_written_file_has_checksums() {
    let (mut file, rich) = (GenesisFile::from_toml(SMALLEST).unwrap(), Key::random().address());
    file.balances.insert(rich, Amount(1));
    let text = file.to_toml();
    assert!(text.contains("\"0x2c7536E3605D9C16a7a3D7b1898e529396a65c23\""), "{text}");
    assert!(text.contains(&format!("{rich} = 1")), "{text}");
}

#[test]
fn a_bad_file_is_refused_with_the_name_of_its_fault() {
    let coordinator = &SMALLEST[SMALLEST.find("[[").unwrap()..];
    let faults = [
        (SMALLEST.replace("version = 1", "version = 99"), "version = 1"),
        (SMALLEST.replace("version = 1", "version = 99\nnovelty = 1"), "version = 1"),
        (SMALLEST.replace("name", "nmae"), "nmae"),
        (SMALLEST.replace("http://", "ftp://"), "rpc_url"),
        (SMALLEST.replace("0x2c7536e", "0x2c7536E"), "checksum"),
        (
            format!("{SMALLEST}[balances]\n0x5aAeb6053F3E94C9b9A09f33669435E7Ef1BeAe1 = 1"),
            "checksum",
        ),
        (SMALLEST.replace(":7500", ""), "peer"),
        (SMALLEST.replace(coordinator, "coordinators = []"), "coordinators"),
        (format!("{SMALLEST}{coordinator}"), "listed twice"),
        (format!("{SMALLEST}[rules]\nprise = 1"), "prise"),
        (format!("{SMALLEST}[rules]\nminimum_stake = 0"), "minimum_stake"),
        (format!("{SMALLEST}[rules]\nmax_proof_bytes = 1_000_000_000"), "max_proof_bytes"),
    ];
    for (text, name) in faults {
        let message = GenesisFile::from_toml(&text).unwrap_err().to_string();
        assert!(message.contains(name), "{message}");
    }
}

#[test]
fn the_format_says_under_which_rules_the_log_begins_and_clients_see_no_difference() {
    let old = GenesisFile::from_toml(SMALLEST).unwrap();
    let new = GenesisFile { version: GenesisFile::new("", Vec::new()).version, ..old.clone() };
    let founders = Anchor::of_founders(&old).present().clone();
    assert_eq!((old.rules_version(&founders), new.rules_version(&founders)), (5, VERSION));
    assert_eq!(old.rules_version(&Proposal { version: 6, ..founders }), 6);
    assert_eq!(Anchor::of_founders(&new), Anchor::of_founders(&old));

    let served = |file: &GenesisFile| -> proto::Network { file.clone().to_wire() };
    assert_eq!(served(&new).genesis, served(&old).genesis);
    assert_eq!(GenesisFile::from_wire(served(&new)).unwrap(), new);
    assert_eq!(GenesisFile::from_toml(&new.to_toml()).unwrap(), new);
    assert_eq!(GenesisFile::from_wire(proto::Network { format: 0, ..served(&old) }).unwrap(), old);
}

#[test]
fn a_file_that_leaves_out_every_rule_has_the_id_that_the_first_release_gave_it() {
    let id = "0xaa4ba26eef525ae45ddd161eb7ea97aa68e71e1797564b0bfca81e027cb7a524";
    assert_eq!(GenesisFile::from_toml(SMALLEST).unwrap().id().to_string(), id);
}

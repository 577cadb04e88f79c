//! Which scenario files are read, and what is said of those that are not.

use super::*;

/// The least that a scenario must say. It ends inside `[[provers]]`.
const MINIMAL: &str = r#"
    duration = "1m"
    work = { leaf = "2s", merge = "1s" }
    [[rollups]]
    name = "tern"
    every = "30s"
    transactions = 10
    window = "10m"
    backlog_limit = 4
    [[provers]]
    name = "fleet"
"#;

/// The minimal scenario with `more` appended.
pub(crate) fn minimal(more: &str) -> Scenario {
    Scenario::parse(&format!("{MINIMAL}{more}"), Overrides::default()).unwrap()
}

/// One of the scenarios that ship with the project.
pub(crate) fn shipped(name: &str) -> Scenario {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("../../scenarios/{name}.toml"));
    Scenario::load(&path, Overrides::default()).unwrap()
}

fn complaint(more: &str) -> String {
    Scenario::parse(&format!("{MINIMAL}{more}"), Overrides::default()).unwrap_err().to_string()
}

#[test]
fn every_shipped_scenario_loads_and_survives_a_round_trip() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios");
    let paths = std::fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    for path in paths.filter(|path| path.extension().is_some_and(|ending| ending == "toml")) {
        let scenario = Scenario::load(&path, Overrides::default()).unwrap();
        let json = serde_json::to_string(&scenario).unwrap();
        assert_eq!(serde_json::from_str::<Scenario>(&json).unwrap(), scenario);
    }
}

#[test]
fn absent_keys_take_their_documented_defaults() {
    let scenario = minimal("");
    assert_eq!((scenario.seed, scenario.coordinators), (1, 5));
    assert_eq!(scenario.network, Network::default());
    let (rollup, prover) = (&scenario.rollups[0], &scenario.provers[0]);
    assert_eq!((rollup.count, rollup.burst, rollup.weight, rollup.stop), (1, 1, 1.0, None));
    assert_eq!((prover.count, prover.slots, prover.stake, prover.speed), (1, 1, 1.0, [1.0, 1.0]));
    assert_eq!((prover.min_level, prover.max_level), (0, 8));
}

#[test]
fn the_command_line_overrides_seed_and_duration() {
    let overrides = Overrides { seed: Some(9), duration: Some(Duration::from_secs(450)) };
    let scenario = Scenario::parse(MINIMAL, overrides).unwrap();
    assert_eq!((scenario.seed, scenario.duration), (9, Duration::from_secs(450)));
}

#[test]
fn every_complaint_names_its_key() {
    let fault = "[[faults]]\nat = '1s'\nduration = '1s'\n";
    let rollup = "[[rollups]]\nname = 'b'\nevery = '1s'\ntransactions = 1\nwindow = '1m'\nbacklog_limit = 1\n";
    let pushes = "[pushes]\nper_megabyte = '1s'\nper_fetched_megabyte = '0s'\n";
    for (more, key) in [
        ("stal = 0.1".to_owned(), "`stal`"),
        ("join = 'soon'".to_owned(), "join"),
        ("speed = [2, 1]".to_owned(), "`provers[0].speed`"),
        ("stall = 0.6\nforge = 0.6".to_owned(), "`provers[0].forge`"),
        ("stall = nan".to_owned(), "`provers[0].stall`"),
        ("min_level = 11".to_owned(), "`provers[0].min_level`"),
        ("[[provers]]\nname = 'fleet'".to_owned(), "`provers[1].name`"),
        (format!("{rollup}leaves = 0"), "from 1 to 1024"),
        (format!("{rollup}leaves = [1, 1025]"), "from 1 to 1024"),
        (format!("{rollup}leaves = [1, 2, 3]"), "[min, max]"),
        (format!("{rollup}leaves = [9, 3]"), "`rollups[1].leaves`"),
        (format!("{rollup}leaves = 4\ndepth = 2"), "`rollups[1].leaves`"),
        ("stall_inner = 1.5".to_owned(), "`provers[0].stall_inner`"),
        ("site = 'moon'".to_owned(), "`provers[0].site`"),
        (format!("{rollup}site = 'moon'"), "`rollups[1].site`"),
        ("[network]\nmbit = 0".to_owned(), "`network.mbit`"),
        ("[network]\ntcp = 'quic'".to_owned(), "tcp"),
        ("[network]\nsites = ['a', 'a']".to_owned(), "`network.sites`"),
        ("[network]\nsites = ['a', 'b']".to_owned(), "a row and a column"),
        ("[network]\nsites = ['a']\nrtts = [['1s']]\nrtt = '1s'".to_owned(), "in place of `rtt`"),
        ("[network]\nsites = ['a', 'b']\nrtts = [['0s', '1s'], ['2s', '0s']]".to_owned(), "ways"),
        (format!("{pushes}backlog = '1s'"), "`doubling_mbit`"),
        (format!("{pushes}backlog = '1s'\ndoubling_mbit = 0"), "`pushes.doubling_mbit`"),
        (format!("{pushes}backlog = '1h'\ndoubling_mbit = 1"), "`pushes.backlog`"),
        ("[expect]\nontime = 1".to_owned(), "`ontime`"),
        (format!("{fault}kind = 'kill'"), "`faults[0].target`"),
        (format!("{fault}kind = 'kill'\ntarget = 'boss'"), "`target`"),
        (format!("{fault}kind = 'kill'\ntarget = [5]"), "`faults[0].target`"),
        (format!("{fault}kind = 'skew'\ntarget = 'all'"), "`faults[0].offset`"),
        (format!("{fault}kind = 'cut_provers'"), "`faults[0].share`"),
    ] {
        let complaint = complaint(&more);
        assert!(complaint.contains(key), "{complaint} does not name {key}");
    }
}

#[test]
fn targets_follow_the_leader_and_offsets_may_be_negative() {
    let skew = |target| {
        let fault = "[[faults]]\nat = '1s'\nduration = '1s'\nkind = 'skew'\noffset = '-1m30s'";
        minimal(&format!("{fault}\ntarget = {target}")).faults.remove(0)
    };
    assert_eq!(skew("'all'").offset, Some(Offset { milliseconds: -90_000 }));
    assert_eq!(skew("'leader'").nodes(4, 5), [4]);
    assert_eq!(skew("'follower'").nodes(4, 5), [0]);
    assert_eq!(skew("'minority'").nodes(4, 5), [4, 0]);
    assert_eq!(skew("[1, 3]").nodes(4, 5), [1, 3]);
}

#[test]
fn everybody_has_a_site_and_every_two_sites_a_route() {
    let scenario = minimal(
        "count = 3\n[[provers]]\nname = 'far'\ncount = 2\nsite = 'b'\nlacks = ['spans']\n\
         [network]\nsites = ['a', 'b']\nrtts = [['2ms', '90ms'], ['90ms', '4ms']]",
    );
    let (network, cast) = (&scenario.network, crate::cast::Cast::draw(&scenario));
    assert_eq!(Vec::from_iter(cast.provers.iter().map(|it| it.site.0)), [0, 1, 0, 1, 1]);
    assert_eq!([0, 1, 2, 3, 4].map(|node| network.site_of_node(node, 5).0), [0, 0, 0, 1, 1]);
    let rtt = |(one, other)| network.route(Site(one), Site(other)).rtt.as_millis();
    assert_eq!([(0, 0), (0, 1), (1, 0), (1, 1)].map(rtt), [2, 90, 90, 4]);
}
